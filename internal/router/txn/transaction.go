package txn

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/builtin"
	"zoneproof/internal/catalog"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/emulate/clock"
	"zoneproof/internal/router/emulate/dynamic"
	"zoneproof/internal/router/emulate/sequence"
	"zoneproof/internal/router/emulate/usertype"
	"zoneproof/internal/router/globalindex"
	"zoneproof/internal/router/listen"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/router/snapshot"
	"zoneproof/internal/wire"
)

const (
	repeatableRead = "repeatable read"
	serializable   = "serializable"
)

// transaction is the client's current one, explicit or implicit. The zero value
// is an implicit one in which nothing has happened.
type transaction struct {
	explicit bool
	// block says that an implicit transaction has several statements.
	block bool
	// failed is PostgreSQL's aborted state. If void is set too, a part was lost,
	// and no savepoint can bring the transaction back.
	failed, void bool
	// coded covers the rows of its statements with volatile code, which a cursor may run later.
	coded   owners.Basis
	cursors tracedCursors
	// ending says that the last error came from the commit itself.
	ending bool

	// opening is what each part begins with. Modes include later changes, and
	// chained is what AND CHAIN passed on from the transaction before.
	opening, modes, chained plan.Modes
	// queried says that PostgreSQL would have taken a snapshot, which fixes most of those.
	queried bool
	// setup brings a new part up to date: it makes the savepoints that exist, and
	// the settings that were changed.
	setup      []wire.Step
	setupBytes int
	savepoints []savepoint
	parts      []*part

	// started says that a statement has gone, or is going, to the shard last.
	started bool
	last    int
	// shards are those whose rows it has used, and keyed says that a key chose one.
	shards  []int
	keyed   bool
	first   firstKey
	early   earlySnapshot
	breadth breadth
	// alone says that its last statement was routed for a cluster of one shard.
	alone bool
	// dumps says that it has called zoneproof.begin_dump.
	dumps bool
	// confined says that code may have run SET CONSTRAINTS, so that it can use no second shard.
	confined bool
	ownTypes usertype.Own
	Clock    clock.Tx
	contexts builtin.Contexts
	// sharesPID says that pg_backend_pid() may give the session's on its shards.
	sharesPID bool
	// deadline is that of transaction_timeout.
	deadline Deadline
	// tied says that a statement may have left something on its backend that later ones need.
	tied bool
	// mayWrite says that some statement was not proved only to read, and onPrimaries that no replica will do from now on.
	mayWrite, onPrimaries bool
	// leftReplicas says that it reads primaries only because replicas have failed it. It is promised no more than before.
	leftReplicas bool
	// tentative says that the work of the requests at hand may yet be discarded, and so ties no part.
	tentative bool
	// onlyReads says that there has been a statement, and that each was so proved.
	onlyReads bool
	// unnamedOpen says that the client may yet read its unnamed portal on a shard.
	unnamedOpen bool
	// advisory says that it may hold advisory locks of its own.
	advisory bool
	entries  globalindex.Entries
	spanning spanning
	stake    snapshot.Stake
	levels   sequence.Transaction
	Dynamic  dynamic.Tx
	// channels has its LISTEN and UNLISTEN statements.
	channels []listen.Change

	// ddl says that it has changed the schema of this version, and catalog is the result.
	ddl     bool
	version uint64
	catalog *catalog.Catalog
	// keepsDDL says that no ROLLBACK TO has undone all of that.
	keepsDDL bool
	// prepares says that it commits in two phases even on one shard.
	prepares bool
}

func (tx *transaction) Status() byte {
	switch {
	case tx.failed:
		return 'E'
	case tx.explicit:
		return 'T'
	}
	return 'I'
}

func (tx *transaction) InBlock() bool { return tx.explicit || tx.block }

// part returns the transaction's part on a shard, or nil.
func (tx *transaction) part(shard int) *part {
	for _, p := range tx.parts {
		if p.shard == shard {
			return p
		}
	}
	return nil
}

