package txn

import (
	"bytes"
	"fmt"
	"slices"

	"zoneproof/internal/footprint"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/token"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

var errReplicaOutgrown = fmt.Errorf("%w: the session now needs more than its replica had promised", fleet.ErrNotSent)

// tokenState is the session's token (rule 4).
type tokenState struct {
	token.Token
	// changed says that the client must be told, and grown that it must when the transaction ends.
	changed, grown bool
	// before is the token as it was before this transaction's RESET, if any.
	before *token.Token
	// saw lists the shards whose primaries the transaction has read in order to write, and applied says that it has committed a write.
	saw     []int
	applied bool
	// caughtUp lists the shards whose positions cover all that the token has met.
	caughtUp []int
	// sights outlast a RESET.
	sights sights
}

func (t *tokenState) cover(shard int, position wal.LSN) {
	t.changed, t.applied = t.Add(shard, position) || t.changed, true
}

// meet is for a writer that may have found its work done. A retry learns in that way that its first
// attempt was applied, but not on which other shards.
func (t *tokenState) meet() {
	for _, shard := range t.saw {
		t.Meet(shard)
		t.grown, t.caughtUp = true, nil
	}
}

func (t *tokenState) reset() {
	if t.before == nil {
		t.before = new(token.Token)
	}
	t.before.Include(&t.Token)
	t.Token, t.changed = token.Token{}, true
}

// end undoes a RESET that did not commit. No rollback makes a token smaller.
func (t *tokenState) end(committed bool) {
	if t.before != nil && !committed {
		t.Include(t.before)
		t.changed = true
	}
	if !t.applied {
		t.meet()
	}
	t.before, t.changed, t.grown, t.saw, t.applied = nil, t.changed || t.grown, false, t.saw[:0], false
}

func (co *Coordinator) mergeToken(text string) error {
	co.token.changed, co.token.caughtUp = true, nil
	return co.tokens.Merge(&co.token.Token, text)
}

// coverSeen makes the token cover what a writer has seen, even if it then writes nothing.
// A retry learns in that way, as from 23505, that its first attempt was applied.
// Plain reads are left out, or a token would name every shard and change with each one.
func (x *exchange) coverSeen(reply *wire.Reply) {
	co := x.co
	if x.part.stream.OnReplica() || !x.mayWrite() {
		return
	}
	t, shard := &co.token, x.part.shard
	if t.grown = t.Add(shard, reply.Durable) || t.grown; !slices.Contains(t.saw, shard) {
		t.saw = append(t.saw, shard)
	}
	// Even a transaction that goes on to commit other writes may have taken a failure, or a count of zero, for that.
	if reply.Outcome == wire.Failed || x.has(wire.Writes) && changedNothing(reply.Data) {
		t.meet()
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

// mustCatchUp reports whether the token has met a commit that a shard's position may not cover.
func (co *Coordinator) mustCatchUp(shard int) bool {
	return co.tokens.MetElsewhere(&co.token.Token, shard) && !slices.Contains(co.token.caughtUp, shard)
}

// catchUp reports whether the token has a position that a shard's replicas can wait for. If need be it asks
// the primary, which first finishes its part of whatever the session has seen (rule 19).
func (co *Coordinator) catchUp(shard int) bool {
	if !co.mustCatchUp(shard) {
		return true
	}
	x := co.newExchange(co.outsider(shard), nil, wire.Rollback, nil)
	if x.request.Footprint = footprint.Everything; x.run() != nil {
		return false
	}
	co.token.grown = co.token.Add(shard, x.durable) || co.token.grown
	co.token.caughtUp = append(co.token.caughtUp, shard)
	return true
}

func (x *exchange) mayWrite() bool {
	co, b := x.co, &x.co.batch
	return x.part.wrote || x == &b.exchange && (!b.reads || b.opaque) || co.Tx.Explicit && co.modes().ReadOnly != "on" ||
		slices.ContainsFunc(x.request.Steps, func(step wire.Step) bool { return step.Flags&(wire.Writes|wire.Maintenance) != 0 })
}

// outgrewReplica reports whether the session has been given a newer token, or has come to need
// the primary, since its block began on a replica. The block must then leave that replica.
func (x *exchange) outgrewReplica() bool {
	co, p := x.co, x.part
	return !x.opens && p.replica && p.stream.OnReplica() &&
		(co.token.After(p.shard) > p.open.After || co.mustCatchUp(p.shard) || co.needsPrimaries())
}
