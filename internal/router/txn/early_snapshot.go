package txn

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// A router answers some queries itself, such as set_config. If one is the first of a REPEATABLE READ or SERIALIZABLE block,
// the snapshot is due before anything has named the block's shard. So every shard takes one, and the block keeps the one that it uses.

// sparePatience bounds the wait for shards that the block may never use.
const sparePatience = time.Second

var errNoSnapshot = &pgconn.PgError{
	Code:    pgmsg.CodeRetry,
	Message: "the transaction was not applied: its shard has no snapshot from the time of its first query",
	Hint:    "Retry the transaction.",
}

// earlySnapshot is what a transaction has of such snapshots.
type earlySnapshot struct {
	taken bool
	// spares each hold one, in the order of their shards. They are none of the transaction's parts, so their loss costs it nothing.
	spares []*part
}

// TakeSnapshots fixes the block's snapshot on whichever shard it will use. No pipeline may be pending.
func (co *Coordinator) TakeSnapshots(opener *plan.Plan) error {
	tx := &co.Tx
	if !co.Serializable() {
		if err := co.widenFor(opener, false); err != nil || tx.Wide() {
			return err
		}
	}
	take := func(p *part) *exchange {
		x := co.newExchange(p, []wire.Step{{Op: wire.Query, SQL: "SELECT"}}, wire.Stay, nil)
		x.request.OnlyReads = true
		return x
	}
	if err := co.onEach(slices.Clone(tx.parts), take); err != nil {
		return err
	}
	for _, p := range tx.parts {
		p.early = true
	}
	ctx, cancel := context.WithTimeout(co.Interrupt.Ctx, sparePatience)
	defer cancel()
	var asked []*exchange
	for _, shard := range co.AllShards() {
		if tx.HasPart(shard) || !co.View.Shard(shard).Admitting {
			continue
		}
		p := co.newPart(shard, co.Config.Committed()) // on the primary, since a lock or a token may yet rule out a replica
		p.open.Begin, p.early = tx.begin(tx.lastingModes()), true
		x := take(p)
		x.ctx, x.dispensable = ctx, true
		x.start()
		asked = append(asked, x)
	}
	for _, x := range asked {
		if _, err := x.attempt(); err == nil {
			tx.early.spares = append(tx.early.spares, x.part)
		} else {
			x.part.close()
		}
	}
	tx.early.taken = true
	return context.Cause(co.Interrupt.Ctx)
}

// lastingModes are those that no savepoint's end undoes.
func (tx *transaction) lastingModes() plan.Modes {
	if tx.Rescuable() {
		return tx.savepoints[0].modes
	}
	return tx.modes
}

// adoptSpare makes a shard's spare one of the parts, or returns nil. It began with the lasting modes, of which only READ ONLY can be new.
func (tx *transaction) adoptSpare(shard int) *part {
	i := slices.IndexFunc(tx.early.spares, func(p *part) bool { return p.shard == shard })
	if i < 0 {
		return nil
	}
	p := tx.early.spares[i]
	tx.early.spares, tx.parts = slices.Delete(tx.early.spares, i, i+1), append(tx.parts, p)
	if tx.lastingModes().ReadOnly == "on" {
		p.owed = append(p.owed, wire.QuietStep(modesPrefix+" READ ONLY"))
	}
	for i, step := range tx.setup {
		if !strings.HasPrefix(step.SQL, modesPrefix) || tx.Rescuable() && i > tx.savepoints[0].setup {
			p.owed = append(p.owed, step)
		}
	}
	return p
}

// freeSpares frees the backends of all but some shards.
func (e *earlySnapshot) freeSpares(kept ...int) {
	e.spares = slices.DeleteFunc(e.spares, func(p *part) bool {
		if slices.Contains(kept, p.shard) {
			return false
		}
		p.close()
		return true
	})
}

// missesSnapshot reports whether the request would use rows under a later snapshot than the block's.
func (x *exchange) missesSnapshot() bool {
	tx, p := &x.co.Tx, x.part
	return tx.early.taken && !p.early && tx.part(p.shard) == p && (tx.Wide() || slices.Contains(tx.shards, p.shard)) && x.takesSnapshot()
}
