package txn

import (
	"sync/atomic"
	"weak"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

// A wide transaction is a REPEATABLE READ one that has taken a global snapshot of all shards before its first query (rule 39).
// Each shard's snapshot waits in a spare, so a shard that it never uses can't fail it afterwards.

const (
	maxOpeners = 1 << 12
	// needlessRuns is how many wide transactions in a row must keep to one shard before their opener is forgotten.
	needlessRuns = 100
)

var errNotWide = &pgconn.PgError{
	Code:    pgmsg.CodeRetry,
	Message: "the transaction was not applied: it needs a second shard, and took its snapshot on only one",
	Hint:    "Retry it, and it will take one on all. To have that at once, begin it with SELECT FROM zoneproof.shards().",
}

// wideOpeners has the first queries of transactions that went on to need a second shard. Each counts the later ones that have not.
type wideOpeners = lru.Cache[weak.Pointer[plan.Plan], *atomic.Int32]

func newWideOpeners() *wideOpeners {
	openers, _ := lru.New[weak.Pointer[plan.Plan], *atomic.Int32](maxOpeners) // it fails only for a size below 1
	return openers
}

// breadth is what a transaction knows of that.
type breadth struct {
	wide bool
	// opener is its first query, if it could have been wide from there.
	opener *plan.Plan
}

// Wide reports whether the transaction is. Its statements then need no global snapshot of their own.
func (tx *transaction) Wide() bool { return tx.breadth.wide }

// widenFor comes before each query of a REPEATABLE READ transaction. Wants says that this one needs a wide one, if it is the first.
func (co *Coordinator) widenFor(p *plan.Plan, wants bool) error {
	tx := &co.Tx
	if !tx.mayWiden() || co.View.Map().Shards() == 1 {
		return nil
	}
	tx.breadth.opener = p
	if !wants && !co.retriesWide && (co.openers.Len() == 0 || !co.openers.Contains(weak.Make(p))) {
		return nil
	}
	return co.widen(func() error { return co.cutAllShards(co.Catalog()) })
}

// mayWiden reports whether the transaction has no snapshot, and nothing on a backend.
func (tx *transaction) mayWiden() bool {
	return !tx.early.taken && len(tx.shards) == 0 && !tx.tied && !tx.ddl
}

// widen makes spares of the parts in which a function takes a global snapshot.
func (co *Coordinator) widen(take func() error) error {
	tx := &co.Tx
	if err := co.flush(wire.Stay); err != nil {
		return err
	}
	tx.LeaveAll() // they have only shown settings
	setup, opening := tx.setup, tx.opening
	tx.setup, tx.opening, tx.onPrimaries = nil, tx.lastingModes(), true // which is how spares begin
	err := take()
	if tx.setup, tx.opening = setup, opening; err != nil {
		return err
	}
	for _, shard := range co.AllShards() {
		if spare := tx.part(shard); spare != nil {
			spare.early, tx.early.spares = true, append(tx.early.spares, spare)
		}
	}
	tx.parts, tx.early.taken, tx.breadth.wide, co.retriesWide = nil, true, true, false
	return nil
}

// wantsWide reports whether a first query does. One that reads only the catalogs in a READ ONLY block is how a dump begins.
func (s *State) wantsWide(p *plan.Plan, at *Place) bool {
	usesTables := at.Scope != wire.NoKey || p.HasAny(effect.Sharded, effect.NeedsHome, effect.ReadsCopies)
	return len(at.Shards) > 1 || !usesTables && s.modes().ReadOnly == "on" && s.Tx.explicit && !s.Settings().Replica
}

// rememberOpener follows each error. It doesn't wait for a ROLLBACK, since the client may hang up instead, and retry in a new session.
func (co *Coordinator) rememberOpener() {
	if opener := co.Tx.breadth.opener; opener != nil && co.retriesWide && !co.Tx.Wide() {
		co.openers.Add(weak.Make(opener), new(atomic.Int32))
	}
}

// learnBreadth follows each wide transaction that has an opener.
func (co *Coordinator) learnBreadth() {
	key := weak.Make(co.Tx.breadth.opener)
	switch needless, known := co.openers.Get(key); {
	case !known:
	case len(co.Tx.shards) > 1:
		needless.Store(0)
	case needless.Add(1) >= needlessRuns:
		co.openers.Remove(key)
	}
}
