package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/footprint"
	"zoneproof/internal/wire"
)

func (x *txn) using(keys ...uint64) *txn {
	x.rows = footprint.Footprint{}
	for _, key := range keys {
		x.rows.AddKey(key << 8)
	}
	return x
}

func TestOnlyAReadOfSettledRowsNeedsNoRound(t *testing.T) {
	n := startNode(t, 8)
	n.ddl("CREATE SEQUENCE s")
	n.awaitJudge()
	n.seat.probesPass.Store(true)
	keyed := func(open *wire.Open) { open.Scope = wire.OneKey }
	read := func(keys ...uint64) *txn {
		return n.begin(keyed).using(keys...).send(wire.Commit, prepared("SELECT n FROM t WHERE k = $1", "1"))
	}
	// behind shuts the gate on a write, and checks which keys can be read meanwhile.
	behind := func(write func() *txn, settled, unsettled []uint64) {
		t.Helper()
		n.seat.shutGate()
		waiting := []*txn{write()}
		n.awaitAtGate(1)
		for _, key := range settled {
			read(key).expect(wire.Done)
			inBlock := n.begin(block).using(key)
			inBlock.do(wire.Stay, query("SELECT n FROM t WHERE k = 2"))
			inBlock.do(wire.Commit)
		}
		for _, key := range unsettled {
			waiting = append(waiting, read(key), read(9, key))
		}
		n.awaitAtGate(len(waiting))
		n.seat.openGate()
		for _, x := range waiting {
			x.expect(wire.Done)
		}
	}
	write := func(steps []wire.Step, keys ...uint64) func() *txn {
		return func() *txn { return n.begin().using(keys...).send(wire.Commit, steps) }
	}
	behind(write(increment(1), 1), []uint64{2, 3}, []uint64{1})
	behind(write(increment(1), 2, 3), []uint64{1}, []uint64{2, 3})
	behind(write(increment(1)), nil, []uint64{1, 2})
	behind(write(query("DO $$BEGIN UPDATE t SET n = 5; END$$"), 1), nil, []uint64{1, 2})

	open := n.begin(block).using(4)
	open.do(wire.Stay, increment(2))
	behind(func() *txn { return open.using().send(wire.Commit) }, []uint64{1}, []uint64{4})

	// A write that finds no row has only read.
	n.seat.shutGate()
	nothing := flagged(wire.Writes, query("UPDATE t SET n = 1 WHERE k = 1 AND n < 0"))
	n.begin().using(1).do(wire.Commit, nothing)
	taken := n.begin(block).using(1)
	taken.do(wire.Stay, nothing)
	taken.using().do(wire.Rollback)
	n.seat.openGate()
	n.seat.shutGate()
	winner := write(increment(1), 1)()
	n.awaitAtGate(1)
	loser := n.begin(block).using(1).send(wire.Stay, nothing)
	n.awaitAtGate(2)
	n.seat.openGate()
	winner.expect(wire.Done)
	loser.expect(wire.Done)
	behind(write(flagged(wire.Writes, query("INSERT INTO t VALUES (1, 0) ON CONFLICT DO NOTHING")), 1), nil, nil)
	locker := n.begin(block).using(1)
	locker.do(wire.Stay, increment(1))
	behind(func() *txn { return locker.send(wire.Rollback) }, []uint64{1}, nil)

	// None of these is a read of settled rows.
	behind(func() *txn { return read() }, []uint64{1}, nil)
	behind(write(query("SELECT last_value FROM s"), 1), []uint64{2}, nil)
	n.seat.shutGate()
	failing := n.begin().using(1).send(wire.Commit, query("SELECT 1 / (n - n) FROM t"))
	n.awaitAtGate(1)
	n.seat.openGate()
	require.Equal(t, wire.Failed, failing.result().Outcome)
}

func TestAPositionNeedsARoundOnlyBehindAFinishedPart(t *testing.T) {
	n := startNode(t, 4)
	n.seat.probesPass.Store(true)
	position := func() *txn {
		x := n.begin()
		x.rows = footprint.Everything
		return x.send(wire.Rollback)
	}
	part := n.begin(block)
	part.do(wire.Prepare, increment(1))
	n.seat.shutGate()
	finishing := n.startCall(wire.Call{Finish: &wire.Decision{GID: part.gid, Commit: true}})
	n.awaitAtGate(2)
	behind := position()
	n.awaitAtGate(3)
	n.seat.openGate()
	require.GreaterOrEqual(t, behind.expect(wire.Done).Durable, within(t, finishing).Durable)

	n.seat.shutGate()
	position().expect(wire.Done)
}
