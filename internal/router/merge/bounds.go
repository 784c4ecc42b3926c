package merge

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
)

// bounds are a query's LIMIT and OFFSET.
type bounds struct {
	count, offset *pg.Node
	ties          bool
	// sql evaluates both, for when one is more than an integer or its parameter.
	sql string
}

// window is the value of bounds in one execution.
type window struct {
	count, offset int64
	ties          bool
}

const unlimited = math.MaxInt64

var everything = window{count: unlimited}

func (c *compiler) boundsOf(stmt *pg.SelectStmt) (_ *bounds, err error) {
	b := &bounds{count: stmt.GetLimitCount(), offset: stmt.GetLimitOffset(), ties: stmt.GetLimitOption() == pg.LimitOption_LIMIT_OPTION_WITH_TIES}
	if b.count == nil && b.offset == nil {
		return nil, nil
	}
	values := []*pg.Node{b.count, b.offset}
	for i, value := range values {
		if value == nil {
			value = null()
		}
		values[i] = cast(value, "int8")
	}
	query := newSelect(values)
	route, err := c.routeOf(query)
	if err != nil {
		return nil, err
	}
	if route == nil || has[*pg.RangeVar](query) {
		return nil, cannotMerge("a LIMIT or OFFSET that reads a table")
	}
	b.sql, err = c.deparse(selectNode(query))
	return b, err
}

// clause takes its values from the two parameters after the given number.
func (b *bounds) clause(params int) string {
	switch {
	case b == nil:
		return ""
	case b.ties:
		return fmt.Sprintf(" OFFSET $%d FETCH FIRST $%d ROWS WITH TIES", params+2, params+1)
	}
	return fmt.Sprintf(" LIMIT $%d OFFSET $%d", params+1, params+2)
}

func (w window) params() [][]byte {
	params := [][]byte{nil, binary.BigEndian.AppendUint64(nil, uint64(w.offset))}
	if w.count != unlimited || w.ties {
		params[0] = binary.BigEndian.AppendUint64(nil, uint64(w.count))
	}
	return params
}

// fromStart is the window that holds this one and all before it.
func (w window) fromStart() window {
	return window{count: w.count + min(w.offset, unlimited-w.count), ties: w.ties}
}

func (r *run) window(b *bounds) (window, error) {
	if b == nil {
		return everything, nil
	}
	count, plainCount := r.plainInteger(b.count)
	offset, plainOffset := r.plainInteger(b.offset)
	if !plainCount || !plainOffset {
		pages, err := r.Shards.Run(nil, Statement{SQL: b.sql}, 0)
		if err != nil {
			return window{}, err
		}
		values := valuesIn(pages[0].Rows[0])
		count, _ = decodeInteger(pgtype.Int8OID, pgtype.TextFormatCode, values[0])
		offset, _ = decodeInteger(pgtype.Int8OID, pgtype.TextFormatCode, values[1])
	}
	switch {
	case offset.Int64 < 0:
		return window{}, &pgconn.PgError{Code: "2201X", Message: "OFFSET must not be negative"}
	case count.Int64 < 0:
		return window{}, &pgconn.PgError{Code: "2201W", Message: "LIMIT must not be negative"}
	case !count.Valid:
		count.Int64 = unlimited
	}
	return window{count: count.Int64, offset: offset.Int64, ties: b.ties}, nil
}

var integerTypes = map[string]uint32{"int2": pgtype.Int2OID, "int4": pgtype.Int4OID, "int8": pgtype.Int8OID}

// plainInteger reads what needs no round trip: a literal, or a parameter that no cast changes.
func (r *run) plainInteger(node *pg.Node) (n pgtype.Int8, ok bool) {
	if literal := node.GetAConst().GetIval(); node == nil || literal != nil {
		return pgtype.Int8{Int64: int64(literal.GetIval()), Valid: literal != nil}, true
	}
	allowed := []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID}
	if cast := node.GetTypeCast(); cast != nil {
		schema, name := lastTwo(cast.GetTypeName().GetNames())
		if node, allowed = cast.GetArg(), []uint32{integerTypes[name]}; schema != systemSchema {
			return n, false
		}
	}
	i := int(node.GetParamRef().GetNumber()) - 1
	if i < 0 || !slices.Contains(allowed, r.Params.OIDs[i]) {
		return n, false
	}
	return decodeInteger(r.Params.OIDs[i], FormatAt(r.Params.Formats, i), r.Params.Values[i])
}

func decodeInteger(oid uint32, format int16, value []byte) (n pgtype.Int8, ok bool) {
	codec := map[uint32]pgtype.Codec{pgtype.Int2OID: pgtype.Int2Codec{}, pgtype.Int4OID: pgtype.Int4Codec{}, pgtype.Int8OID: pgtype.Int8Codec{}}[oid]
	scan := codec.PlanScan(nil, oid, format, &n)
	ok = scan != nil && scan.Scan(value, &n) == nil
	return n, ok
}

// FormatAt reads a Bind's list of formats, which has none, one for all, or one for each.
func FormatAt(formats []int16, i int) int16 {
	if len(formats) == 0 {
		return pgtype.TextFormatCode
	}
	return formats[min(i, len(formats)-1)]
}

// limited gives the rows of a stream that are within a window.
func limited(next stream, w window) stream {
	over := w.count == 0
	return func() ([]row, error) {
		for !over {
			rows, err := next()
			if len(rows) == 0 {
				return nil, err
			}
			skipped := min(w.offset, int64(len(rows)))
			rows, w.offset = rows[skipped:], w.offset-skipped
			end := int(min(w.count, int64(len(rows))))
			w.count -= int64(end)
			for w.ties && end < len(rows) && rows[end].peer {
				end++
			}
			if over = end < len(rows) || w.count == 0 && !w.ties; end > 0 {
				return rows[:end], nil
			}
		}
		return nil, nil
	}
}
