package network

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

// quiet is how long a test listens before it believes that nothing is coming.
const quiet = 100 * time.Millisecond

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// Hosts 0 and 1 share a zone; 2 and 3 have one each.
var testZones = []int{0, 0, 1, 2}

type rig struct {
	*Network
	t         testing.TB
	listeners []net.Listener
}

func newRig(t testing.TB, roundTrip time.Duration) *rig {
	r := &rig{t: t}
	listen := func(host int) (net.Listener, netip.AddrPort) {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.1.0.%d:0", host+1))
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		return listener, netip.MustParseAddrPort(listener.Addr().String())
	}
	var hosts []Host
	for i, zone := range testZones {
		listener, private := listen(i)
		spare, public := listen(i)
		require.NoError(t, spare.Close())
		r.listeners, hosts = append(r.listeners, listener), append(hosts, Host{Zone: zone, Private: private, Public: public})
	}
	var err error
	r.Network, err = Start(Plan{hosts, roundTrip}, slog.Default())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, r.Close()) })
	return r
}

func (r *rig) isolate(group []int, fault Fault) { _ = r.Enforce(r.rules.Load().Isolate(group, fault)) }

func (r *rig) heal(hosts []int) { _ = r.Enforce(r.rules.Load().Heal(hosts)) }

func (r *rig) keep(conn net.Conn, err error) *net.TCPConn {
	require.NoError(r.t, err)
	r.t.Cleanup(func() { _ = conn.Close() })
	return conn.(*net.TCPConn)
}

func (r *rig) dial(from, to int) *net.TCPConn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: r.hosts[from].Private.Addr().AsSlice()}}
	return r.keep(dialer.Dial("tcp", r.hosts[to].Public.String()))
}

func (r *rig) connect(from, to int) (caller, callee *net.TCPConn) {
	caller = r.dial(from, to)
	return caller, r.keep(r.listeners[to].Accept())
}

func (r *rig) say(conn net.Conn, text string) {
	_, err := io.WriteString(conn, text)
	require.NoError(r.t, err)
}

