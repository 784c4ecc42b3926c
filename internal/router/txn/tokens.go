package txn

import (
	"fmt"
	"slices"

	"zoneproof/internal/router/fleet"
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
}

func (t *tokenState) cover(shard int, position wal.LSN) {
	t.changed = t.Add(shard, position) || t.changed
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
	t.before, t.changed, t.grown = nil, t.changed || t.grown, false
}

func (co *Coordinator) mergeToken(text string) error {
	co.token.changed = true
	return co.tokens.Merge(&co.token.Token, text)
}

// coverSeen makes the token cover what a writer has seen, even if it then writes nothing.
// A retry learns in that way, as from 23505, that its first attempt was applied.
// Plain reads are left out, or a token would name every shard and change with each one.
func (x *exchange) coverSeen(reply *wire.Reply) {
	co := x.co
	if reply.Durable > co.token.After(x.part.shard) && !x.part.stream.OnReplica() && x.mayWrite() {
		co.token.grown = co.token.Add(x.part.shard, reply.Durable)
	}
}

func (x *exchange) mayWrite() bool {
	co, b := x.co, &x.co.batch
	return x.part.wrote || x == &b.exchange && (!b.reads || b.opaque) || co.Tx.Explicit && co.modes().ReadOnly != "on" ||
		slices.ContainsFunc(x.request.Steps, func(step wire.Step) bool { return step.Flags&wire.Writes != 0 })
}

// outgrewReplica reports whether the session has been given a newer token, or has come to need
// the primary, since its block began on a replica. The block must then leave that replica.
func (x *exchange) outgrewReplica() bool {
	co, p := x.co, x.part
	return !x.opens && p.replica && p.stream.OnReplica() && (co.token.After(p.shard) > p.open.After || !co.settings.current.Replica || co.Tx.OnPrimaries)
}
