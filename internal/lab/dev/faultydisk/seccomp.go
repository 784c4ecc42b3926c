package faultydisk

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

const pollMillis = 100

// referred are the calls that the filter refers; each takes a file first. Plain
// write is left out, since sockets and logs use it: its data meets the fault
// when it is synced.
var referred = []uint32{unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_FALLOCATE}

// notification is the kernel's struct seccomp_notif.
type notification struct {
	id     uint64
	thread uint32
	_      uint32 // flags
	number uint32
	_      uint32 // architecture
	_      uint64 // instruction pointer
	args   [6]uint64
}

func (call *notification) file() string {
	return fmt.Sprintf("/proc/%d/fd/%d", call.thread, call.args[0])
}

// needsBlock reports whether a call reaches past the last block of its file. It takes
// the file to have no holes, and a vectored write to be of one byte.
func (call *notification) needsBlock() bool {
	const blockBytes = 4096
	var end uint64
	switch call.number {
	case unix.SYS_PWRITE64, unix.SYS_FALLOCATE:
		end = call.args[2] + call.args[3]
	case unix.SYS_PWRITEV:
		end = call.args[3] + 1
	}
	var stat unix.Stat_t
	return unix.Stat(call.file(), &stat) == nil && int64(end) > (stat.Size+blockBytes-1)/blockBytes*blockBytes
}

// response is the kernel's struct seccomp_notif_resp.
type response struct {
	id    uint64
	_     int64 // value
	errno int32
	flags uint32
}

// filterThread puts the calling thread, and all that it starts, under the filter.
func filterThread() (listener int, err error) {
	code := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // the call's number
	for _, call := range referred {
		code = append(code,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: call, Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF})
	}
	code = append(code, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return -1, err
	}
	program := unix.SockFprog{Len: uint16(len(code)), Filter: &code[0]}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return -1, errno
	}
	return int(fd), nil
}

// receive waits a short while for a call.
func receive(listener int) (call notification, found bool) {
	waited := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
	if _, err := unix.Poll(waited, pollMillis); err != nil || waited[0].Revents&unix.POLLIN == 0 {
		return call, false
	}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call)))
	return call, errno == 0
}

// respond answers a call, unless it was interrupted: then it is made again.
func respond(listener int, answer response) {
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&answer)))
	}
}