func (r *rig) hear(conn net.Conn, text string) {
	r.t.Helper()
	require.NoError(r.t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	got := make([]byte, len(text))
	_, err := io.ReadFull(conn, got)
	require.NoError(r.t, err)
	require.Equal(r.t, text, string(got))
}

func (r *rig) readError(conn net.Conn, wait time.Duration) error {
	require.NoError(r.t, conn.SetReadDeadline(time.Now().Add(wait)))
	_, err := conn.Read(make([]byte, 1))
	return err
}

func (r *rig) hearNothing(conn net.Conn) {
	r.t.Helper()
	require.ErrorIs(r.t, r.readError(conn, quiet), os.ErrDeadlineExceeded)
}

func TestCutHoldsBytesAndClosesUntilHealed(t *testing.T) {
	r := newRig(t, 0)
	caller, callee := r.connect(0, 2)
	inside, neighbour := r.connect(1, 0)
	r.isolate([]int{0, 1}, Fault{Cut: true})

	r.say(caller, "last words")
	require.NoError(t, caller.CloseWrite())
	r.say(callee, "hello?")
	r.hearNothing(callee)
	r.hearNothing(caller)
	r.say(inside, "still here")
	r.hear(neighbour, "still here")

	r.heal([]int{0, 1})
	r.hear(callee, "last words")
	require.ErrorIs(t, r.readError(callee, time.Minute), io.EOF)
	r.hear(caller, "hello?")
}

func TestNewConnectionHangsWhileCut(t *testing.T) {
	r := newRig(t, 0)
	r.isolate([]int{2}, Fault{Cut: true})
	caller := r.dial(0, 2)
	r.say(caller, "hello")
	listener := r.listeners[2].(*net.TCPListener)
	require.NoError(t, listener.SetDeadline(time.Now().Add(quiet)))
	_, err := listener.Accept()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	r.heal([]int{2})
	require.NoError(t, listener.SetDeadline(time.Time{}))
	r.hear(r.keep(listener.Accept()), "hello")
}

func TestDeadHostRefusesButNotThroughACut(t *testing.T) {
	r := newRig(t, 0)
	established, callee := r.connect(0, 2)
	r.isolate([]int{2}, Fault{Cut: true})
	require.NoError(t, r.listeners[2].Close())
	require.NoError(t, callee.SetLinger(0))
	require.NoError(t, callee.Close())
	fresh := r.dial(0, 2)
	r.hearNothing(established)
	r.hearNothing(fresh)

	r.heal([]int{2})
	require.ErrorContains(t, r.readError(established, time.Minute), "reset")
	require.ErrorContains(t, r.readError(fresh, time.Minute), "reset")
}

func TestOneWayCut(t *testing.T) {
	r := newRig(t, 0)
	caller, callee := r.connect(0, 2)
	require.NoError(t, r.Enforce(Rules{}.Impair([]int{0}, []int{2}, Fault{Cut: true})))
	r.say(caller, "lost")
	r.say(callee, "heard")
	r.hear(caller, "heard")
	r.hearNothing(callee)
	require.Equal(t, Fault{}, r.between(0, 3))
}

func TestRulesAreHealedApart(t *testing.T) {
	r := newRig(t, 2*time.Millisecond)
	r.isolate([]int{0, 1}, Fault{Cut: true})
	r.isolate([]int{2}, Fault{Cut: true})
	r.isolate([]int{3}, Fault{Delay: time.Hour})
	r.isolate([]int{3}, Fault{Delay: time.Second})
	r.heal([]int{0, 1})
	require.Equal(t, Fault{}, r.between(0, 1))
	require.Equal(t, Fault{Cut: true, Delay: time.Millisecond}, r.between(0, 2))
	require.Equal(t, Fault{Delay: time.Second + time.Millisecond}, r.between(3, 0))
	require.Equal(t, Fault{}, r.rules.Load().On(0))
	r.heal([]int{2, 3})
	require.Empty(t, *r.rules.Load())
}

func TestDelayIsNeverShortAndKeepsOrder(t *testing.T) {
	const delay = 50 * time.Millisecond
	r := newRig(t, 0)
	caller, callee := r.connect(0, 2)
	r.isolate([]int{2}, Fault{Delay: delay})
	start := time.Now()
	r.say(caller, "a")
	r.hear(callee, "a")
	r.say(callee, "b")
	r.hear(caller, "b")
	require.GreaterOrEqual(t, time.Since(start), 2*delay)

	r.say(caller, "slow")
	time.Sleep(delay / 5)
	r.heal([]int{2})
	r.say(caller, "fast")
	r.hear(callee, "slowfast")
}

func TestStreamLargerThanTheWindowSurvivesFlapping(t *testing.T) {
	r := newRig(t, time.Millisecond)
	caller, callee := r.connect(0, 2)
	sent := make([]byte, 3*windowBytes)
	_, _ = rand.Read(sent)
	r.isolate([]int{0}, Fault{Cut: true})
	written := make(chan error)
	go func() {
		_, err := caller.Write(sent)
		written <- errors.Join(err, caller.Close())
	}()
	go func() {
		time.Sleep(quiet)
		for range 20 {
			r.isolate([]int{0}, Fault{Cut: true})
			time.Sleep(time.Millisecond)
			r.heal([]int{0})
			time.Sleep(time.Millisecond)
		}
	}()
	got, err := io.ReadAll(callee)
	require.NoError(t, errors.Join(err, <-written))
	require.True(t, bytes.Equal(sent, got))
}

func openFiles(t *testing.T) int {
	entries, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	return len(entries)
}

func TestDialsThatGaveUpAtACutLeaveNoSocket(t *testing.T) {
	r := newRig(t, 0)
	r.isolate([]int{2}, Fault{Cut: true})
	before := openFiles(t)
	var callers []net.Conn
	for range 20 {
		callers = append(callers, r.dial(0, 2))
		r.say(callers[len(callers)-1], "hello")
	}
	require.Eventually(t, func() bool { return openFiles(t) >= before+2*len(callers) }, time.Minute, time.Millisecond)
	for _, caller := range callers {
		require.NoError(t, caller.Close())
	}
	require.Eventually(t, func() bool { return openFiles(t) <= before }, time.Minute, time.Millisecond)
}

func TestEndedConnectionsLeaveNoSocket(t *testing.T) {
	r := newRig(t, time.Millisecond)
	before := openFiles(t)
	for i := range 60 {
		caller, callee := r.connect(0, 1+i%2)
		r.say(caller, "never read")
		if i%3 == 0 {
			r.hear(callee, "never read")
		}
		require.NoError(t, caller.Close())
		_, _ = callee.Write([]byte("too late"))
		require.NoError(t, callee.Close())
	}
	require.Eventually(t, func() bool { return openFiles(t) <= before }, time.Minute, time.Millisecond)
}

func BenchmarkRoundTrip(b *testing.B) {
	for _, roundTrip := range []time.Duration{0, time.Millisecond} {
		b.Run(roundTrip.String(), func(b *testing.B) {
			r := newRig(b, roundTrip)
			caller, callee := r.connect(0, 2)
			for b.Loop() {
				r.say(caller, "ping")
				r.hear(callee, "ping")
				r.say(callee, "pong")
				r.hear(caller, "pong")
			}
		})
	}
}

func BenchmarkThroughput(b *testing.B) {
	r := newRig(b, time.Millisecond)
	caller, callee := r.connect(0, 2)
	go func() { _, _ = io.Copy(io.Discard, callee) }()
	chunk := string(make([]byte, 1<<20))
	b.SetBytes(int64(len(chunk)))
	for b.Loop() {
		r.say(caller, chunk)
	}
}
