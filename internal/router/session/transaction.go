package session

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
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
	// ending says that the last error came from the commit itself.
	ending bool

	// opening is what each part begins with. Modes include later changes, and
	// chained is what AND CHAIN passed on from the transaction before.
	opening, modes, chained plan.Modes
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
	shards []int
	keyed  bool
	clock  clock
	// deadline is that of transaction_timeout.
	deadline deadline
	// tied says that a statement may have left something on its backend that later ones need.
	tied bool
	// advisory says that it may hold advisory locks of its own.
	advisory bool
	stake    stake
	dynamic  dynamicState

	// ddl says that it has changed the schema of this version, and catalog is the result.
	ddl     bool
	version uint64
	catalog *catalog.Catalog
}

func (tx *transaction) status() byte {
	switch {
	case tx.failed:
		return 'E'
	case tx.explicit:
		return 'T'
	}
	return 'I'
}

func (tx *transaction) inBlock() bool { return tx.explicit || tx.block }

// part returns the transaction's part on a shard, or nil.
func (tx *transaction) part(shard int) *part {
	for _, p := range tx.parts {
		if p.shard == shard {
			return p
		}
	}
	return nil
}

// use notes where a statement goes.
func (tx *transaction) use(at *place) {
	tx.stake.add(at)
	tx.started, tx.last = true, at.only()
	tx.keyed, tx.tied = tx.keyed || at.scope == wire.OneKey, tx.tied || at.ties
	tx.dynamic.ran = tx.dynamic.ran || at.flags&wire.Unkeyed != 0
	if !at.takesSnapshot() {
		return
	}
	if len(at.shards) > 1 {
		tx.shards = append(tx.shards[:0], at.shards...) // only whether there are several matters
	} else if !slices.Contains(tx.shards, tx.last) {
		tx.shards = append(tx.shards, tx.last)
	}
}

// leave ends a part that has left no trace.
func (tx *transaction) leave(shard int) {
	if p := tx.part(shard); p != nil {
		p.close()
	}
	tx.parts = slices.DeleteFunc(tx.parts, func(p *part) bool { return p.shard == shard })
	tx.shards = slices.DeleteFunc(tx.shards, func(used int) bool { return used == shard })
	if tx.started = len(tx.parts) > 0; tx.started {
		tx.last = tx.parts[0].shard
	}
}

// abandon ends every part, and waits for nothing.
func (tx *transaction) abandon() {
	for _, p := range tx.parts {
		p.close()
	}
	clear(tx.parts)
	tx.parts = tx.parts[:0]
}

// join returns the transaction's part on a shard, which it adds if need be. Whole
// says that the statements at hand only read, and are all that it will do there.
func (s *session) join(at *place, whole bool) *part {
	if p := s.tx.part(at.shard); p != nil {
		return p
	}
	p := s.newPart(at.shard, s.settings.committed)
	p.open.Begin, p.open.Scope, p.open.Key = s.tx.begin(), at.scope, at.key
	p.owed = slices.Clone(s.tx.setup)
	if s.settings.current.Replica {
		modes := s.modes()
		lone := whole && !s.tx.explicit
		// A merge reads in pages, so a replica can fail it as it fails a block.
		shunned := (!lone || at.scope == wire.ManyShards) && s.fleet.Shunned(at.shard)
		p.replica = modes.Isolation != serializable && (lone || modes.ReadOnly == "on") && !shunned
	}
	s.tx.parts = append(s.tx.parts, p)
	return p
}

func (s *session) newPart(shard int, settings *setting.Values) *part {
	return &part{shard: shard, open: wire.Open{
		Role: s.client.Role.Name, Settings: s.settings.withCustoms(settings), IdleLockTimeout: s.settings.current.IdleLockTimeout,
	}}
}

func (tx *transaction) begin() string {
	if tx.opening == (plan.Modes{}) && !tx.explicit {
		return ""
	}
	return "BEGIN" + spellModes(tx.opening)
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
func (s *session) modes() plan.Modes {
	given := s.settings.committed
	return overlay(plan.Modes{
		Isolation:  given.Get(setting.DefaultIsolation, "read committed"),
		ReadOnly:   given.Get(setting.DefaultReadOnly, "off"),
		Deferrable: given.Get(setting.DefaultDeferrable, "off"),
	}, s.tx.modes)
}

// fail puts the transaction into the state that follows an error, and returns
// the error that the client should get.
func (s *session) fail(e *pgconn.PgError) *pgconn.PgError {
	tx := &s.tx
	tx.dynamic.ran = false
	over := tx.ending || !tx.explicit
	lost := slices.ContainsFunc(tx.parts, func(p *part) bool { return p.stream == nil })
	switch {
	case e.Code == codeUnknownOutcome || e.Code == codeRetry && lost:
		tx.abandon()
	case over || lost || len(tx.savepoints) == 0:
		// PostgreSQL frees the locks now, not at the client's ROLLBACK.
		if err := s.rollBackParts(); err != nil {
			e = asPgError(err)
		}
	}
	if over {
		s.endTransaction(false)
	} else {
		tx.failed, tx.void = true, tx.void || lost
		s.restore(s.lastSavepoint())
	}
	return e
}

// endTransaction starts the next transaction, once this one's parts are over.
func (s *session) endTransaction(committed bool) {
	s.releaseMerges()
	s.tx.abandon()
	s.tx = transaction{parts: s.tx.parts, shards: s.tx.shards[:0]}
	s.settings.end(committed)
	s.token.end(committed)
	s.endPortals(committed)
}