// Use notes where a statement goes.
func (tx *transaction) Use(at *Place) {
	tx.stake.Add(&at.Reach, at.Key, at.Only(), at.Shards)
	tx.started, tx.last = true, at.Only()
	if at.Scope == wire.OneKey && (!tx.keyed || len(tx.parts) == 0) {
		tx.first = firstKey{at.Key, tx.last}
	}
	tx.keyed, tx.tied = tx.keyed || at.Scope == wire.OneKey, tx.tied || at.Ties
	tx.Dynamic.Use(at.Flags)
	if !at.takesSnapshot() {
		return
	}
	if !tx.Wide() {
		tx.early.freeSpares(tx.last)
	}
	usesRows := at.Scope != wire.NoKey || !at.Footprint.Empty() // unlike an advisory lock or a nextval
	tx.Clock.Use(at.Site(), usesRows, at.WritesRows || usesRows && at.Flags&wire.Writes != 0, at.Ticks, at.Flags&wire.DDL != 0)
	if len(at.Shards) > 1 {
		tx.shards = append(tx.shards[:0], at.Shards...) // only whether there are several matters
	} else if !slices.Contains(tx.shards, tx.last) {
		tx.shards = append(tx.shards, tx.last)
	}
}

// Leave ends a part that has left no trace.
func (tx *transaction) Leave(shard int) {
	tx.drop(shard)
	tx.shards = slices.DeleteFunc(tx.shards, func(used int) bool { return used == shard })
	if tx.started = len(tx.parts) > 0; tx.started {
		tx.last = tx.parts[0].shard
	} else {
		tx.Clock.Leave()
	}
}

// ForgetDDL lets DDL that was not applied run again, if the transaction has done nothing else on any shard.
func (tx *transaction) ForgetDDL() {
	tx.LeaveAll()
	tx.ddl, tx.keepsDDL, tx.prepares, tx.ending = false, false, false, false
}

// leaveLostParts reports whether a command can run again, which it can't if more was lost than parts that it had opened.
func (tx *transaction) leaveLostParts() bool {
	for _, p := range slices.Clone(tx.parts) {
		if p.over && !p.traceless {
			return false
		} else if p.over {
			tx.Leave(p.shard)
		}
	}
	return true
}

// drop ends a part that has left no trace, so that a later request opens it afresh.
func (tx *transaction) drop(shard int) {
	if p := tx.part(shard); p != nil {
		p.close()
	}
	tx.parts = slices.DeleteFunc(tx.parts, func(p *part) bool { return p.shard == shard })
}

// abandon ends every part, and waits for nothing.
func (tx *transaction) abandon() {
	for _, p := range tx.parts {
		p.close()
	}
	tx.early.freeSpares()
	clear(tx.parts)
	tx.parts = tx.parts[:0]
}

// join returns the transaction's part on a shard, which it adds if need be. Whole
// says that the statements at hand only read, and are all that it will do there.
func (co *Coordinator) join(at *Place, whole bool) *part {
	if p := co.Tx.part(at.Shard); p != nil {
		return p
	}
	if p := co.Tx.adoptSpare(at.Shard); p != nil {
		return p
	}
	p := co.newPart(at.Shard, co.Config.Committed())
	p.open.Begin, p.open.Scope, p.open.Key = co.Tx.begin(co.Tx.opening), at.Scope, at.Key
	p.owed = slices.Clone(co.Tx.setup)
	if lone := whole && !co.Tx.explicit; co.ReadsReplicas(lone) {
		// A merge reads in pages, so a replica can fail it as it fails a block.
		shunned := (!lone || at.Scope == wire.ManyShards) && co.fleet.Shunned(at.Shard)
		p.replica = !shunned
	}
	co.Tx.parts = append(co.Tx.parts, p)
	return p
}

func (s *State) newPart(shard int, settings *setting.Values) *part {
	return &part{shard: shard, open: wire.Open{
		Role: s.role.Name, Settings: s.Config.ForBackend(settings), IdleLockTimeout: s.Settings().IdleLockTimeout,
	}}
}

func (tx *transaction) begin(modes plan.Modes) string {
	if modes == (plan.Modes{}) && !tx.explicit {
		return ""
	}
	return "BEGIN" + spellModes(modes)
}

