package merge

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
)

const maxParams = 1<<16 - 1

// input is a step whose rows another takes as parameters: their count, and then
// an array for each column.
type input struct {
	// compile is called only once a text that is kept needs the input.
	compile func() (*step, []column, error)
	// early marks one with a subquery or table that is read whole, whether or not the query comes to need it.
	early   bool
	step    *step
	columns []column
	// lookup is set, and nothing else, if it stands for some rows of another input.
	lookup *lookup
}

// column is what PostgreSQL must know to take values back.
type column struct {
	name string
	// oid is that of its type on some shard. PostgreSQL checks only its own types'.
	oid      uint32
	typeName string
	// domain, unless it is empty, has that type as its base. Unnamed says that there is one that is needed, but can't be named.
	domain  string
	unnamed bool
	// collation is empty if the type has none, and bytewise says that it sorts as bytes do.
	collation string
	bytewise  bool
	// asText marks a type that no binary array can hold, such as another array.
	asText bool
	// inexact marks one of those whose output may stand for another value.
	inexact bool
}

// text is SQL whose parameters, after the client's, are those of its inputs.
type text struct {
	sql    string
	inputs []*input
}

func (t text) paramCount() (count int) {
	for _, in := range t.inputs {
		count += 1 + len(in.columns)
	}
	return count
}

// In a tree, an input is a call of a function whose name no client can know.
// The planner assumes nothing of its rows.
var (
	inputPrefix = "input_" + strings.ToLower(rand.Text()) + "_"
	inputCall   = regexp.MustCompile(inputPrefix + `([0-9]+)\(\)`)
)

// newInput returns an item of FROM that stands for an input.
func (c *compiler) newInput(in *input) *pg.Node {
	c.inputs = append(c.inputs, in)
	call := pg.MakeFuncCallNode(dotted(inputPrefix+strconv.Itoa(len(c.inputs)-1)), nil, 0)
	return pg.MakeSimpleRangeFunctionNode([]*pg.Node{pg.MakeListNode([]*pg.Node{call, {}})})
}

// render writes a query out, and compiles the inputs that it has.
func (c *compiler) render(stmt *pg.SelectStmt) (t text, err error) {
	sql, err := c.deparse(selectNode(stmt))
	if err != nil {
		return t, err
	}
	t.sql = inputCall.ReplaceAllStringFunc(sql, func(call string) string {
		number, _ := strconv.Atoi(inputCall.FindStringSubmatch(call)[1]) // it is all digits
		in, narrowed := c.inputs[number], c.inputs[number].lookup
		if narrowed != nil {
			in = narrowed.member.input
		}
		if in.step == nil && err == nil {
			in.step, in.columns, err = in.compile()
			in.compile = nil
		}
		if err == nil {
			err = checkDomains(in.columns)
		}
		names := make([]string, len(in.columns))
		for i, col := range in.columns {
			names[i] = col.typed(columnName(i)) + " AS " + pgsql.Identifier(col.name)
		}
		rows := rowsOf(in.columns, len(c.Params.Values)+t.paramCount())
		if narrowed != nil && err == nil && !c.LossyText {
			rows, err = c.bucketOf(narrowed, rows)
		}
		t.inputs = append(t.inputs, in)
		return "(SELECT " + strings.Join(names, ", ") + " FROM " + rows + ") AS zoneproof_input"
	})
	if err == nil && len(c.Params.Values)+t.paramCount()+2 > maxParams {
		err = cannotMerge("a query with so many parameters")
	}
	return t, err
}

// rowsOf is an item of FROM with the rows in the parameters after the given
// number, and with their positions as n.
func rowsOf(columns []column, params int) string {
	arrays := []string{fmt.Sprintf("pg_catalog.generate_series(1, $%d::pg_catalog.int4) AS n", params+1)}
	for i, col := range columns {
		arrays = append(arrays, col.unnest("$"+strconv.Itoa(params+2+i))+" AS "+columnName(i))
	}
	return "(SELECT " + strings.Join(arrays, ", ") + ") AS zoneproof_arrays"
}

// unnest returns the column's values, given SQL for their array.
func (col column) unnest(array string) string {
	value := fmt.Sprintf("pg_catalog.unnest(%s::%s[])", array, col.typeName)
	if col.oid == pgtype.XMLOID { // a cast would follow xmloption. This too keeps the text as it is
		value = fmt.Sprintf("pg_catalog.unnest(ARRAY(SELECT XMLPARSE(CONTENT zoneproof_text) FROM pg_catalog.unnest(%s::pg_catalog.text[]) AS zoneproof_text))", array)
	} else if col.asText {
		value = fmt.Sprintf("pg_catalog.unnest(%s::pg_catalog.text[])::%s", array, col.typeName)
	}
	if col.collation != "" {
		value += " COLLATE " + col.collation
	}
	return value
}

