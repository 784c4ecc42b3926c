package network

import (
	"container/heap"
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"zoneproof/internal/link"
)

// clock runs deliveries on time. Go's own timers won't do: an idle process
// rounds them up to a millisecond, which is the whole round trip between zones.
type clock struct {
	timer *os.File
	fd    int

	mu      sync.Mutex
	alarms  alarms
	stopped bool
}

func newClock() (*clock, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timer: %w", err)
	}
	return &clock{timer: os.NewFile(uintptr(fd), "timer"), fd: fd}, nil
}

// at has the flow deliver when the time is due.
func (c *clock) at(due time.Time, f *flow) {
	c.mu.Lock()
	defer c.mu.Unlock()
	heap.Push(&c.alarms, alarm{due, f})
	if c.alarms[0].flow == f {
		c.arm()
	}
}

// arm sets the timer for the first alarm. The caller holds mu.
func (c *clock) arm() {
	if c.stopped || len(c.alarms) == 0 {
		return
	}
	wait := max(time.Until(c.alarms[0].due), 1) // zero would disarm it
	if err := unix.TimerfdSettime(c.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}, nil); err != nil {
		panic(fmt.Errorf("set an open timer: %w", err))
	}
}

func (c *clock) run(ctx context.Context) {
	defer link.CloseWith(ctx, c)()
	var expirations [8]byte
	for {
		if _, err := c.timer.Read(expirations[:]); err != nil {
			return
		}
		c.mu.Lock()
		for now := time.Now(); len(c.alarms) > 0 && !c.alarms[0].due.After(now); {
			go heap.Pop(&c.alarms).(alarm).flow.deliver()
		}
		c.arm()
		c.mu.Unlock()
	}
}

func (c *clock) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stopped = true
	return c.timer.Close()
}

type alarm struct {
	due  time.Time
	flow *flow
}

// alarms is a heap, earliest first.
type alarms []alarm

func (a alarms) Len() int           { return len(a) }
func (a alarms) Less(i, j int) bool { return a[i].due.Before(a[j].due) }
func (a alarms) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *alarms) Push(x any)        { *a = append(*a, x.(alarm)) }

func (a *alarms) Pop() any {
	last := len(*a) - 1
	popped := (*a)[last]
	(*a)[last], *a = alarm{}, (*a)[:last]
	return popped
}