func spellModes(m plan.Modes) (sql string) {
	if m.Isolation != "" {
		sql += " ISOLATION LEVEL " + strings.ToUpper(m.Isolation)
	}
	switch m.ReadOnly {
	case "on":
		sql += " READ ONLY"
	case "off":
		sql += " READ WRITE"
	}
	switch m.Deferrable {
	case "on":
		sql += " DEFERRABLE"
	case "off":
		sql += " NOT DEFERRABLE"
	}
	return sql
}

func overlay(base, change plan.Modes) plan.Modes {
	return plan.Modes{
		Isolation:  cmp.Or(change.Isolation, base.Isolation),
		ReadOnly:   cmp.Or(change.ReadOnly, base.ReadOnly),
		Deferrable: cmp.Or(change.Deferrable, base.Deferrable),
	}
}

// modes are the transaction's, with the session's defaults filled in.
func (s *State) modes() plan.Modes { return s.withDefaults(s.Tx.modes) }

func (s *State) withDefaults(modes plan.Modes) plan.Modes {
	given := s.Config.Committed()
	return overlay(plan.Modes{
		Isolation:  given.Get(setting.DefaultIsolation, "read committed"),
		ReadOnly:   given.Get(setting.DefaultReadOnly, "off"),
		Deferrable: given.Get(setting.DefaultDeferrable, "off"),
	}, modes)
}

// Fail puts the transaction into the state that follows an error, and returns
// the error that the client should get.
func (co *Coordinator) Fail(e *pgconn.PgError) *pgconn.PgError {
	tx := &co.Tx
	tx.Dynamic.Excuse()
	co.rememberOpener()
	e = co.carried.blame(co.blameStep(e))
	co.seniority.failed = e.Code == pgmsg.CodeRetry || co.seniority.failed
	over := tx.ending || !tx.explicit
	lost := slices.ContainsFunc(tx.parts, func(p *part) bool { return p.stream == nil })
	switch {
	case e.Code == pgmsg.CodeUnknownOutcome || e.Code == pgmsg.CodeRetry && lost:
		tx.abandon()
	case over || lost || len(tx.savepoints) == 0:
		// PostgreSQL frees the locks now, not at the client's ROLLBACK.
		if err := co.rollBackParts(); err != nil {
			e = pgmsg.AsPgError(err)
		}
	}
	if co.FailClock(e.Code); over {
		co.endTransaction(false)
	} else {
		tx.failed, tx.void = true, tx.void || lost
		co.restore(co.lastSavepoint())
	}
	return e
}

// endTransaction starts the next transaction, once this one's parts are over.
func (co *Coordinator) endTransaction(committed bool) {
	if co.Tx.breadth.opener != nil && co.Tx.Wide() {
		co.learnBreadth()
	}
	co.Tx.abandon()
	co.Tx.levels.End(&co.levels, committed)
	co.EndClock()
	if retry := co.seniority.end(committed); retry != nil {
		co.fleet.ExpectRetry(co.seniority.shard, retry)
	}
	co.ends++
	co.Tx = transaction{parts: co.Tx.parts, shards: co.Tx.shards[:0]}
	co.Config.End(committed)
	co.joinPool()
	co.token.End(committed)
	co.Channels.End(committed)
	co.carried.endTransaction()
	co.portals.Ended(committed)
}

// IsOpen reports whether the transaction has a backend on a shard.
func (tx *transaction) IsOpen(shard int) bool {
	p := tx.part(shard)
	return p != nil && p.stream != nil
}

// HasPart reports whether the transaction has gone to a shard, and not left it.
func (tx *transaction) HasPart(shard int) bool { return tx.part(shard) != nil }

// Only reports whether no statement of the transaction has gone, or is going, to any shard but one.
func (tx *transaction) Only(shard int) bool {
	return (!tx.started || tx.last == shard) && !slices.ContainsFunc(tx.parts, func(p *part) bool { return p.shard != shard })
}

// Untouched reports whether the transaction has no part at all.
func (tx *transaction) Untouched() bool { return len(tx.parts) == 0 }

