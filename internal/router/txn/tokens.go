package txn

import (
	"bytes"
	"fmt"
	"slices"

	"zoneproof/internal/footprint"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

var errReplicaOutgrown = fmt.Errorf("%w: the session now needs more than its replica had promised", fleet.ErrNotSent)

// coverSeen makes the token cover what a writer has seen, even if it then writes nothing.
// A retry learns in that way, as from 23505, that its first attempt was applied.
// Plain reads are left out, or a token would name every shard and change with each one.
func (x *exchange) coverSeen(reply *wire.Reply) {
	co, p := x.co, x.part
	switch {
	case p.stream.OnReplica():
	case x.mayWrite():
		// Even a transaction that goes on to commit other writes may have taken a failure, or a count of zero, for that.
		co.token.Saw(p.shard, reply.Durable, reply.Outcome == wire.Failed || x.has(wire.Writes) && changedNothing(reply.Data))
	case co.Tx.part(p.shard) == p:
		co.token.Read(p.shard, reply.Durable)
	}
	if co.Tx.mayWrite && !co.readOnlyForGood() {
		co.token.CoverReads()
	}
}

func changedNothing(output []byte) bool {
	for m := range pgmsg.Messages(output) {
		if m.Kind() == pgmsg.CommandComplete && bytes.HasSuffix(m.Body(), []byte(" 0\x00")) {
			return true
		}
	}
	return false
}

// catchUp reports whether the token has a position that a shard's replicas can wait for. If need be it asks
// the primary, which first finishes its part of whatever the session has seen (rule 19).
func (co *Coordinator) catchUp(shard int) bool {
	if !co.token.MustCatchUp(shard) {
		return true
	}
	x := co.newExchange(co.outsider(shard), nil, wire.Rollback, nil)
	if x.request.Footprint = footprint.Everything; x.run() != nil {
		return false
	}
	co.token.CatchUp(shard, x.durable)
	return true
}

func (x *exchange) mayWrite() bool {
	co, b := x.co, &x.co.pipeline
	return x.part.wrote || x == &b.exchange && (!b.reads || b.opaque) || co.Tx.explicit && co.modes().ReadOnly != "on" ||
		slices.ContainsFunc(x.request.Steps, func(step wire.Step) bool { return step.Flags&(wire.Writes|wire.Maintenance) != 0 })
}

// outgrewReplica reports whether the session has been given a newer token, or has come to need
// the primary, since its block began on a replica. The block must then leave that replica.
func (x *exchange) outgrewReplica() bool {
	co, p := x.co, x.part
	return !x.opens && p.replica && p.stream.OnReplica() &&
		(co.token.After(p.shard) > p.open.After || co.token.MustCatchUp(p.shard) || co.needsPrimaries() || co.Tx.leftReplicas || x.mapLags())
}

// noteSight follows each reply.
func (x *exchange) noteSight(reply *wire.Reply) {
	p, position := x.part, max(reply.Durable, reply.Shown)
	if position == 0 || x.co.Tx.part(p.shard) != p {
		return
	}
	var replica any
	if reply.Shown != 0 {
		replica = p.stream.Source()
	}
	x.co.token.Sight(p.shard, position, replica)
}

// after is how far the server of a stream that has just been opened must show the commits.
func (x *exchange) after() wal.LSN {
	t, p := &x.co.token, x.part
	if !p.stream.OnReplica() {
		return t.ShownByReplicas(p.shard)
	}
	return max(t.After(p.shard), t.AfterSights(p.shard, p.stream.Source()))
}
