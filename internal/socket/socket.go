// Package socket reads and writes sockets without waking the Go runtime's
// monitor thread.
//
// The monitor sleeps while a process is idle, and the first system call after
// that wakes it, to watch for calls that block. A node goes idle between almost
// any two messages, so this doubles its context switches. A socket that the
// runtime polls never blocks, and needs no watching.
package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// Conn is a TCP or unix connection.
type Conn struct {
	net.Conn
	raw           syscall.RawConn
	reads, writes direction
	timers        *timers // nil but for a link
}

// direction keeps a call's arguments and results, so that no call allocates.
type direction struct {
	mu      sync.Mutex
	attempt func(fd uintptr) (finished bool)
	buffer  []byte
	done    int
	errno   syscall.Errno
}

// Wrap takes over an open connection that package net made.
func Wrap(conn net.Conn) *Conn {
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		panic(err) // only a nil connection has none
	}
	c := &Conn{Conn: conn, raw: raw}
	c.reads.attempt, c.writes.attempt = c.reads.receive, c.writes.send
	return c
}

func (d *direction) call(trap, fd, flags uintptr) {
	rest := d.buffer[d.done:]
	var n uintptr
	if n, _, d.errno = syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)), flags, 0, 0); d.errno == 0 {
		d.done += int(n)
	}
}

func (d *direction) receive(fd uintptr) bool {
	d.call(syscall.SYS_RECVFROM, fd, 0)
	return d.errno != syscall.EAGAIN
}

func (d *direction) send(fd uintptr) bool {
	for d.errno = 0; d.errno == 0 && d.done < len(d.buffer); {
		d.call(syscall.SYS_SENDTO, fd, syscall.MSG_NOSIGNAL)
	}
	return d.errno != syscall.EAGAIN
}

func (d *direction) run(name string, wait func(func(uintptr) bool) error, p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.buffer, d.done = p, 0
	err := wait(d.attempt)
	if d.buffer = nil; err == nil && d.errno != 0 {
		err = &net.OpError{Op: name, Net: "socket", Err: os.NewSyscallError(name, d.errno)}
	}
	return d.done, err
}

func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.reads.run("read", c.raw.Read, p)
	if n == 0 && err == nil && len(p) > 0 {
		err = io.EOF
	}
	return n, err
}

func (c *Conn) Write(p []byte) (int, error) {
	c.fitTimers()
	return c.writes.run("write", c.raw.Write, p)
}

// CloseWrite lets the peer read to the end, while this end goes on reading.
func (c *Conn) CloseWrite() error { return c.Conn.(interface{ CloseWrite() error }).CloseWrite() }

// SyscallConn implements syscall.Conn.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

// Unread counts the bytes that have arrived, and wait in the kernel.
func (c *Conn) Unread() int {
	var count int32
	_ = c.raw.Control(func(fd uintptr) { // a closed connection has none
		_, _, _ = syscall.RawSyscall(syscall.SYS_IOCTL, fd, syscall.TIOCINQ, uintptr(unsafe.Pointer(&count)))
	})
	return int(count)
}
