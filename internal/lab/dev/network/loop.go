package network

import (
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const eventBatch = 256

// loop carries some of the connections on one goroutine, with an epoll of its
// own. A goroutine for each direction took 1.7 times the CPU, most of it for
// waking threads. And Go's timers won't do: an idle process rounds them up to a
// millisecond, which is the whole round trip between zones.
type loop struct {
	network *Network
	epoll   int
	file    *os.File // owns epoll
	timer   int      // a timerfd
	bell    int      // an eventfd, rung by post

	sockets map[int32]*socket
	alarms  alarms
	armed   time.Time
	held    map[*flow]struct{} // at a cut
	buffer  [readBytes]byte
	stopped bool

	mu    sync.Mutex
	inbox []func()
}

func newLoop(n *Network) (*loop, error) {
	l := &loop{network: n, sockets: map[int32]*socket{}, held: map[*flow]struct{}{}}
	var failures [4]error
	l.epoll, failures[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	l.timer, failures[1] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	l.bell, failures[2] = unix.Eventfd(0, unix.EFD_CLOEXEC)
	failures[3] = unix.SetNonblock(l.epoll, true)
	l.file = os.NewFile(uintptr(l.epoll), "epoll")
	// Each ring or expiry is an edge, so neither needs to be read.
	if err := errors.Join(errors.Join(failures[:]...), l.watch(l.timer, unix.EPOLLIN), l.watch(l.bell, unix.EPOLLIN)); err != nil {
		l.release()
		return nil, fmt.Errorf("start the network: %w", err)
	}
	return l, nil
}

func (l *loop) watch(fd int, events uint32) error {
	return unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(fd)})
}

// post has the loop run a job. It alone may be called from other goroutines.
func (l *loop) post(job func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.inbox = append(l.inbox, job)
	_, err := unix.Write(l.bell, binary.NativeEndian.AppendUint64(nil, 1))
	must(err)
}

func (l *loop) run() {
	raw, err := l.file.SyscallConn()
	must(err)
	events := make([]unix.EpollEvent, eventBatch)
	// Between calls of this function, Go's own poller waits for the epoll.
	must(raw.Read(func(uintptr) bool {
		for !l.stopped {
			count, err := takeEvents(l.epoll, events)
			must(err)
			l.handle(events[:count])
			if more := l.arm(); !more && count < eventBatch {
				break
			}
		}
		return l.stopped
	}))
}

func (l *loop) handle(events []unix.EpollEvent) {
	for _, event := range events {
		if s := l.sockets[event.Fd]; s != nil {
			s.notice(event.Events)
		} else if int(event.Fd) == l.bell {
			l.runInbox()
		}
	}
	for now := time.Now(); len(l.alarms) > 0 && !l.alarms[0].due.After(now); {
		f := heap.Pop(&l.alarms).(alarm).flow
		f.alarm = time.Time{}
		f.pump()
	}
}

func (l *loop) runInbox() {
	l.mu.Lock()
	jobs := l.inbox
	l.inbox = nil
	l.mu.Unlock()
	for _, job := range jobs {
		job()
	}
}

// wake has the flow pumped at the due time, unless that will happen earlier.
func (l *loop) wake(f *flow, due time.Time) {
	if f.alarm.IsZero() || due.Before(f.alarm) {
		f.alarm = due
		heap.Push(&l.alarms, alarm{due, f})
	}
}

// arm sets the timer for the first alarm, or says that it is due already.
func (l *loop) arm() bool {
	if len(l.alarms) == 0 {
		return false
	}
	due := l.alarms[0].due
	wait := time.Until(due)
	if wait <= 0 {
		return true
	}
	if !due.Equal(l.armed) {
		l.armed = due
		must(unix.TimerfdSettime(l.timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}, nil))
	}
	return false
}

// retryHeld lets the flows at a cut look at the rules again.
func (l *loop) retryHeld() {
	for f := range l.held {
		l.wake(f, time.Now())
	}
	clear(l.held)
}

// release closes all that a loop which is not running has open.
func (l *loop) release() {
	for _, s := range l.sockets {
		s.reader.close()
	}
	_, _, _ = l.file.Close(), unix.Close(l.timer), unix.Close(l.bell) // they may never have opened
}

// must guards calls that can fail only if the loop has lost its own descriptors.
func must(err error) {
	if err != nil {
		panic(err)
	}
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
