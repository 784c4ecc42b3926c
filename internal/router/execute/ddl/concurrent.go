package ddl

import (
	"cmp"
	"errors"
	"slices"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/scatter"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

const (
	codeDuplicateRelation = "42P07"
	codeUndefinedObject   = "42704"
	codeNotBuilt          = "55000"
	// A statement that ends with unfinished leaves an invalid index behind: see zoneproof.leave_unfinished.
	unfinished     = "\n-- zoneproof: unfinished"
	codeUnfinished = "ZP0I1"
	// maxResumes bounds how often one statement starts over for shards that fail over.
	maxResumes = 3
)

var errUnfinishedIndex error = pgmsg.NewError(codeDuplicateRelation, "a shard has an unfinished index of this name: run the statement again")

var errJoined = errors.New("a shard has joined while it ran")

var errOftenCutShort = pgmsg.NewError(pgmsg.CodeRetry, "the work on the index was cut short too often: run the statement again")

// indexing is CREATE INDEX or DROP INDEX CONCURRENTLY. No transaction can hold either,
// so each does only what the shards' catalogs show to be left, and can be resumed.
// Shard 0, whose catalogs clients read, has a valid index only while all shards do, and an
// invalid one while only some do. So an interruption leaves what it would in PostgreSQL.
type indexing struct {
	s    Runner
	plan *plan.Plan
	at   *txn.Place
	sql  string
	// condition picks the index from pg_class c.
	condition string
	// found says that the index to drop existed when the statement began.
	found bool
	// dropsGuard says that a shard had an index that can refuse a row when the statement came to drop it.
	dropsGuard bool
	// claimed is the statement with its name, once shard 0 may have run it or it has taken over a leftover. An index of that name is then its own.
	claimed string
	// restarts counts the requests that were sent again, or taken back for a stale catalog.
	restarts int
}

// indexState is what a shard has under the index's name. The zero value is nothing.
type indexState struct {
	name, definition string
	// version changes with its row of pg_index.
	version string
	// leftover is set for an index of the right table, and valid unless it is an unfinished index.
	// One that is built is valid, or waits only for the other shards.
	leftover, valid, built bool
	// guards is set if it can refuse a row: it is unique, or has an expression or a predicate.
	guards bool
}

func (s Runner) runConcurrently(p *plan.Plan, at *txn.Place, steps []wire.Step) (err error) {
	x, work, tag := &indexing{s: s, plan: p, at: at, sql: steps[0].SQL}, (*indexing).create, "CREATE INDEX"
	if p.Concurrent().Drop {
		work, tag = (*indexing).drop, "DROP INDEX"
	}
	if s.Tx.InBlock() {
		return pgmsg.NewError(pgmsg.CodeActiveTransaction, "%s CONCURRENTLY cannot run inside a transaction block", tag)
	}
	// A request that was sent again may find the work of its first attempt. Only x can tell that from
	// another statement's. So once it has begun, it passes on no such error, and is never planned anew.
	for range maxResumes {
		switch err = work(x); {
		case err == nil:
			s.Out.Tag(tag)
			return nil
		case txn.IsStale(err) && x.begun():
			later := *x.at
			later.Catalog = s.Fleet.CatalogAfter(s.Interrupt.Ctx, 0, later.Catalog.Version)
			x.at = &later
		case !mayBeOwnWork(err) && !errors.Is(err, errJoined):
			return err
		}
	}
	if x.begun() {
		return errOftenCutShort
	}
	return err
}

// recount comes before the last step. Shard 0's unfinished index keeps out every join but one that has begun (rule 36).
func (x *indexing) recount() error {
	ctx := x.s.Interrupt.Ctx
	if shards, err := x.s.Fleet.CountShards(ctx, 0, wire.ReadMap{}); err != nil || shards == len(x.at.Shards) {
		return err
	}
	later := *x.at
	later.Shards, later.Catalog = x.s.AllShards(), x.s.Fleet.CatalogAfter(ctx, 0, later.Catalog.Version)
	x.at = &later
	return errJoined
}

// begun says whether some shard may have work of this statement.
func (x *indexing) begun() bool { return x.found || x.claimed != "" }

func mayBeOwnWork(err error) bool {
	code := pgmsg.AsPgError(err).Code
	return code == codeDuplicateRelation || code == codeUndefinedObject || code == codeNotBuilt
}

func (x *indexing) drop() error {
	err := x.withoutStrays(x.dropEverywhere)
	if err == nil && x.dropsGuard {
		x.announce()
	}
	return err
}

func (x *indexing) dropEverywhere() error {
	x.condition = "c.oid OPERATOR(pg_catalog.=) " + x.relation()
	states, err := x.survey(x.at.Shards)
	if err != nil {
		return err
	}
	for _, state := range states {
		x.dropsGuard = x.dropsGuard || state.guards
	}
	others := executor.Where(x.at.Shards[1:], func(shard int) bool { return states[shard].name != "" })
	if x.found && len(states) == 0 {
		return nil
	}
	x.found = len(states) > 0
	if len(others) == 0 {
		return x.dropLast() // which also words the error or the notice
	}
	if states[0].name != "" {
		err = x.run([]int{0}, x.sql+unfinished, nil)
	}
	if err == nil {
		return x.run(others, x.sql, nil)
	}
	if pgmsg.AsPgError(err).Code != codeUnfinished {
		return err
	}
	if err := x.run(others, x.sql, nil); err != nil {
		return err
	}
	return x.dropLast()
}

func (x *indexing) dropLast() error {
	if err := x.recount(); err != nil {
		return err
	}
	return x.run([]int{0}, x.sql, nil)
}

func (x *indexing) create() error {
	sql, taken, err := x.chooseName()
	if err != nil {
		return err
	}
	if taken {
		return x.sayTaken(sql)
	}
	switch err = x.build(sql); {
	case err == nil && x.plan.Concurrent().Watched:
		x.announce()
	case err != nil && isIndexsFault(err):
		// The next attempt clears what this one can't. Once shard 0 has built it, others may have too.
		if x.clearAll() == nil && x.begun() && x.plan.Concurrent().Watched {
			x.announce()
		}
	}
	return err
}

// sayTaken has shard 0 word the error or the notice. If the name has just become free, that begins the build.
func (x *indexing) sayTaken(sql string) error {
	if err := x.run([]int{0}, sql+unfinished, nil); err != nil {
		return err
	}
	if _, taken, err := x.chooseName(); err != nil || taken {
		return err
	}
	return errUnfinishedIndex
}

// build begins and ends on shard 0. The index is valid only after a last step that can be
// repeated, so an attempt never takes an earlier one's work for an index that already existed.
func (x *indexing) build(sql string) error {
	last := len(x.at.Shards) - 1
	states, err := x.survey([]int{0})
	if err == nil && states[0].valid && states[0].leftover { // by a rewrite of its table
		err = x.withdraw(states[0])
	}
	if err == nil && (!states[0].built || last == 0) { // only another shard could show that it is the same index
		if err = x.clearAll(); err == nil {
			err = x.begin(sql)
		}
	}
	if err == nil {
		x.claimed = sql
		err = x.buildOthers(sql)
	}
	if err == nil {
		err = x.recount()
	}
	if err == nil {
		states, err = x.survey(x.at.Shards)
	}
	switch {
	case err != nil:
		return err
	case states[0].definition != states[last].definition: // an earlier attempt was for another index
		return cmp.Or(x.clearAll(), errUnfinishedIndex)
	case x.s.Locks.Held():
		if err := x.s.Locks.Confirm(); err != nil {
			return err
		}
	}
	return x.run([]int{0}, "SELECT zoneproof.finish_index_concurrently("+pgsql.Literal(states[0].name)+")", new(pgmsg.Answers))
}

// begin builds on shard 0.
func (x *indexing) begin(sql string) error {
	x.restarts = 0
	err := x.run([]int{0}, sql+unfinished, nil)
	if txn.IsStale(err) {
		x.restarts-- // the last was not sent again
	}
	if err == nil || x.restarts > 0 {
		x.claimed = sql
	}
	if err != nil {
		return err
	}
	return x.checkBuilt([]int{0})
}

// resends is the sink that counts restarts.
type resends struct {
	pgmsg.Sink
	count *int
}

func (r resends) Restart() {
	*r.count++
	r.Sink.Restart()
}

// withdraw makes shard 0's index invalid, unless it has changed since that state.
func (x *indexing) withdraw(state indexState) error {
	return x.run([]int{0}, "SELECT zoneproof.withdraw_index("+pgsql.Literal(state.name)+", "+pgsql.Literal(state.version)+")", new(pgmsg.Answers))
}

// isPartial reports whether an index that is valid on shard 0 is not so on some other.
func (x *indexing) isPartial() (bool, error) {
	others := x.at.Shards[1:]
	states, err := x.survey(others)
	return slices.ContainsFunc(others, func(shard int) bool { return !states[shard].valid }), err
}

// isIndexsFault is true of the errors that would only come again if the build were resumed.
func isIndexsFault(err error) bool {
	class := pgmsg.AsPgError(err).Code[:2]
	return class == "22" || class == "23" || class == "54" || class == "P0"
}

// chooseName returns the statement with a name, and whether that belongs to something finished.
func (x *indexing) chooseName() (sql string, taken bool, err error) {
	if x.claimed != "" {
		return x.claimed, false, nil
	}
	spec := x.plan.Concurrent()
	for tried := 0; ; tried++ {
		name, sql := spec.Name, x.sql
		if spec.Name == "" {
			name, sql = spec.Named(x.sql, tried)
		}
		x.condition = "c.relname OPERATOR(pg_catalog.=) " + pgsql.Literal(name) + ` AND c.relnamespace OPERATOR(pg_catalog.=)
			(SELECT relnamespace FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) ` + x.relation() + ")"
		states, err := x.survey([]int{0})
		taken = states[0].name != "" && (states[0].valid || !states[0].leftover)
		if taken && states[0].leftover && err == nil {
			var partial bool
			partial, err = x.isPartial()
			taken = !partial
		}
		if err != nil || !taken || spec.Name != "" {
			return sql, taken, err
		}
	}
}

// buildOthers keeps what an earlier attempt finished, if it is the same index. To know
// that, it builds one at least.
func (x *indexing) buildOthers(sql string) error {
	others := x.at.Shards[1:]
	states, err := x.survey(others)
	if err != nil || len(others) == 0 {
		return err
	}
	missing := executor.Where(others, func(shard int) bool { return !states[shard].valid || !states[shard].leftover })
	if len(missing) == 0 {
		missing = others[:1]
	}
	if err := x.rebuild(missing, sql); err != nil {
		return err
	}
	if states, err = x.survey(others); err != nil {
		return err
	}
	return x.rebuild(executor.Where(others, func(shard int) bool {
		state, want := states[shard], states[missing[0]]
		state.version = want.version
		return state != want
	}), sql)
}

func (x *indexing) rebuild(shards []int, sql string) error {
	if err := x.clear(shards); err != nil {
		return err
	}
	if err := x.run(shards, sql, nil); err != nil {
		return err
	}
	return x.checkBuilt(shards)
}

func (x *indexing) checkBuilt(shards []int) error {
	states, err := x.survey(shards)
	if err == nil && slices.ContainsFunc(shards, func(shard int) bool { return !states[shard].built || !states[shard].leftover }) {
		return errUnfinishedIndex // IF NOT EXISTS passed over it
	}
	return err
}

// clear drops what this statement or an earlier attempt has built on some shards.
func (x *indexing) clear(shards []int) error {
	states, err := x.survey(shards)
	having := executor.Where(shards, func(shard int) bool { return states[shard].leftover })
	if err != nil || len(having) == 0 {
		return err
	}
	return x.run(having, "DROP INDEX CONCURRENTLY IF EXISTS "+states[having[0]].name, new(pgmsg.Answers))
}

func (x *indexing) clearAll() error {
	if err := x.clear(x.at.Shards[1:]); err != nil {
		return err
	}
	return x.clear([]int{0})
}

// announce raises the catalog's version, which alone shows a shard whose part a vouch has lost. If it can't, the next DDL has the same effect.
func (x *indexing) announce() {
	s, at := x.s, *x.at
	p, sql := plan.NoDDL()
	sp := scatter.New(s.Env, p, &at, []wire.Step{{Op: wire.Query, SQL: sql, Flags: executor.StepFlags(p)}})
	sp.Divert(new(pgmsg.Answers))
	err := sp.Run() // as a transaction's first DDL, which locks shard 0 before the others
	s.Tx.Define(at.Catalog.Version)
	s.Co.Settle(err == nil && agreement{Env: s.Env}.checkOwn() == nil)
}

func (x *indexing) relation() string {
	if x.plan.Concurrent() == nil { // maintenance is of no one table
		return "0"
	}
	return "pg_catalog.to_regclass(" + pgsql.Literal(x.plan.Concurrent().Relation) + ")"
}

// run passes on the first shard's notices, unless it is given a sink.
func (x *indexing) run(shards []int, sql string, to pgmsg.Sink) error {
	sp := x.spread(shards, sql)
	sp.Divert(resends{cmp.Or[pgmsg.Sink](to, sp), &x.restarts})
	if len(shards) == 0 {
		return nil
	}
	return sp.Run()
}

func (x *indexing) spread(shards []int, sql string) *scatter.Spread {
	at := *x.at
	at.Shards = shards
	return scatter.New(x.s.Env, x.plan, &at, []wire.Step{txn.OwnStep(sql)})
}

// indexSurvey is the sink that collects each shard's state.
type indexSurvey struct {
	*scatter.Spread
	states map[int]indexState
}

func (x *indexing) survey(shards []int) (map[int]indexState, error) {
	if len(shards) == 0 {
		return nil, nil
	}
	v := &indexSurvey{states: map[int]indexState{}, Spread: x.spread(shards, `
		SELECT c.oid::pg_catalog.regclass, pg_catalog.pg_get_indexdef(c.oid), i.indrelid OPERATOR(pg_catalog.=) `+x.relation()+`,
			i.indisvalid, i.indisvalid OR i.indisready AND i.indcheckxmin, i.xmin,
			i.indisunique OR i.indexprs IS NOT NULL OR i.indpred IS NOT NULL
		FROM pg_catalog.pg_class c LEFT JOIN pg_catalog.pg_index i ON i.indexrelid OPERATOR(pg_catalog.=) c.oid WHERE `+x.condition)}
	v.Divert(v)
	return v.states, v.Run()
}

func (v *indexSurvey) Take(m pgmsg.Message, _ bool) {
	for _, row := range (pgmsg.Answers{m}).Rows() {
		v.states[v.Shard()] = indexState{
			name: string(row[0]), definition: string(row[1]), version: string(row[5]),
			leftover: string(row[2]) == "t", valid: string(row[3]) != "f", built: string(row[4]) == "t", guards: string(row[6]) == "t",
		}
	}
}
