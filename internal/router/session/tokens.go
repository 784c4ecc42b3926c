package session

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

func (s *session) mergeToken(text string) error {
	s.token.changed = true
	return s.tokens.Merge(&s.token.Token, text)
}

// coverSeen makes the token cover what a writer has seen, even if it then writes nothing.
// A retry learns in that way, as from 23505, that its first attempt was applied.
// Plain reads are left out, or a token would name every shard and change with each one.
func (x *exchange) coverSeen(reply *wire.Reply) {
	s := x.s
	if reply.Durable > s.token.After(x.part.shard) && !x.part.stream.OnReplica() && x.mayWrite() {
		s.token.grown = s.token.Add(x.part.shard, reply.Durable)
	}
}

func (x *exchange) mayWrite() bool {
	s, b := x.s, &x.s.batch
	return x.part.wrote || x == &b.exchange && (!b.reads || b.opaque) || s.tx.explicit && s.modes().ReadOnly != "on" ||
		slices.ContainsFunc(x.request.Steps, func(step wire.Step) bool { return step.Flags&wire.Writes != 0 })
}

// outgrewReplica reports whether the session has been given a newer token, or has asked for
// the primary, since its block began on a replica. The block must then leave that replica.
func (x *exchange) outgrewReplica() bool {
	s, p := x.s, x.part
	return !x.opens && p.replica && p.stream.OnReplica() && (s.token.After(p.shard) > p.open.After || !s.settings.current.Replica)
}
