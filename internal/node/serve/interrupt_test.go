package serve_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/link"
	"zoneproof/internal/wire"
)

func (x *txn) cancel(abandon bool) *txn {
	x.conn.Send(wire.KindCancel, wire.Cancel{Stream: x.id, Abandon: abandon})
	return x
}

func TestCancel(t *testing.T) {
	n := startNode(t, 1)
	n.begin().send(wire.Commit, increment(1), query("SELECT pg_sleep(60)")).cancel(false).expectError("57014")
	n.begin().send(wire.Stay, increment(1), query("SELECT pg_sleep(60)")).cancel(true).expect(wire.Aborted)
	require.Equal(t, "0", n.counter(1))

	x := n.begin(block)
	x.do(wire.Stay, increment(1))
	n.begin().send(wire.Commit, increment(2)).cancel(false).expectError("57014") // it waits for a backend
	x.cancel(false).do(wire.Commit, query("SELECT pg_sleep(0.1)"))

	applied := 0
	for range 50 {
		x := n.begin().send(wire.Commit, increment(2))
		next := n.begin().send(wire.Commit, query("SELECT pg_sleep(0.002)"))
		if got := x.cancel(false).result(); got.Outcome == wire.Done {
			applied++
		} else {
			require.Equal(t, "57014", got.err.Code)
		}
		next.expect(wire.Done)
	}
	require.Equal(t, strconv.Itoa(applied), n.counter(2))
}

func TestAFrozenRoutersBackendsEnd(t *testing.T) {
	n := startNode(t, 8)
	lost := n.anotherRouter()
	lost.begin(block).do(wire.Stay, increment(1))
	for range 5 {
		lost.begin().send(wire.Commit, increment(1))
	}
	n.awaitLockWaiters(5)
	survivor := n.begin().send(wire.Commit, increment(1))
	n.awaitLockWaiters(6)

	lost.frozen.Lock()
	defer lost.frozen.Unlock()
	lost.startCall(wire.Call{Inspect: &wire.Inspect{}}) // its answer is the last that the router reads
	require.Equal(t, []string{"1"}, survivor.expect(wire.Done).rows)
	n.awaitLockWaiters(0)
	require.Equal(t, "1", n.counter(1))
}

func TestAnIdleLinkIsSilent(t *testing.T) {
	n := startNode(t, 1)
	time.Sleep(link.SilenceLimit)
	before := n.conn.Received()
	time.Sleep(1500 * time.Millisecond)
	require.Equal(t, before, n.conn.Received())
}

func TestNoRequestOutlivesItsLink(t *testing.T) {
	n := startNode(t, 4)
	holder := n.begin(block)
	holder.do(wire.Stay, increment(1))
	first := n.dial(wire.Hello{Run: 7, Attempt: 1})
	first.awaitStatus(func(s wire.Status) bool { return s.Catalog > 0 })
	since := n.seat.Durable()
	late := first.begin().send(wire.Commit, query("UPDATE t SET n = 100 WHERE k = 1"))
	n.awaitLockWaiters(1)

	second := n.dial(wire.Hello{Run: 7, Attempt: 3})
	require.Equal(t, wire.NotApplied, second.call(wire.Call{Resolve: &wire.Resolve{Tag: late.tag, Since: since}}).Fate)
	require.Equal(t, "0", n.value("SELECT count(*) FROM pg_locks WHERE NOT granted"))
	within(t, first.conn.Done())
	holder.do(wire.Commit)
	require.Equal(t, "1", n.counter(1))

	within(t, n.dial(wire.Hello{Run: 7, Attempt: 2}).conn.Done())
	require.NoError(t, second.conn.Err())
}

func TestIdleTransactionsEndOnlyIfTheyBlock(t *testing.T) {
	n := startNode(t, 4)
	impatient := func(o *wire.Open) { o.IdleLockTimeout = 50 * time.Millisecond }
	idle, harmless := n.begin(block, impatient), n.begin(block, impatient)
	idle.do(wire.Stay, increment(1))
	harmless.do(wire.Stay, increment(2))
	require.Equal(t, []string{"1"}, n.must(increment(1)).rows)
	require.Contains(t, idle.expect(wire.Aborted).Reason, "idle")
	harmless.do(wire.Commit)

	// This one's client has stopped reading.
	stuck := n.begin(block, impatient).send(wire.Stay, increment(1), query(manyRows))
	received := len(within(t, stuck.inbox).Data)
	require.Equal(t, []string{"2"}, n.must(increment(1)).rows)
	received += len(stuck.expect(wire.Aborted).Data)
	require.Less(t, received, 4*wire.WindowBytes)
}

func TestAdmission(t *testing.T) {
	n := startNode(t, 4)
	key := func(hash uint64) func(*wire.Open) {
		return func(o *wire.Open) { o.Scope, o.Key = wire.OneKey, hash }
	}
	holder := n.begin(block, key(1))
	holder.do(wire.Stay, increment(1))
	var hot []*txn
	for age := range 6 {
		x := n.begin(key(1), func(o *wire.Open) { o.Waited = time.Duration(age) * time.Minute })
		hot = append(hot, x.send(wire.Commit, increment(1)))
	}
	n.awaitLockWaiters(2)
	n.begin(key(2)).do(wire.Commit, increment(2))
	n.begin(key(1)).do(wire.Commit, query("SELECT n FROM t"))
	n.begin(key(1), func(o *wire.Open) { o.Patience = moment }).send(wire.Commit, increment(1)).expect(wire.Overloaded)
	require.Equal(t, "2", n.value("SELECT count(*) FROM pg_locks WHERE NOT granted"), "half of the backends")
	holder.do(wire.Commit)
	for _, x := range hot {
		x.expect(wire.Done)
	}
	require.Equal(t, "7", n.counter(1))
}