// probeSQL describes the columns of a query without planning it, since only shard 0 could open a materialized view. COALESCE gives a domain's base type.
const (
	probeSQL = `SELECT t.oid, pg_catalog.format_type(t.oid, -1),
	CASE WHEN t.typcollation OPERATOR(pg_catalog.<>) 0 THEN v.collation_name END,
	t.typarray OPERATOR(pg_catalog.=) 0 OR t.typreceive::pg_catalog.oid OPERATOR(pg_catalog.=) 0,
	t.typtype OPERATOR(pg_catalog.=) 'p' OR t.oid OPERATOR(pg_catalog.<) 16384 AND t.typname OPERATOR(pg_catalog.~) '^_?reg',
	(SELECT pg_catalog.bool_and(datlocprovider OPERATOR(pg_catalog.=) 'b') FROM pg_catalog.pg_database), ` + inexactSQL + `,
	CASE WHEN v.own OPERATOR(pg_catalog.<>) v.type THEN ` + domainSQL + ` END
FROM (SELECT) AS one LEFT JOIN (SELECT * FROM (SELECT * FROM (%[2]s) AS q (%[3]s) LIMIT 0) AS q WHERE false LIMIT 0) AS q ON true,
	LATERAL (VALUES %[4]s) AS v (n, type, own, collation_name), pg_catalog.pg_type AS t
WHERE t.oid OPERATOR(pg_catalog.=) v.type::pg_catalog.oid ORDER BY v.n`
	probeRow = `(%d, pg_catalog.pg_typeof(COALESCE(q.%[2]s, NULL)), pg_catalog.pg_typeof(q.%[2]s), pg_catalog.pg_collation_for(q.%[2]s::pg_catalog.text))`
)

// defaultCollation is the database's. It is deterministic, and sorts as bytes do if it is built in.
const defaultCollation = `"default"`

var bytewiseCollations = []string{`"C"`, `"POSIX"`, `ucs_basic`, `pg_c_utf8`}

// probe asks PostgreSQL for the types and collations of a query's columns.
func (c *compiler) probe(query text, width int) (columns []column, err error) {
	if width == 0 {
		return nil, nil
	}
	names, rows := columnNames(width), make([]string, width)
	for i, name := range names {
		rows[i] = fmt.Sprintf(probeRow, i, name)
	}
	sql := fmt.Sprintf(probeSQL, c.tells, query.sql, strings.Join(names, ", "), strings.Join(rows, ", "))
	pages, err := c.Shards.Run(nil, Statement{SQL: sql, Params: make([][]byte, query.paramCount())}, 0)
	if err != nil {
		return nil, err
	}
	for i, body := range pages[0].Rows {
		values := valuesIn(body)
		oid, _ := strconv.ParseUint(string(values[0]), 10, 32) // PostgreSQL printed it
		col := column{name: names[i], oid: uint32(oid), typeName: string(values[1]), collation: string(values[2]), inexact: values[6][0] == 't'}
		col.asText, col.domain = col.inexact || values[3][0] == 't', string(values[7])
		col.unnamed = values[7] != nil && col.domain == ""
		if values[4][0] == 't' && (!c.carries || col.oid != regclassOID) {
			return nil, cannotMerge("sorting, grouping or aggregating values of type " + col.typeName)
		}
		col.bytewise = slices.Contains(bytewiseCollations, col.collation) || col.collation == defaultCollation && values[5][0] == 't'
		columns = append(columns, col)
	}
	return columns, nil
}

func formatsOf(columns []column) []int16 {
	formats := make([]int16, len(columns))
	for i, col := range columns {
		if !col.asText {
			formats[i] = pgtype.BinaryFormatCode
		}
	}
	return formats
}

// arrays builds the parameters of rowsOf.
type arrays struct {
	columns []column
	values  [][]byte
	count   int
	bytes   int
}

// An array starts with its dimensions, flags, type, length and lower bound.
const arrayHeaderBytes = 5 * word

func newArrays(columns []column) *arrays {
	a := &arrays{columns: columns, values: make([][]byte, len(columns))}
	for i := range a.values {
		a.values[i] = make([]byte, arrayHeaderBytes)
	}
	return a
}

// add takes a row's values, which are framed in an array as they are in a DataRow.
func (a *arrays) add(values []byte) {
	a.count++
	a.bytes += max(len(values), 1)
	for i := range a.values {
		size := framedSize(values)
		a.values[i], values = append(a.values[i], values[:size]...), values[size:]
	}
}

func (a *arrays) params() [][]byte {
	for i, col := range a.columns {
		oid := col.oid
		if col.asText {
			oid = pgtype.TextOID
		}
		for j, field := range []uint32{1, 0, oid, uint32(a.count), 1} {
			binary.BigEndian.PutUint32(a.values[i][j*word:], field)
		}
	}
	return append([][]byte{binary.BigEndian.AppendUint32(nil, uint32(a.count))}, a.values...)
}