// Rescuable reports whether the transaction has a savepoint.
func (tx *transaction) Rescuable() bool { return len(tx.savepoints) > 0 }

// joinsCommit reports whether a part has written, or holds a lock that must last as long as the commit does.
func (tx *transaction) joinsCommit(p *part) bool {
	return p.wrote || tx.stake.Locks(p.shard) && p.stream != nil && !p.stream.OnReplica()
}

// KeepLocks has a shard's part join the commit, though it may write nothing.
func (tx *transaction) KeepLocks(shard int) { tx.stake.Lock(shard) }

// Defers reports whether a trigger may run at the commit.
func (tx *transaction) Defers() bool { return tx.stake.Defers() }

// RanCode reports whether a cursor may yet run users' code that takes a new snapshot.
func (tx *transaction) RanCode() bool { return tx.stake.RanCode() }

// LeaveAll ends parts that have left no trace.
func (tx *transaction) LeaveAll() {
	for len(tx.parts) > 0 {
		tx.Leave(tx.parts[0].shard)
	}
}

// ChangesKey notes the key of a row that a COPY stores. Zero stands for any.
func (tx *transaction) ChangesKey(hash uint64) { tx.stake.ChangeKey(hash) }

// EnterBlock notes that an implicit transaction has several statements.
func (tx *transaction) EnterBlock() { tx.block = true }

// InBlockAwhile has it count as such a one until leave is called.
func (tx *transaction) InBlockAwhile() (leave func()) {
	before := tx.block
	tx.block = true
	return func() { tx.block = before }
}

// Define notes that the transaction has changed the schema of a version.
func (tx *transaction) Define(version uint64) { tx.ddl, tx.keepsDDL, tx.version = true, true, version }

// PrepareAnyway follows code that may have run PostgreSQL's own NOTIFY, which no listener would hear. PostgreSQL refuses to prepare that.
func (tx *transaction) PrepareAnyway() { tx.prepares = true }

// KeepToPrimaries has it read no replica from now on.
func (tx *transaction) KeepToPrimaries() { tx.onPrimaries = true }

// LeaveReplicas does that for a transaction which they have failed, but whose answers they could have given.
func (tx *transaction) LeaveReplicas() { tx.leftReplicas = true }

// NoteUnnamedPortal is told whether the client may yet read that on a shard.
func (tx *transaction) NoteUnnamedPortal(open bool) { tx.unnamedOpen = open }

// Limit returns the deadline of transaction_timeout. That counts from the transaction's start, or from the SET that
// turned the limit on. As in PostgreSQL, a transaction that no savepoint can rescue has stopped counting.
func (tx *transaction) Limit(limit time.Duration, cause *pgconn.PgError) Deadline {
	if limit == 0 || tx.failed && !tx.Rescuable() {
		tx.deadline = Deadline{}
	} else if tx.deadline.Cause == nil {
		tx.deadline = After(limit, cause)
	}
	return tx.deadline
}

func (tx *transaction) Explicit() bool     { return tx.explicit }
func (tx *transaction) Failed() bool       { return tx.failed }
func (tx *transaction) DDL() bool          { return tx.ddl }
func (tx *transaction) OnPrimaries() bool  { return tx.onPrimaries || tx.leftReplicas }
func (tx *transaction) UnnamedOpen() bool  { return tx.unnamedOpen }
func (tx *transaction) Deadline() Deadline { return tx.deadline }

// Shards lists those on which it has a part.
func (tx *transaction) Shards() []int { return shardsOf(tx.parts) }

// ForgetStart has later statements go by their shards' own statement_timestamp again.
func (tx *transaction) ForgetStart() {
	if tx.failed || !tx.Clock.SharesStart() {
		return
	}
	tx.Clock.ForgetStart()
	shares := strings.TrimSuffix(localSQL(plan.StatementStartSetting, ""), "'")
	tx.forget(0, func(step wire.Step) bool { return strings.HasPrefix(step.SQL, shares) }) // no savepoint follows it
	for _, p := range tx.parts {
		p.owed = append(p.owed, wire.QuietStep(localSQL(plan.StatementStartSetting, "")))
	}
}
