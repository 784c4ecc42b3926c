package execute

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/emulate/usertype"
	"zoneproof/internal/router/execute/gather"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/timeword"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

// statement is a prepared statement. No backend belongs to it: a node prepares
// the text again wherever it runs.
type statement struct {
	sql string
	// simple is set for a statement of a simple query, which is planned with its literals lifted out.
	simple *plan.Statement
	// types are those that the client gave, or that an earlier description fixed.
	types []uint32
	// scope is what plan and description hold for.
	scope plan.Scope
	plan  *plan.Plan
	// description is nil until it is needed.
	description *description
	// fixed says that the client may rely on the description.
	fixed bool
	// filled marks one that the router wrote in the place of the client's.
	filled bool
	// drawn is set if that has values which were drawn before its table was locked.
	drawn *wire.Drawn
	// asOwner and under are as in an [executor.Query].
	asOwner string
	under   *owners.Map
	// guarded marks one whose casts of text it has guarded. Doing so again and again would end the router.
	guarded bool
	// timeStrings are its literals that would read the clock if they had a time type.
	timeStrings []lexer.Span
	// bytes is what it held when it was prepared.
	bytes int
}

func (st *statement) size() int { return st.bytes }

// inQuery moves an error's position from the statement to the simple query that holds it, if one does.
func (st *statement) inQuery(err error) error {
	if err == nil || st == nil || st.simple == nil {
		return err
	}
	return pgmsg.Shifted(err, st.simple.Offset)
}

// weigh counts a plan or a description only if it may be too large for the shared caches.
func (st *statement) weigh() {
	const overhead = 128
	st.bytes = overhead + len(st.sql) + 4*len(st.types)
	own := st.plan.Size()
	if d := st.description; d != nil {
		own += len(d.row) + 4*len(d.params)
	}
	if own > maxDescriptionBytes {
		st.bytes += own
	}
}

// refresh plans a statement again if its names may have changed their meaning.
func (s *preparer) refresh(st *statement) error {
	scope := s.Scope()
	if scope == st.scope {
		return s.Admit(st.plan, nil)
	}
	if st.simple != nil {
		p, err := st.allowed(s.Planner.Plan(scope, st.simple))
		st.scope, st.plan, st.description = scope, p, nil
		return s.Admit(p, err)
	}
	p, err := st.allowed(s.Planner.Prepare(scope, st.sql))
	if err = s.Admit(p, err); err != nil {
		return err
	}
	next := statement{sql: st.sql, types: st.types, scope: scope, plan: p, fixed: st.fixed, filled: st.filled, drawn: st.drawn, asOwner: st.asOwner, under: st.under, bytes: st.bytes}
	if s.timeWords.Get(st.sql, timeword.MayBeInSQL) {
		next.timeStrings = timeword.Strings(st.sql)
	}
	if old := st.description; old != nil && st.fixed {
		if err := s.describeWith(&next, old.params); err != nil {
			return err
		}
		if p.Kind != plan.Fetch && p.Kind != plan.Execute && !sameShape(old.row, next.description.row) {
			changed := pgmsg.Unsupported("cached plan must not change result type", "Prepare the statement again.")
			changed.Routine = "RevalidateCachedQuery" // drivers look for it, and then do so
			return changed
		}
	}
	*st = next
	return nil
}

// allowed passes on the planner's result, unless only the router's own statements may have that plan.
func (st *statement) allowed(p *plan.Plan, err error) (*plan.Plan, error) {
	if err == nil && p.Has(effect.CallsInternal) && !st.filled {
		return nil, plan.ErrCallsInternal
	}
	return p, err
}

// describeWith keeps the types that the client was told for parameters, as PostgreSQL does when the schema changes.
// It names a user's type only if another would be inferred, since a named one is looked up on shard 0.
func (s *preparer) describeWith(st *statement, told []uint32) error {
	types := make([]uint32, len(told))
	copy(types, st.types)
	for i, oid := range told {
		if oid < usertype.FirstUserOID {
			types[i] = oid
		}
	}
	st.types = types
	if !slices.Equal(types, told) {
		if inferred, err := s.inferTypes(st); err != nil || slices.Equal(inferred, told) {
			return err
		}
	}
	st.types, st.description = slices.Clone(told), nil
	return s.describeStatement(st)
}

// inferTypes describes a statement. It returns none, and leaves the transaction well, if PostgreSQL can't tell its parameters' types.
func (s *preparer) inferTypes(st *statement) ([]uint32, error) {
	if !s.Tx.Untouched() && runsOnShards(st.plan) && (s.Tx.DDL() || !s.descriptions.Contains(st.key())) {
		step := wire.Step{Op: wire.Describe, SQL: gather.Describable(st.plan, st.sql), ParamTypes: st.types}
		if rejection, err := s.Co.Rehearse(st.scope.Catalog, step); rejection != nil || err != nil {
			return nil, err
		}
	}
	if err := s.describeStatement(st); err != nil {
		rejection, _ := errors.AsType[*pgconn.PgError](err)
		return nil, terse.Choose(rejection != nil && strings.HasPrefix(rejection.Code, "42") && s.Tx.Untouched(), nil, err)
	}
	return st.description.params, nil
}

func sameShape(a, b pgmsg.Message) bool {
	shape := func(row pgmsg.Message) (shape []byte) {
		for name, c := range pgmsg.Columns(row) {
			shape = slices.Concat(shape, name, []byte{0}, c.Shape())
		}
		return shape
	}
	return bytes.Equal(shape(a), shape(b))
}

func (s *preparer) refreshAndDescribe(st *statement) error {
	if err := s.refresh(st); err != nil {
		return err
	}
	return s.describeStatement(st)
}
