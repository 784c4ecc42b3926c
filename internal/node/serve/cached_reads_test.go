package serve_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// showLog has each round of the gate show its records first.
func (n *node) showLog() {
	s, log := n.seat, new(wal.Tap)
	s.gate.Lock()
	defer s.gate.Unlock()
	follower := wal.Dir(n.pg.Data.WALDir()).Follow(wal.Position{Epoch: pgtest.Epoch, LSN: s.Durable()})
	s.flushed = func(end wal.LSN) {
		defer follower.Close()
		for to := (wal.Position{Epoch: pgtest.Epoch, LSN: end}); follower.Behind(to); {
			if err := follower.Step(to, func(r *wal.Record, _ wal.Epoch) { log.Show(r) }); err != nil {
				n.t.Error(err)
				return
			}
		}
	}
	s.flush()
	s.change(func(d *duty.Duty) { d.Log = log })
}

func (n *node) readCounter(options ...func(*wire.Open)) *txn {
	x := n.begin(append(options, func(open *wire.Open) { open.Scope = wire.OneKey })...)
	request := wire.Request{Stream: x.id, Open: x.open, Catalog: x.catalog, End: wire.Commit, Tag: x.tag, Steps: prepared("SELECT n FROM t WHERE k = $1", "1")}
	request.Footprint.AddKey(x.open.Key)
	x.conn.Send(wire.KindRequest, request)
	return x
}

// hits reports whether the cache gave the answer.
func (n *node) hits(want string, options ...func(*wire.Open)) bool {
	n.server.WantCache()
	before := n.server.CachedReads()
	require.Equal(n.t, []string{want}, n.readCounter(options...).expect(wire.Done).rows)
	return n.server.CachedReads() > before
}

func (n *node) awaitHit(want string, options ...func(*wire.Open)) {
	for deadline := time.Now().Add(4 * patience); !n.hits(want, options...); time.Sleep(time.Millisecond) {
		require.True(n.t, time.Now().Before(deadline), "no read came from the cache")
	}
}

func TestACachedAnswerPassesTheGateAndIsCheckedThere(t *testing.T) {
	n := startNode(t, 4)
	n.showLog()
	n.awaitHit("0")
	n.seat.shutGate()
	n.value("UPDATE public.t SET n = 7 WHERE k = 1 RETURNING n")
	read := n.readCounter()
	requireSilence(t, read.inbox)
	n.seat.openGate()
	require.Equal(t, []string{"7"}, read.expect(wire.Done).rows)

	n.awaitHit("7")
	for range 5 {
		require.False(t, n.hits("7", settings("default_transaction_isolation", "serializable")))
	}

	resume, err := n.server.Drain(t.Context())
	require.NoError(t, err)
	n.readCounter().expect(wire.Unavailable)
	resume()

	n.awaitHit("7")
	n.seat.shutGate()
	read = n.readCounter()
	requireSilence(t, read.inbox)
	n.seat.become(wire.Joining)
	require.Contains(t, []wire.Outcome{wire.Unavailable, wire.Aborted}, read.result().Outcome)
}

func TestAReplicaGivesNoCachedAnswerThatItCouldNotRead(t *testing.T) {
	n := startNode(t, 4)
	n.seat.become(wire.Replica)
	n.showLog()
	n.awaitHit("0", onReplica)
	n.readCounter(onReplica, func(open *wire.Open) { open.After = 1 << 40 }).expect(wire.NeedsPrimary)
	n.readCounter().expect(wire.Unavailable)
	n.awaitHit("0", onReplica)
	n.seat.stale.Store(true)
	n.readCounter(onReplica).expect(wire.NeedsPrimary)
}
