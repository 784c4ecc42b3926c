package decode

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	readBytes = 128 << 10
	// A walsender writes each message by itself, and can leave about 270 small
	// ones in a socket. Pauses aim at a count below that, so that it never waits.
	busyMessages = 150
	pauseStep    = 100 * time.Microsecond
)

// feed reads a walsender's messages in batches. It is kept out of Go's poller,
// which would wake a thread for each of them.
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
	var copied int
	err = control(raw, func(fd int) (err error) {
		if err = unix.SetNonblock(fd, false); err == nil {
			copied, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	f := &feed{file: os.NewFile(uintptr(copied), "walsender"), buffer: make([]byte, readBytes)}
	f.raw, err = f.file.SyscallConn()
	return f, err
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
		f.pause = min(f.pause+f.pause/2+pauseStep, pace)
	}
	if wanted := max(size, readBytes); wanted != len(f.buffer) {
		f.buffer = make([]byte, wanted)
	}
	if f.start > 0 || len(rest) > 0 && &rest[0] != &f.buffer[0] {
		copy(f.buffer, rest)
	}
	f.start, f.end, f.taken = 0, len(rest), 0
	if len(rest) == 0 {
		nap(f.pause)
	}
	var n int
	err := control(f.raw, func(fd int) (err error) {
		n, _, err = unix.Recvfrom(fd, f.buffer[f.end:], unix.MSG_DONTWAIT)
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

// nap can be shorter than the millisecond to which Go rounds a sleep.
func nap(pause time.Duration) {
	if pause >= time.Millisecond {
		time.Sleep(pause)
	} else if pause >= pauseStep {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(pause))), nil) // a signal only cuts it short
	}
}

// wait returns when there is more to read, or after the timeout unless that is negative.
func (f *feed) wait(timeout time.Duration) error {
	return control(f.raw, func(fd int) error {
		_, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, int(timeout.Milliseconds()))
		return err
	})
}
