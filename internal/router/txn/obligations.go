package txn

import (
	"slices"
	"strings"

	"zoneproof/internal/footprint"
	"zoneproof/internal/owners"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

// obligations are what a part's writes have left for the router to check (rule 37).
type obligations struct {
	open []wire.Obligation
	// bytes is the size of those, and of any that there was no room for.
	bytes int
	// taken counts the others. Its node commits only if that is all that it has reported.
	taken uint64
	// reserved counts the keys that the part has reserved.
	reserved int
}

// spanning is the rest of a transaction's state under that rule.
type spanning struct {
	// takers counts the running statements whose obligations will be met.
	takers   int
	deferred Deferred
	modes    []*ConstraintMode
	menders  Menders
}

// Menders are the deferred triggers that may store a parent or delete a child.
type Menders struct {
	// Queued says that a statement may have queued one, and Late that a deferred check may have come before it.
	Queued, Late bool
}

// Obligations is a transaction, as package spanning uses it.
type Obligations struct{ co *Coordinator }

// Obligations returns that.
func (co *Coordinator) Obligations() Obligations { return Obligations{co} }

// Expect lets statements leave some, until end is called.
func (o Obligations) Expect() (end func()) {
	k := &o.co.Tx.spanning
	before := k.takers
	k.takers++
	return func() { k.takers = before }
}

// hear drops those that there is no room for, so that their part can never commit.
func (o Obligations) hear(p *part, told []wire.Obligation) {
	for i := range told {
		p.obligations.bytes += told[i].Bytes()
	}
	if len(told) > 0 && o.Bytes() <= wire.MaxObligationBytes {
		p.obligations.open = append(p.obligations.open, told...)
	}
}

// Bytes is the size of all that have been reported since the last Take.
func (o Obligations) Bytes() (sum int) {
	for _, p := range o.co.Tx.parts {
		sum += p.obligations.bytes
	}
	return sum
}

// Take returns them by shard. The caller must meet them all, or else fail or undo the statement that left them.
func (o Obligations) Take() map[int][]wire.Obligation {
	all := map[int][]wire.Obligation{}
	for _, p := range o.co.Tx.parts {
		own := &p.obligations
		all[p.shard], own.open, own.bytes, own.taken = own.open, nil, 0, own.taken+uint64(len(own.open))
	}
	return all
}

// PutBack leaves some that were just taken for the next taker.
func (o Obligations) PutBack(some map[int][]wire.Obligation) {
	for _, p := range o.co.Tx.parts {
		p.obligations.taken -= uint64(len(some[p.shard]))
		o.hear(p, some[p.shard])
	}
}

// Set changes one of the settings that shards' triggers read. A long transaction doesn't pile those changes up.
func (o Obligations) Set(name, value string) error {
	if err := o.co.Flush(); err != nil {
		return err
	}
	prefix := strings.TrimSuffix(localSQL(name, ""), pgsql.Literal(""))
	o.co.Tx.forget(o.co.lastSavepoint().setup, func(step wire.Step) bool { return strings.HasPrefix(step.SQL, prefix) })
	return o.co.SetLocal(name, value)
}

// Deferred has the obligations that may wait for the commit. It never changes, since savepoints keep it.
type Deferred interface {
	// Check meets them all for a commit, and else those that SET CONSTRAINTS has made immediate.
	Check(commits bool) error
}

// Defer gives the transaction those.
func (o Obligations) Defer(d Deferred) { o.co.Tx.spanning.deferred = d }

// Deferred returns them, or nil.
func (o Obligations) Deferred() Deferred { return o.co.Tx.spanning.deferred }

// NoteMender is told of each statement that may queue one of those.
func (o Obligations) NoteMender() {
	k := &o.co.Tx.spanning
	k.menders = Menders{Queued: true, Late: k.menders.Late || k.deferred != nil}
}

// Menders also counts those that have since fired, or been rolled back.
func (o Obligations) Menders() Menders { return o.co.Tx.spanning.menders }

func (o Obligations) meetDeferred() error {
	tx := &o.co.Tx
	if tx.spanning.deferred == nil {
		return nil
	}
	if err := o.co.Flush(); err != nil {
		return err
	}
	err := tx.spanning.deferred.Check(true)
	tx.ending = err != nil
	return err
}

// ConstraintMode is one SET CONSTRAINTS.
type ConstraintMode struct {
	SQL, SearchPath string
	// Package spanning fills in the rest once it needs them. Keys are the foreign keys that it names, of those that span shards.
	Resolved, Defers, All bool
	Keys                  []uint32
}

func (co *Coordinator) setConstraints(sql string) error {
	err := co.broadcastNow(sql, wire.FiresDeferred, co.requireTaken()...)
	if err == nil {
		co.Tx.spanning.modes = append(co.Tx.spanning.modes, &ConstraintMode{SQL: sql, SearchPath: co.Config.Parameter(setting.SearchPath)})
	}
	return err
}

// ConstraintModes returns those that hold, in order. They are not complete if code may have run one.
func (o Obligations) ConstraintModes() (modes []*ConstraintMode, complete bool) {
	return o.co.Tx.spanning.modes, !o.co.Tx.confined
}

// CountReserved adds to the keys that a part has reserved, and returns their number.
func (o Obligations) CountReserved(shard, more int) int {
	own := &o.co.Tx.part(shard).obligations
	own.reserved += more
	return own.reserved
}

// WriteEntries returns once some that point to a shard are durable.
func (o Obligations) WriteEntries(shard int, entries []wire.Entry) error {
	co := o.co
	co.Interrupt.Watch()
	ticket := fleet.Ticket{Arrived: co.arrival()}
	defer co.Waiting.End(co.Waiting.Begin())
	defer co.watchWait(nil)()
	return co.Tx.entries.Secure(co.Interrupt.Ctx, co.Interrupt.life, co.fleet, shard, entries, ticket)
}

// Written returns the shards on which the transaction may have written.
func (o Obligations) Written() []int { return indexReader(o).Written() }

// FindShards asks primaries which shards may have some values.
func (o Obligations) FindShards(values []wire.Value) ([]int, error) {
	defer o.co.watchWait(nil)()
	defer o.co.NoteInput()
	found, err := indexReader(o).Search(wire.FindEntries{Values: values, Primary: true})
	if found.Unknown {
		return o.co.AllShards(), err
	}
	return slices.Compact(slices.Sorted(slices.Values(found.Shards))), err
}

var errOldRivals = pgmsg.Unsupported("a REPEATABLE READ transaction that writes to several shards cannot check this constraint across shards",
	"Its snapshot may lack the rows that conflict. Use READ COMMITTED.")

// Probe runs steps that see a primary's latest rows, with the transaction's own changes, and leave no trace. It
// joins no shard to the transaction. Its error is [IsMisrouted] if that shard has had a step that the map lacks.
func (o Obligations) Probe(shard int, under *owners.Map, steps []wire.Step) (output pgmsg.Answers, _ error) {
	co := o.co
	p, end := co.Tx.part(shard), wire.Stay
	if p == nil || !p.wrote && (co.Isolated() || p.replica) {
		p, end = co.outsider(shard), wire.Rollback
		p.open.Begin, p.open.Joins, p.open.Scope = "BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE", true, wire.ManyShards
	} else if co.Tx.Wide() && len(o.Written()) > 1 {
		return nil, errOldRivals
	}
	x := co.newExchange(p, steps, end, &output)
	x.request.Footprint, x.basis = footprint.Everything, &owners.Basis{Map: under, Rows: owners.EveryRow, Keyless: true}
	err := x.run()
	return output, err
}
