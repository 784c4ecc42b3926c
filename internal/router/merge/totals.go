package merge

import (
	"bytes"
	"encoding/binary"
	"math/big"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
)

// onlyCalls reports whether a query's one row has nothing but calls of some aggregates.
func (s *splitter) onlyCalls(last *shape, names ...string) bool {
	if s.keys > 0 || s.raw || s.groupingSets || s.body.GetHavingClause() != nil || len(last.keys) > 0 || last.bounds != nil {
		return false
	}
	return !slices.ContainsFunc(valuesOf(s.body.GetTargetList()), func(output *pg.Node) bool {
		call := output.GetFuncCall()
		_, name := lastTwo(call.GetFuncname())
		return !s.isAggregate(call) || s.usersOwn(call) != nil || !slices.Contains(names, name)
	})
}

// onlyTotals reports whether a query has only counts and sums of exact numbers, each of the part in its own place.
func (s *splitter) onlyTotals(parts *input, last *shape) bool {
	return parts.step.oneRow && len(s.body.GetTargetList()) == len(parts.columns) && s.onlyCalls(last, "count", "sum") &&
		!slices.ContainsFunc(parts.columns, func(c column) bool { return c.oid != pgtype.Int8OID && c.oid != pgtype.NumericOID })
}

// countsOneValue reports whether a query has only counts, and DISTINCT of one value.
// Its counts over parts that share no such value add up.
func (s *splitter) countsOneValue(last *shape) bool {
	return len(slices.Compact(slices.Clone(s.finer))) == 1 && s.onlyCalls(last, "count")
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
	return addRows(m.takeAll(), len(parts.columns), formats, func(i int) bool { return parts.columns[i].oid == pgtype.Int8OID }), nil
}

// counts runs a step in parts, and adds up their rows.
func (r *run) counts(st *step, formats []int16) (stream, error) {
	next, err := r.inParts(st, Statement{SQL: st.sql})
	all := []row{{values: bytes.Repeat(pgsql.AppendValue(nil, []byte("0")), st.width)}}
	for err == nil {
		var rows []row
		if rows, err = next(); len(rows) == 0 {
			break
		}
		all = append(all, rows...)
	}
	return addRows(all, st.width, formats, func(int) bool { return true }), err
}

// addRows returns nil if a column can't be added up.
func addRows(rows []row, width int, formats []int16, isInteger func(column int) bool) stream {
	var total []byte
	for i := range width {
		sum, ok := addUp(rows, isInteger(i), FormatAt(formats, i))
		if !ok {
			return nil
		}
		total = pgsql.AppendValue(total, sum)
	}
	return streamOf([]row{{values: total}})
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
