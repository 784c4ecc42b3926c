package session

import (
	"crypto/rand"
	"errors"
	"slices"
	"strconv"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// A string such as 'now' reads its shard's clock if it has a time type, and only PostgreSQL
// knows its type. So a shard is shown the string misspelled: a time type rejects that.

const (
	codeBadTime = "22007"
	// maxTimeTrials bounds the literals that some other type, such as an enum, may reject.
	maxTimeTrials = 256
)

type factCache = lru.Cache[descriptionKey, string]

var textTypes = []uint32{pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.JSONOID, pgtype.JSONBOID, pgtype.TextArrayOID}

// checkValues refuses a placed statement for what its literals or parameters say.
func (s *session) checkValues(st *statement, at *place, params plan.Params) error {
	if err := s.checkOwnViews(st.sql, at); err != nil {
		return err
	}
	if st.plan.Dynamic {
		s.tx.dynamic.mention(st.sql, params.Values)
	}
	timed, err := s.readsTimeWord(st, params)
	if timed && !s.tx.clock.take(at) {
		return plan.ErrTimeWord
	}
	at.ties, at.timed = at.ties || timed, timed
	return err
}

// checkSimple is checkValues for a simple query. One that ends its transaction on the clock's shard needs no trial.
func (s *session) checkSimple(scope plan.Scope, p *plan.Plan, at *place, sql string) error {
	st := statement{sql: sql, scope: scope, plan: p}
	if !s.lastStatement() || !s.tx.clock.isShards(at) {
		st.timeStrings = plan.TimeStrings(sql)
	}
	if !p.Dynamic && st.timeStrings == nil {
		return s.checkOwnViews(sql, at)
	}
	return s.checkValues(new(st), at, plan.Params{})
}

func (s *session) readsTimeWord(st *statement, params plan.Params) (bool, error) {
	if kind := st.plan.Kind; kind != plan.Query && kind != plan.Call && kind != plan.Declare {
		return false, nil
	}
	if st.plan.CastsTimeWord(st.sql, st.timeStrings, params) {
		return true, nil
	}
	for i, value := range params.Values {
		if merge.FormatAt(params.Formats, i) == pgtype.TextFormatCode && plan.MayReadClock(value) {
			if timed, err := s.isTimeParam(st, i, string(value)); timed || err != nil {
				return timed, err
			}
		}
	}
	if st.timeStrings == nil {
		return false, nil
	}
	answer, err := s.fact(st.key(), func() (string, error) {
		timed, err := s.hasTimeLiteral(st)
		return strconv.FormatBool(timed), err
	})
	return answer == "true", err
}

func (s *session) isTimeParam(st *statement, index int, value string) (bool, error) {
	if err := s.describeStatement(st); err != nil || index >= len(st.description.params) {
		return false, err
	}
	oid := st.description.params[index]
	if slices.Contains(textTypes, oid) || !plan.UsesParam(st.sql, "$"+strconv.Itoa(index+1)) {
		return false, nil
	}
	values := bindValues([][]byte{[]byte(plan.Misspell(value))}, nil)
	rejection, err := s.try(st, wire.Step{Op: wire.Bind, SQL: "SELECT $1", Portal: "zoneproof trial", ParamTypes: []uint32{oid}, Values: values})
	return rejection != nil && rejection.Code == codeBadTime, err
}

func (s *session) hasTimeLiteral(st *statement) (bool, error) {
	spans := slices.Clone(st.timeStrings)
	for range maxTimeTrials {
		sql := []byte(st.sql)
		for _, span := range spans {
			copy(sql[span.Start:], plan.Misspell(st.sql[span.Start:span.End]))
		}
		rejection, err := s.try(st, wire.Step{Op: wire.Describe, SQL: plan.Describable(string(sql)), ParamTypes: st.types})
		if rejection == nil {
			return false, err
		}
		i := slices.IndexFunc(spans, func(span plan.Span) bool { return span.Has(st.sql, rejection.Position) })
		if i < 0 || rejection.Code == codeBadTime { // if it is none of those, the statement itself is wrong
			return i >= 0, nil
		}
		spans = slices.Delete(spans, i, i+1)
	}
	return true, nil
}

// try runs a step that leaves no trace in the transaction, and returns PostgreSQL's rejection of its text or values.
func (s *session) try(st *statement, step wire.Step) (*pgconn.PgError, error) {
	if err := s.flush(wire.Stay); err != nil {
		return nil, err
	}
	p, err := s.informant(st.plan)
	if err != nil {
		return nil, err
	}
	if step.ParamTypes, err = s.typesFor(p.shard, step.ParamTypes); err != nil {
		return nil, err
	}
	open := p.stream != nil
	if open {
		if _, err := s.query(p, "SAVEPOINT zoneproof_trial"); err != nil {
			return nil, err
		}
	}
	_, err = s.ask(p, st.scope.Catalog.Version, step)
	rejection, ok := errors.AsType[*pgconn.PgError](err)
	if ok && slices.Contains([]string{"22", "23", "3F", "42"}, rejection.Code[:2]) {
		err = nil
	} else if rejection = nil; err != nil && !isStale(err) {
		return nil, err
	}
	if open && p.stream != nil {
		undo := []wire.Step{quietStep("ROLLBACK TO zoneproof_trial"), quietStep("RELEASE zoneproof_trial")}
		if err := s.newExchange(p, undo, wire.Stay, new(answers)).run(); err != nil {
			return nil, err
		}
	}
	return rejection, err
}

// fact caches what a shard has said of a text or a type, for one version of the catalog.
func (s *session) fact(key descriptionKey, ask func() (string, error)) (string, error) {
	if known, ok := s.facts.Get(key); ok && !s.tx.ddl {
		return known, nil
	}
	answer, err := ask()
	if err == nil && !s.tx.ddl && len(key.sql)+len(key.searchPath)+len(key.types) <= maxDescriptionBytes {
		s.facts.Add(key, answer)
	}
	return answer, err
}

// unshared gives a text that no backend has prepared. One that had would keep the time at which it read the literal.
func unshared(sql string) string { return sql + "\n-- " + rand.Text() }
