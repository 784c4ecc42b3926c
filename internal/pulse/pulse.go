// Package pulse paces the chores that a process does for as long as it runs.
//
// An idle process pays for wake-ups, and a Go timer costs about four: the poller
// rounds to a millisecond and so sleeps twice, and the runtime's monitor wakes
// too, and spins. A timerfd costs one, which tickers that fall due together share.
package pulse

import (
	"context"
	"math/rand/v2"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"zoneproof/internal/chans"
)

// phase makes the tickers of one process fall due together, and those of a
// machine's processes apart.
var phase = rand.N(time.Hour)

// Ticker signals once in each interval. Like a time.Ticker, it drops the ticks
// that its reader, or the process, is late for. Its methods are called one at a time.
type Ticker struct {
	C     <-chan struct{}
	timer syscall.RawConn
	// due is when the tick after the last call of Late was to come.
	due, interval time.Duration
}

// NewTicker starts a ticker that lasts until ctx ends. Its first tick comes
// within one interval.
func NewTicker(ctx context.Context, interval time.Duration) *Ticker {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		panic(os.NewSyscallError("timerfd_create", err)) // as the runtime does when it cannot open its poller
	}
	file, ticks := os.NewFile(uintptr(fd), "timerfd"), make(chan struct{}, 1)
	t := &Ticker{C: ticks}
	t.timer, _ = file.SyscallConn() // only a nil file has none
	t.Reset(interval)
	context.AfterFunc(ctx, func() { _ = file.Close() })
	go t.forward(ticks)
	return t
}

func (t *Ticker) forward(ticks chan<- struct{}) {
	var expiries uint64
	_ = t.timer.Read(func(fd uintptr) (done bool) { // until the timer is closed
		if _, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&expiries)), unsafe.Sizeof(expiries)); errno == 0 {
			chans.Signal(ticks)
		}
		return false
	})
}

// Reset changes the interval. The next tick comes within one.
func (t *Ticker) Reset(interval time.Duration) {
	now := Clock(unix.CLOCK_MONOTONIC)
	t.set(now+interval-(now+phase)%interval, interval)
}

// Postpone makes the next tick come after a wait, and the rest at the interval.
func (t *Ticker) Postpone(wait, interval time.Duration) {
	t.set(Clock(unix.CLOCK_MONOTONIC)+wait, interval)
}

// Late says how long ago the tick that was just taken fell due. Call it for each tick.
func (t *Ticker) Late() time.Duration {
	late := Clock(unix.CLOCK_MONOTONIC) - t.due
	if late >= 0 {
		t.due += late.Truncate(t.interval) + t.interval
	}
	return late
}

func (t *Ticker) set(first, interval time.Duration) {
	t.due, t.interval = first, interval
	_ = t.timer.Control(func(fd uintptr) { // nothing waits for a timer that is closed
		schedule := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(first)), Interval: unix.NsecToTimespec(int64(interval))}
		if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&schedule)), 0, 0, 0); errno != 0 {
			panic(os.NewSyscallError("timerfd_settime", errno))
		}
	})
}

// Clock reads one of Linux's clocks without waking the runtime's monitor.
func Clock(id int32) time.Duration {
	var now unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(id), uintptr(unsafe.Pointer(&now)), 0); errno != 0 {
		panic(os.NewSyscallError("clock_gettime", errno))
	}
	return time.Duration(now.Nano())
}
