package decode

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"zoneproof/internal/stepwise"
)

const (
	readBytes = 128 << 10
	// A walsender writes each message by itself, and can leave about 270 small
	// ones in a socket. Pauses aim at a count below that, so that it never waits.
	busyMessages = 150
	pauseStep    = 100 * time.Microsecond
)

// feed reads a walsender's messages in batches. Except while it has nothing to
// do, it stays out of Go's poller, which would wake a thread for each of them.
type feed struct {
	file *os.File
	raw  syscall.RawConn

	buffer     []byte
	start, end int
	pause      time.Duration
	taken      int // messages since the last pause
}

// newFeed replaces a connection, which the caller closes.
func newFeed(conn syscall.Conn) (*feed, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	f := &feed{buffer: make([]byte, readBytes)}
	if f.file, err = duplicate(raw, false); err == nil {
		f.raw, err = f.file.SyscallConn()
	}
	return f, err
}

// duplicate relies on package os, which polls a file only if it would not block.
// No call on either kind does block, since each says so.
func duplicate(raw syscall.RawConn, polled bool) (file *os.File, _ error) {
	err := control(raw, func(fd int) error {
		if err := unix.SetNonblock(fd, polled); err != nil {
			return err
		}
		copied, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		if err == nil {
			file = os.NewFile(uintptr(copied), "walsender")
		}
		return err
	})
	return file, err
}

func control(raw syscall.RawConn, use func(fd int) error) error {
	err := error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		if closed := raw.Control(func(fd uintptr) { err = use(int(fd)) }); closed != nil {
			return closed
		}
	}
	return err
}

// receive never blocks, so it need not wake the runtime's monitor (see package socket).
func receive(fd uintptr, into []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(unsafe.SliceData(into))), uintptr(len(into)), flags|unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// Close also ends a wait.
func (f *feed) Close() error {
	_ = control(f.raw, func(fd int) error { return unix.Shutdown(fd, unix.SHUT_RDWR) }) // it may be closed already
	return f.file.Close()
}

// send fails rather than wait. A small message is sent whole or not at all.
func (f *feed) send(message []byte) error {
	return control(f.raw, func(fd int) error { return unix.Send(fd, message, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL) })
}

// next returns a message that has been read, if there is a whole one. It is
// valid until fill.
func (f *feed) next() (kind byte, body []byte, ok bool) {
	size := f.nextSize()
	if f.end-f.start < size {
		return 0, nil, false
	}
	message := f.buffer[f.start : f.start+size]
	f.start, f.taken = f.start+size, f.taken+1
	return message[0], message[5:], true
}

func (f *feed) nextSize() int {
	if f.end-f.start < 5 {
		return 5
	}
	return max(5, 1+int(binary.BigEndian.Uint32(f.buffer[f.start+1:])))
}

// fill reads what has arrived, and reports whether that was anything. Unless the
// walsender is ahead, it first pauses for up to the pace.
func (f *feed) fill(pace time.Duration) (bool, error) {
	size, rest := f.nextSize(), f.buffer[f.start:f.end]
	switch {
	case len(rest) > 0 || f.taken > busyMessages || f.end > readBytes/2:
		f.pause /= 2
	case f.taken < busyMessages/2:
		f.pause += f.pause/2 + pauseStep
	}
	f.pause = min(f.pause, pace)
	if wanted := max(size, readBytes); wanted != len(f.buffer) {
		defer stepwise.Recycle(f.buffer)
		f.buffer = stepwise.Make(wanted)[:wanted]
	}
	if f.start > 0 || len(rest) > 0 && &rest[0] != &f.buffer[0] {
		copy(f.buffer, rest)
	}
	f.start, f.end, f.taken = 0, len(rest), 0
	if len(rest) == 0 && f.pause > time.Millisecond/2 { // Go sleeps for a millisecond at least
		time.Sleep(f.pause)
	}
	var n int
	err := control(f.raw, func(fd int) (err error) {
		n, err = receive(uintptr(fd), f.buffer[f.end:], 0)
		return err
	})
	switch {
	case errors.Is(err, unix.EAGAIN):
		return false, nil
	case err == nil && n == 0:
		err = io.EOF
	}
	if err != nil {
		return false, fmt.Errorf("read from the walsender: %w", err)
	}
	f.end += n
	return true, nil
}

// wait returns when there is more to read, or with os.ErrDeadlineExceeded after the timeout.
// To block in the kernel instead would stop a node that runs on one thread.
func (f *feed) wait(timeout time.Duration) error {
	polled, err := duplicate(f.raw, true)
	if err != nil {
		return err
	}
	defer func() { _ = polled.Close() }()
	raw, err := polled.SyscallConn()
	if err == nil {
		err = polled.SetReadDeadline(time.Now().Add(timeout))
	}
	if err == nil {
		err = raw.Read(func(fd uintptr) bool {
			_, err := receive(fd, make([]byte, 1), unix.MSG_PEEK)
			return !errors.Is(err, unix.EAGAIN)
		})
	}
	return err
}
