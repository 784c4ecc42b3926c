package socket

import (
	"net"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Linux waits at least 200 ms before it sends a lost packet again, unless later
// ones show the gap. Between zones that is hundreds of round trips, and every
// stream on the link waits too, many with rows locked. The receiver's delayed
// acknowledgement must come sooner than the sender's timer.
const resendAfter, acknowledgeWithin = 20 * time.Millisecond, 8 * time.Millisecond

// ResendSoon shortens a TCP socket's wait for a lost packet. Linux before 6.15
// refuses, and keeps its own timers.
func ResendSoon(fd int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(resendAfter.Microseconds()))
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_DELACK_MAX_US, int(acknowledgeWithin.Microseconds()))
}

// WrapLink is Wrap for a TCP connection between two of the cluster's processes.
func WrapLink(conn net.Conn) *Conn {
	c := Wrap(conn)
	c.timers = new(timers)
	return c
}

// timers gives a link the short timers once it has lost a packet. Until then they would only add
// acknowledgements, and repeat packets that are merely queued, just when the network is full.
type timers struct {
	mu     sync.Mutex
	looked time.Time
	// writes counts those since.
	writes int
	// suspected says that a packet seemed lost at the last look. The peer may yet say that it has it twice.
	suspected, short bool
}

const (
	// lookInterval is longer than a round trip between zones.
	lookInterval = 50 * time.Millisecond
	// A look is a system call, so with no suspicion it also waits for lookWrites. Even a bad network loses far fewer than one in so many.
	lookWrites = 8
)

// fitTimers comes before each write.
func (c *Conn) fitTimers() {
	if c.timers != nil && c.timers.shorten(time.Now, c.Packets) {
		_ = c.raw.Control(func(fd uintptr) { ResendSoon(int(fd)) }) // the write reports a closed one
	}
}

// shorten says yes at most once.
func (t *timers) shorten(now func() time.Time, packets func() (sent, lost uint32)) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.writes++; t.short || !t.suspected && t.writes < lookWrites || now().Sub(t.looked) < lookInterval {
		return false
	}
	_, lost := packets()
	t.looked, t.writes, t.suspected, t.short = now(), 0, lost > 0, t.suspected && lost > 0
	return t.short
}

// Packets counts the packets of data that a TCP connection has sent, and those
// that it sent again and the peer did not already have. A closed one gives zeros.
func (c *Conn) Packets() (sent, lost uint32) {
	var info unix.TCPInfo
	size := uint32(unsafe.Sizeof(info))
	_ = c.raw.Control(func(fd uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return info.Data_segs_out, info.Total_retrans - min(info.Dsack_dups, info.Total_retrans)
}
