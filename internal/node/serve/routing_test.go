package serve_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/footprint"
	"zoneproof/internal/owners"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/wire"
)

// Both are shard 0's at first.
const moving, staying = 7, 9

// prepareStep moves no rows. It returns the decision to commit, and the map that would follow.
func (n *node) prepareStep(known *owners.Map, to int) (*wire.Decision, *owners.Map) {
	step, after, err := known.Step(owners.Only(moving), to)
	require.NoError(n.t, err)
	text, _ := json.Marshal(known.Holdings())
	gid := wire.WithSlice(wire.NewGID(0, new(footprint.Footprint)), step.Slice)
	pgtest.Query(n.t, n.admin, fmt.Sprintf("BEGIN; SELECT zoneproof.hand_over('%s', %d, %[2]d, %d, %d); PREPARE TRANSACTION '%s'", text, moving, step.From, to, gid))
	return &wire.Decision{GID: gid, Commit: true}, after
}

func (n *node) step(known *owners.Map, to int) *owners.Map {
	decision, after := n.prepareStep(known, to)
	require.False(n.t, n.call(wire.Call{Finish: decision}).Unavailable)
	return after
}

// replayStep commits one unseen by the node, as on a replica.
func (n *node) replayStep(known *owners.Map, to int) *owners.Map {
	decision, after := n.prepareStep(known, to)
	pgtest.Query(n.t, n.admin, "COMMIT PREPARED '"+decision.GID+"'")
	return after
}

func (x *txn) by(m *owners.Map, use owners.Use, hashes ...uint64) *txn {
	basis := owners.Basis{Map: m, Rows: owners.Rows{Use: use}}
	for _, hash := range hashes {
		basis.AddKey(hash)
	}
	x.routing = basis.Routing(0, false)
	return x
}

func TestARequestIsRefusedOnlyForAStepThatConcernsIt(t *testing.T) {
	n, founding, read := startNode(t, 0), owners.Founding(twoShards()), query("SELECT n FROM t")
	open, isolated := n.begin(block).by(founding, 0, staying), n.begin(block).by(founding, 0, staying)
	open.do(wire.Stay, increment(1))
	isolated.do(wire.Stay, read)
	computing := n.begin(block)
	computing.do(wire.Stay, read)
	away := n.step(founding, 1)
	require.Equal(t, away.Holdings(), n.heardMap(), "routers hear of a step before its end is answered")

	n.begin().by(founding, 0, moving).send(wire.Commit, increment(2)).expect(wire.WrongMap)
	n.begin().by(founding, 0, staying, moving).send(wire.Commit, read).expect(wire.WrongMap)
	n.begin().by(founding, 0, moving-1, staying).do(wire.Commit, read)
	n.begin().by(founding, owners.Whichever).do(wire.Commit, read)
	require.True(t, n.call(wire.Call{FindEntries: &wire.FindEntries{Values: []wire.Value{{Hash: moving}}}}).Misrouted)

	require.True(t, open.by(founding, 0, moving).send(wire.Commit, increment(2)).expect(wire.Failed).Misrouted)
	open.by(away, 0).do(wire.Commit)
	require.Equal(t, []string{"1", "0"}, []string{n.counter(1), n.counter(2)}, "the transaction went on without that request")

	computing.by(away, owners.Lasting|owners.Whichever, staying).send(wire.Stay, read).expect(wire.Aborted)

	back := n.step(away, 0)
	n.begin().by(founding, 0, moving).send(wire.Commit, read).expect(wire.WrongMap)
	n.begin().by(back, 0, moving).do(wire.Commit, read)
	isolated.by(back, owners.Lasting, staying).do(wire.Stay, read)
	isolated.by(back, owners.Lasting, moving).send(wire.Stay, read).expect(wire.Aborted)

	_, unfinished, err := back.Step(owners.Only(owners.All.Last), 0)
	require.NoError(t, err)
	n.begin().by(unfinished, 0, staying).do(wire.Commit, read)
	n.begin().by(unfinished, 0, owners.All.Last).send(wire.Commit, read).expect(wire.WrongMap)
}

func TestAReadThatAStepOvertakesIsRefused(t *testing.T) {
	n, m := startNode(t, 0), owners.Founding(twoShards())
	n.ddl("CREATE TABLE log (n int)")
	for i, sql := range []string{"SELECT n FROM t", "SELECT 1 / n FROM t", "TABLE t"} {
		locker, overtaken := n.begin(block), n.begin()
		if i == 2 { // its commit comes with the read
			overtaken.do(wire.Stay, flagged(wire.Writes, query("INSERT INTO log VALUES (1)")))
		}
		locker.do(wire.Stay, flagged(wire.NoSnapshot, query("LOCK t")))
		overtaken.by(m, 0, moving, staying).send(wire.Commit, query(sql))
		other := n.begin().by(m, 0, staying).send(wire.Commit, query("TABLE t"))
		n.awaitLockWaiters(2)
		m = n.step(m, 1-i%2)
		locker.do(wire.Rollback)
		overtaken.expect(wire.WrongMap)
		other.expect(wire.Done)
	}
	require.Equal(t, "0", n.value("SELECT count(*) FROM public.log"))
}

func TestAReplicaFindsAStepThatItHasJustReplayed(t *testing.T) {
	n, m := startNode(t, 0), owners.Founding(twoShards())
	n.seat.become(wire.Replica)
	readOnly := func(open *wire.Open) { open.Begin = "BEGIN READ ONLY" }
	for i, c := range []struct {
		x   *txn
		end wire.End
		sql string
	}{
		{n.begin(onReplica), wire.Commit, "SELECT n FROM t"},
		{n.begin(onReplica), wire.Commit, "SELECT 1 / n FROM t"},
		{n.begin(onReplica), wire.Commit, "SELECT pg_sleep(0) FROM t"},
		{n.begin(onReplica, readOnly), wire.Stay, "SELECT n FROM t"},
	} {
		stale := m
		m = n.replayStep(m, 1-i%2)
		c.x.by(stale, 0, moving, staying).send(c.end, query(c.sql)).expect(wire.WrongMap)
		require.Equal(t, m.Holdings(), n.heardMap())
		n.begin(onReplica).by(stale, 0, staying).do(wire.Commit, query("SELECT n FROM t"))
	}
	_, unreplayed, err := m.Step(owners.Only(moving), 1)
	require.NoError(t, err)
	n.begin(onReplica).by(unreplayed, 0, staying).send(wire.Commit, query("SELECT n FROM t")).expect(wire.NeedsPrimary)
	n.replayStep(m, 1)
	require.True(t, n.call(wire.Call{Tenure: m.Tenure(0), FindEntries: &wire.FindEntries{Values: []wire.Value{{Hash: moving}}}}).Misrouted)
}
