package merge

import (
	"encoding/binary"
	"math/big"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
)

// onlyTotals reports whether a query's one row has nothing but counts and sums of
// exact numbers, each of the part in its own place.
func (s *splitter) onlyTotals(parts *input, last *shape) bool {
	outputs := valuesOf(s.body.GetTargetList())
	if !parts.step.oneRow || s.groupingSets || s.body.GetHavingClause() != nil || len(last.keys) > 0 || last.bounds != nil || len(outputs) != len(parts.columns) {
		return false
	}
	return !slices.ContainsFunc(parts.columns, func(c column) bool { return c.oid != pgtype.Int8OID && c.oid != pgtype.NumericOID }) &&
		!slices.ContainsFunc(outputs, func(output *pg.Node) bool {
			call := output.GetFuncCall()
			_, name := lastTwo(call.GetFuncname())
			return !s.isAggregate(call) || name != "count" && name != "sum"
		})
}

// totals spares such a step its round trip. It returns no stream if PostgreSQL must add the numbers.
func (r *run) totals(st *step, formats []int16) (stream, error) {
	parts := st.inputs[0]
	for i, col := range parts.columns {
		if col.oid == pgtype.NumericOID && FormatAt(formats, i) == pgtype.BinaryFormatCode {
			return nil, nil
		}
	}
	m, err := r.scan(parts.step, Statement{SQL: parts.step.sql}, everything)
	if err != nil {
		return nil, err
	}
	rows := m.takeAll()
	var total []byte
	for i, col := range parts.columns {
		sum, ok := addUp(rows, col.oid == pgtype.Int8OID, FormatAt(formats, i))
		if !ok {
			return nil, nil
		}
		total = appendValue(total, sum)
	}
	return streamOf([]row{{values: total}}), nil
}

// addUp takes the first value off each row. It fails for NaN, infinity and overflow.
func addUp(rows []row, integer bool, format int16) (_ []byte, ok bool) {
	var sum, term big.Rat
	scale := -1
	for i := range rows {
		var value []byte
		if value, rows[i].values = cut(rows[i].values); value == nil {
			continue
		}
		if _, ok := term.SetString(string(value)); !ok {
			return nil, false
		}
		sum.Add(&sum, &term)
		_, fraction, _ := strings.Cut(string(value), ".")
		scale = max(scale, len(fraction))
	}
	switch {
	case scale < 0:
		return nil, true
	case format == pgtype.BinaryFormatCode:
		return binary.BigEndian.AppendUint64(nil, uint64(sum.Num().Int64())), sum.Num().IsInt64()
	}
	return []byte(sum.FloatString(scale)), !integer || sum.Num().IsInt64()
}
