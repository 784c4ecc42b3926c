package execute

import (
	"slices"

	"zoneproof/internal/router/execute/copying"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
)

// readParams checks a Bind's values. The result lasts until the next call.
func (s *preparer) readParams(st *statement, values []byte) (plan.Params, error) {
	f, p := pgmsg.Fields{Rest: values}, &s.params
	p.Formats, p.Values, p.OIDs = f.Formats(p.Formats[:0]), f.Values(p.Values[:0]), nil
	s.resultFormats = f.Formats(s.resultFormats[:0])
	if err := f.End(); err != nil {
		return *p, err
	}
	if len(p.Formats) > 1 && len(p.Formats) != len(p.Values) {
		return *p, pgmsg.NewError(pgmsg.CodeProtocol, "bind message has %d parameter formats but %d parameters", len(p.Formats), len(p.Values))
	}
	if st.description != nil {
		if p.OIDs = st.description.params; len(p.Values) != len(p.OIDs) {
			return *p, pgmsg.NewError(pgmsg.CodeProtocol, "bind message supplies %d parameters, but the prepared statement requires %d", len(p.Values), len(p.OIDs))
		}
	}
	return *p, nil
}

// checkParams reads a portal's values into s.params, with their types if the router needs those.
func (s *placer) checkParams(p *portal) error {
	if p.simple() {
		return nil
	}
	if p.plan.Has(effect.KeyParams) || !runsOnShards(p.plan) {
		if err := s.describeStatement(p.statement); err != nil {
			return err
		}
	}
	_, err := s.readParams(p.statement, p.values)
	return err
}

// findEmbedding notes which of a placed portal's columns hold OIDs that must become those of shard 0.
func (s *placer) findEmbedding(p *portal) error {
	st, at := p.statement, &p.place
	switch c := p.plan.Copy(); {
	case at.Shard == 0 && at.Shards == nil:
		return nil
	case c != nil && c.Rows != nil && (p.plan.HasAny(effect.UserTypes, effect.GivesObjects)):
		return s.findCopysEmbedding(p, c.Rows)
	case c != nil || p.simple() || !st.mayEmbedOIDs(s.resultFormats):
		return nil
	}
	if err := s.describeStatement(st); err != nil {
		return err
	}
	at.Embedding = st.description.embeddingColumns(s.resultFormats)
	return s.checkBinaryObjects(p, st, s.resultFormats)
}

// describeBindable describes a statement that the router will bind, though the client may have sent it as a simple query.
func (s *preparer) describeBindable(st *statement) error {
	err := s.describeStatement(st)
	if err == nil && st.simple != nil && len(st.description.params) > len(st.types) {
		return pgmsg.NewError("42P02", "there is no parameter $1")
	}
	return err
}

// bound describes a statement, and reads some values for it.
func (s *preparer) bound(st *statement, values []byte) (executor.Bound, error) {
	if err := s.describeBindable(st); err != nil {
		return executor.Bound{}, err
	}
	params, err := s.readParams(st, values)
	params.Values, params.Formats = slices.Clone(params.Values), slices.Clone(params.Formats)
	return executor.Bound{
		SQL: st.sql, Scope: st.scope, Plan: st.plan, Key: st.key(), Params: params, Row: st.description.row, Formats: slices.Clone(s.resultFormats),
	}, err
}

// findCopysEmbedding describes a query that has the columns of a binary COPY, whose data names no types.
func (s *placer) findCopysEmbedding(p *portal, rows *plan.CopyRows) error {
	st, reword := &statement{scope: p.statement.scope, plan: p.plan}, merge.Unplaced
	if q := rows.Query; q != nil {
		st.sql, reword = q.SQL, func(err error) error { return p.statement.inQuery(pgmsg.Shifted(err, q.Offset)) }
	} else {
		names, _, err := copying.Columns(s.Env, rows.Table, rows.Columns)
		if err != nil {
			return reword(err)
		}
		st.sql = rows.Select(names)
	}
	if err := s.describeStatement(st); err != nil {
		return reword(err)
	}
	p.place.Embedding = st.description.embeddingColumns(executor.BinaryRows)
	return s.checkBinaryObjects(p, st, executor.BinaryRows)
}

// paramsOf returns the values that were last read, which must be that portal's.
func (s *placer) paramsOf(p *portal) plan.Params {
	if p.simple() {
		return plan.Params{}
	}
	return s.params
}
