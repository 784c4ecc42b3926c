package consumer

import (
	"bytes"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// output keeps the shards' batches apart, and knows how much of them is safely taken.
type output struct {
	mu      sync.Mutex // guards w
	w       io.Writer
	piped   bool
	written atomic.Int64
	// unsynced is the first failure to sync. Linux reports one only once,
	// and then drops those pages, so a later sync that succeeds proves nothing.
	unsynced error
}

// file is what an output needs of an os.File.
type file interface {
	Stat() (os.FileInfo, error)
	Sync() error
	SyscallConn() (syscall.RawConn, error)
}

func (o *output) write(lines []byte) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(lines) > 0 {
		n, err := o.w.Write(o.piece(lines))
		if o.written.Add(int64(n)); err != nil {
			return err
		}
		lines = lines[n:]
	}
	return nil
}

// piece is what to write next. A pipe takes a small one whole or not at all, so a write that is abandoned leaves no half of a short line.
func (o *output) piece(lines []byte) []byte {
	const atomicBytes = 4096
	if !o.piped || len(lines) <= atomicBytes {
		return lines
	}
	if end := max(bytes.LastIndexByte(lines[:atomicBytes], '\n'), bytes.IndexByte(lines, '\n')); end >= 0 {
		return lines[:end+1]
	}
	return lines
}

func isPipe(w io.Writer) bool {
	f, ok := w.(file)
	if !ok {
		return false
	}
	info, err := f.Stat()
	return err == nil && info.Mode().Type() == os.ModeNamedPipe
}

// taken returns how many bytes, at least, a file has on its disk, or the reader of a pipe or a socket has read.
// It also says whether that reader has gone.
func (o *output) taken() (bytes int64, gone bool, _ error) {
	written := o.written.Load() // first, so that a write under way only lowers the result
	f, ok := o.w.(file)
	if !ok {
		return written, false, nil
	}
	info, err := f.Stat()
	if err != nil {
		return 0, false, err
	}
	switch info.Mode().Type() {
	case 0:
		if o.unsynced == nil {
			o.unsynced = f.Sync()
		}
		return written, false, o.unsynced
	case os.ModeNamedPipe:
		unread, gone, err := queued(f, unix.TIOCINQ)
		return written - unread, gone, err
	case os.ModeSocket:
		unread, gone, err := queued(f, unix.TIOCOUTQ)
		if gone { // a socket then forgets what was unread
			unread = written
		}
		return written - unread, gone, err
	}
	return written, false, nil
}

// queued asks the kernel how much it holds for a reader, and then whether there still is one.
func queued(f file, request uint) (bytes int64, gone bool, _ error) {
	raw, err := f.SyscallConn()
	if err != nil {
		return 0, false, err
	}
	var asking error
	err = raw.Control(func(fd uintptr) {
		var n uint32
		if n, asking = unix.IoctlGetUint32(int(fd), request); asking != nil {
			return
		}
		polled := []unix.PollFd{{Fd: int32(fd)}}
		for asking = unix.EINTR; errors.Is(asking, unix.EINTR); {
			_, asking = unix.Poll(polled, 0)
		}
		bytes, gone = int64(n), polled[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0
	})
	return bytes, gone, errors.Join(err, asking)
}
