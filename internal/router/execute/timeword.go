package execute

import (
	"crypto/rand"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/router/execute/inspect"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/timeword"
)

var textTypes = []uint32{pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.JSONOID, pgtype.JSONBOID, pgtype.TextArrayOID}

// checkValues refuses a placed statement for what its literals, its parameters or their types say. No plan can tell that.
func (s *placer) checkValues(p *portal) error {
	st, at, params := p.statement, &p.place, s.params
	if p.simple() {
		params = plan.Params{}
		if !s.LastStatement() || !s.Tx.Clock.IsShards(at.Site()) { // or else nothing could see a second clock
			st.timeStrings = timeword.Strings(st.sql)
		}
	}
	timed, err := s.readsTimeWord(st, params)
	if timed && !s.Tx.Clock.Take(at.Site()) {
		return plan.ErrTimeWord
	}
	if err != nil {
		return err
	}
	at.Ties, at.Timed = at.Ties || timed, timed
	if len(st.types) == 0 {
		return nil
	}
	return inspect.CheckParamTypes(s.Env, st.planned(nil), at)
}

func (s *placer) readsTimeWord(st *statement, params plan.Params) (bool, error) {
	if kind := st.plan.Kind; kind != plan.Query && kind != plan.Call && kind != plan.Declare {
		return false, nil
	}
	if st.plan.CastsTimeWord(st.sql, st.timeStrings, params) {
		return true, nil
	}
	if words := st.plan.JSONWords(params); len(words) > 0 {
		if timed, err := inspect.HasTime(s.Env, st.scope.Catalog, words); timed || err != nil {
			return timed, err
		}
	}
	for i, value := range params.Values {
		if merge.FormatAt(params.Formats, i) == pgtype.TextFormatCode && timeword.MayBeTime(value) {
			if timed, err := s.isTimeParam(st, i, string(value)); timed || err != nil {
				return timed, err
			}
		}
	}
	if st.timeStrings == nil {
		return false, nil
	}
	answer, err := s.Fact(st.key(), func() (string, error) {
		timed, err := inspect.HasTimeLiteral(s.Env, st.planned(nil), st.timeStrings)
		return strconv.FormatBool(timed), err
	})
	return answer == "true", err
}

func (s *placer) isTimeParam(st *statement, index int, value string) (bool, error) {
	if err := s.describeStatement(st); err != nil || index >= len(st.description.params) {
		return false, err
	}
	oid := st.description.params[index]
	if slices.Contains(textTypes, oid) || !plan.UsesParam(st.sql, "$"+strconv.Itoa(index+1)) {
		return false, nil
	}
	return inspect.IsTimeValue(s.Env, st.scope.Catalog, oid, value)
}

// unshared gives a text that no backend has prepared. One that had would keep the time at which it read the literal.
func unshared(sql string) string { return sql + "\n-- " + rand.Text() }
