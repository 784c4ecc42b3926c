package txn

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wire"
)

// ErrRowsMoved ends a statement that a step overtook too late for it to run again.
var ErrRowsMoved = errors.New("its rows moved to another shard while it ran")

// route says what the request takes for granted of its shard's ranges (rule 31).
func (x *exchange) route() {
	if x.basis == nil {
		return
	}
	r := &x.request.Routing
	if *r = x.basis.Routing(x.part.shard, x.request.Cut != nil && !x.part.replica); !x.opens && (r.Use&owners.Named != 0 || x.basis.Use&owners.Whichever != 0) && x.co.Isolated() {
		r.Use |= owners.Lasting
	}
	if r.Use != 0 && x.co.Serializable() {
		r.Use |= owners.Locking
	}
}

// mapLags reports whether the session has seen a step that the request's map lacks. A replica
// might lack it too, and so take the request for sound (rule 32).
func (x *exchange) mapLags() bool {
	return x.basis != nil && x.basis.Use != 0 && x.co.token.Outruns(x.basis.Map)
}

// misrouted ends a request that a shard has refused for its map. The router has that shard's by now.
func (x *exchange) misrouted(reply *wire.Reply) error {
	if reply.Misrouted && !x.part.early { // or else no other shard has its snapshot
		x.withdraw()
		x.request.End = wire.Stay // the part goes on
	} else if _, err := x.lose(false, ErrRowsMoved); !x.opens || x.reopens || !x.restart() {
		return err
	}
	return &StaleCatalog{shard: x.part.shard, misrouted: x.basis.Map, reason: reply.Reason, Command: x.co.command}
}

// IsMisrouted reports whether an error is a StaleCatalog that is about the map of owners.
func IsMisrouted(err error) bool {
	stale, ok := AsStale(err)
	return ok && stale.misrouted != nil
}

// TooLate returns the client's error for a StaleCatalog whose statement can't run again.
func TooLate(stale error) error {
	switch why, _ := AsStale(stale); {
	case why.reason != "":
		return errors.New(why.reason)
	case why.misrouted == nil:
		return ErrSchemaChanged
	}
	return ErrRowsMoved
}

// awaitMap is AwaitCatalog for a map.
func (co *Coordinator) awaitMap(misrouted *owners.Map) error {
	switch misrouted {
	case co.outdated: // it was not planned again, since a shard has its portal
		return ErrRowsMoved
	case co.View.Map(): // the shard has yet to finish a step
		chans.Sleep(co.Interrupt.Ctx, min(time.Duration(co.retries)*time.Millisecond, maxCatalogPause))
	default:
		co.outdated = misrouted
	}
	return context.Cause(co.Interrupt.Ctx)
}

// firstKey is the one that first chose a shard for a transaction.
type firstKey struct {
	hash  uint64
	shard int
}

// blameStep replaces a refusal that may be due to the transaction's key being on a second shard now.
func (co *Coordinator) blameStep(e *pgconn.PgError) *pgconn.PgError {
	if tx := &co.Tx; e.Code == pgmsg.CodeUnsupported && tx.keyed && co.View.Map().ShardOf(tx.first.hash) != tx.first.shard {
		return pgmsg.AsPgError(ErrRowsMoved)
	}
	return e
}

// ExpectSteps comes before a statement. The entries on replicas may lack a
// recent step's, so one with no key reads primaries while rows are moving (rule 33).
func (s *State) ExpectSteps(basis *owners.Basis) {
	if basis.Keyless && !s.View.MapSettled(basis.Map) {
		s.Tx.KeepToPrimaries()
	}
}

// KeepStepsOut has the transaction count as a writer of every row on the shards that have had steps. Those then have no more until it ends (rule 30).
func (co *Coordinator) KeepStepsOut() error {
	basis := owners.Basis{Map: co.View.Map(), Rows: owners.Rows{Use: owners.Whichever}}
	shards := slices.DeleteFunc(co.AllShards(), func(shard int) bool { return basis.Map.Tenure(shard) == 0 || !co.View.Shard(shard).Admitting })
	return co.Run(Fan{Shards: shards, Request: func(shard int) Request {
		co.Tx.Use(&Place{Shard: shard, Flags: wire.NoSnapshot})
		return Request{Steps: []wire.Step{{Op: wire.Query, SQL: "SELECT", Flags: wire.Writes}}, Basis: &basis, Scope: wire.ManyShards}
	}})
}

// ConfirmMap comes before a write that takes its shards in turn. If that names too many keys to list while rows are moving, any
// step could fail it halfway. So this keeps them out, and returns a StaleCatalog if one has come first.
func (co *Coordinator) ConfirmMap(basis *owners.Basis) error {
	if basis.Keyless || basis.Keys != nil || basis.Hashes.First == basis.Hashes.Last || co.View.MapSettled(basis.Map) || co.Isolated() {
		return nil
	}
	if err := co.KeepStepsOut(); err != nil || co.View.Map() == basis.Map {
		return err
	}
	return &StaleCatalog{misrouted: basis.Map, Command: co.command}
}
