package plan

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"zoneproof/internal/catalog"
	"zoneproof/internal/owners"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/terse"
)

// rowSetting carries a row's number from an INSERT's source to its RETURNING. That
// works because PostgreSQL stores and returns each row before it takes the next.
const rowSetting = "'zoneproof.row'"

var keyCasts = map[catalog.KeyType]string{
	catalog.IntegerKey: "pg_catalog.int8", catalog.TextKey: "pg_catalog.text", catalog.UUIDKey: "pg_catalog.uuid",
}

// Share is one shard's part of a divided INSERT.
type Share struct {
	// SQL lacks any lists of values that Text adds.
	SQL string
	// Params has, for each of its parameters, the index of the whole statement's.
	Params []int
	// Numbered says that each row that it returns ends in one more column: the row's
	// place in the whole, as text. Otherwise Rows has those places.
	Numbered bool
	Rows     []int
	// Turns has the places of the rows with which its turns begin, if the shards take turns.
	Turns []int

	whole  string
	copies []copied
	lists  []list
}

// list is a long text that all shares have, and that they keep only once. At is its place in SQL.
type list struct {
	at  int
	sql string
}

// Text returns the share's statement.
func (s *Share) Text() string {
	var parts []string
	from := 0
	for _, l := range s.lists {
		parts, from = append(parts, s.SQL[from:l.at], l.sql), l.at
	}
	return strings.Join(append(parts, s.SQL[from:]), "")
}

// copied is a stretch of a share's text that comes from the whole statement, in bytes.
type copied struct{ at, from, size int }

// Position moves the position of an error from the share's text to the whole's, or to zero.
func (s *Share) Position(position int32) int32 {
	at := lexer.ByteOffset(s.SQL, int(position)-1)
	for _, c := range s.copies {
		if position > 0 && s.lists == nil && c.at <= at && at < c.at+c.size {
			return int32(utf8.RuneCountInString(s.whole[:c.from+at-c.at])) + 1
		}
	}
	return 0
}

// Divide makes a share for each shard of a route, whose map and Rows it is given. The text is the
// statement's, after [PinClock] if need be.
func (p *Plan) Divide(sql string, m *owners.Map, shards, rows []int, drawn Drawn, turns []Turn) map[int]*Share {
	d, layout := p.placement.division, layoutOfInsert(sql)
	writers, serials := make(map[int]*shareWriter, len(shards)), newSerialWriter(d, layout, drawn)
	for _, shard := range shards {
		w := newShareWriter(layout, sql)
		w.Numbered, w.serials = d.numbered, serials
		w.addHead(d)
		writers[shard] = w
	}
	for _, turn := range turns {
		writers[turn.Shard].Turns = append(writers[turn.Shard].Turns, turn.First)
	}
	if d.listed {
		for i, row := range layout.Items(layout.source+1, layout.clauses) {
			if len(shards) == 1 { // the catalog has changed since the Bind
				rows = append(rows, shards[0])
			}
			writers[rows[i]].addRow(d, row, i)
		}
	}
	shares := make(map[int]*Share, len(shards))
	for shard, w := range writers {
		if !d.listed {
			w.addQuery(d, m.Ranges(shard), shard == shards[0])
		}
		if w.copy(layout.clauses, len(layout.Tokens)); d.numbered {
			w.add(", pg_catalog.current_setting(" + rowSetting + ")")
		}
		w.SQL, shares[shard] = w.text.String(), &w.Share
	}
	return shares
}

// insertLayout finds the parts of an INSERT among its tokens. A plan can't keep them,
// since it serves texts whose literals differ.
type insertLayout struct {
	lexer.Phrase
	// source is the first token of VALUES or the query, and clauses the first after its end.
	source, clauses int
}

func (l insertLayout) found() bool { return l.source > 0 }

func layoutOfInsert(sql string) insertLayout {
	l := insertLayout{Phrase: lexer.Tokenize(sql)}
	l.Tokens = slices.DeleteFunc(l.Tokens, func(t lexer.Token) bool { return sql[t.Start] == ';' })
	const afterName = 3
	for i := range l.Outside(afterName, len(l.Tokens)) {
		switch word := l.Word(i); {
		case l.source == 0 && (word == "union" || word == "intersect" || word == "except"): // it began in brackets
			return l
		case l.source == 0 && (word == "select" || word == "with" || word == "values" && l.Word(i+1) == "(" && l.Word(i-1) != "as"):
			l.source = i
		case word == "returning" && l.Word(i-1) != "as",
			word == "on" && l.Word(i+1) == "conflict" && slices.Contains([]string{"(", "on", "do"}, l.Word(i+2)):
			l.clauses = i
			return l
		}
	}
	l.clauses = len(l.Tokens)
	return l
}

type shareWriter struct {
	insertLayout
	Share
	text strings.Builder
	// numbers has the share's number for each of the whole's parameters that it uses.
	numbers map[int]int
	serials serialWriter
}

func newShareWriter(layout insertLayout, sql string) *shareWriter {
	return &shareWriter{insertLayout: layout, Share: Share{whole: sql}, numbers: map[int]int{}}
}

func (w *shareWriter) add(text string) { w.text.WriteString(text) }

func (w *shareWriter) addList(sql string) {
	if sql != "" {
		w.lists = append(w.lists, list{w.text.Len(), sql})
	}
}

// copy adds a range of tokens, and renumbers the parameters among them.
func (w *shareWriter) copy(first, end int) {
	if first >= end {
		return
	}
	w.add(" ")
	from := w.Tokens[first].Start
	for _, t := range w.Tokens[first:end] {
		if w.Body[t.Start] != '$' {
			continue
		}
		number, err := strconv.Atoi(w.Body[t.Start+1 : t.End])
		if err != nil { // a quoted string
			continue
		}
		if w.numbers[number] == 0 {
			w.Params = append(w.Params, number-1)
			w.numbers[number] = len(w.Params)
		}
		w.copyBytes(from, t.Start+1)
		w.add(strconv.Itoa(w.numbers[number]))
		from = t.End
	}
	w.copyBytes(from, w.Tokens[end-1].End)
}

func (w *shareWriter) copyBytes(from, to int) {
	w.copies = append(w.copies, copied{w.text.Len(), from, to - from})
	w.add(w.Body[from:to])
}

func (w *shareWriter) addRow(d *division, row [2]int, number int) {
	w.add(terse.Choose(len(w.Rows) == 0, " VALUES", ","))
	first := w.beginsTurn(number) // what must be computed before the key
	if d.numbered {
		first = fmt.Sprintf("pg_catalog.set_config(%s, '%d', true) IS NOT NULL", rowSetting, number) + terse.Choose(first == "", "", " AND "+first)
	}
	if w.Rows = append(w.Rows, number); first == "" && w.serials.values == nil && w.serials.cells == nil {
		w.copy(row[0], row[1])
		return
	}
	for i, cell := range w.Items(row[0]+1, row[1]-1) {
		if w.add(terse.Choose(i == 0, " (", ",")); i != d.key || first == "" {
			w.addCell(cell, number, i)
			continue
		}
		w.add(" CASE WHEN " + first + " THEN CAST(")
		w.copy(cell[0], cell[1])
		w.add(" AS " + keyCasts[d.keyType] + ") END")
	}
	for _, name := range w.serials.added {
		w.add(", " + w.serials.values[name].at(number))
	}
	w.add(")")
}

// addQuery keeps the rows of one shard. The first shard gets those with no key, and rejects them.
func (w *shareWriter) addQuery(d *division, owned []owners.Range, first bool) {
	untyped := d.untyped
	if untyped == nil && len(w.serials.outputs) > 0 {
		untyped = make([]bool, d.width)
	}
	columns := sourceColumns(max(d.key+1, len(untyped)))
	w.addOutputs(untyped, columns)
	w.addList(w.serials.arrays)
	w.add(" FROM (SELECT * FROM (")
	w.copy(w.source, w.clauses)
	w.add(") AS zoneproof_source OFFSET 0) AS zoneproof_rows (" + strings.Join(columns, ", ") + ") WHERE ")
	own := fmt.Sprintf("COALESCE(pg_catalog.mod(pg_catalog.width_bucket(zoneproof.hash(CAST(%s AS %s)), %s), 2) OPERATOR(pg_catalog.=) 1, %t)",
		columns[d.key], keyCasts[d.keyType], boundsOf(owned), first)
	if d.numbered || w.lists != nil || w.Turns != nil { // the subquery runs once, before the first row is counted
		own = fmt.Sprintf(`CASE WHEN (SELECT pg_catalog.set_config(%[1]s, '0', true)) IS NULL THEN false
			WHEN pg_catalog.set_config(%[1]s, CAST(CAST(pg_catalog.current_setting(%[1]s) AS pg_catalog.int8) OPERATOR(pg_catalog.+) 1 AS pg_catalog.text), true) IS NOT NULL
			THEN %[2]s END`, rowSetting, w.inTurns(own))
	}
	w.add(own)
}

// boundsOf is an array of the hashes at which some ranges begin and end. A shard's own zoneproof.shard_of
// won't do, since an open transaction may not have taken in a step, and would then drop rows.
func boundsOf(ranges []owners.Range) string {
	const bound = "pg_catalog.decode('%016x', 'hex')"
	var bounds []string
	for _, r := range ranges {
		if bounds = append(bounds, fmt.Sprintf(bound, r.First)); r.Last != owners.All.Last {
			bounds = append(bounds, fmt.Sprintf(bound, r.Last+1))
		}
	}
	return "CAST(ARRAY[" + strings.Join(bounds, ", ") + "] AS pg_catalog.bytea[])"
}

func (w *shareWriter) addOutputs(untyped []bool, columns []string) {
	if w.add(" SELECT"); untyped == nil {
		w.add(" *")
		return
	}
	first := w.source
	for i := range w.Outside(w.source, w.clauses) {
		if w.Word(i) == "select" {
			first = i + terse.Choose(w.Word(i+1) == "all", 2, 1)
			break
		}
	}
	if w.Word(first) == "distinct" { // ON (...)
		first = w.AfterBrackets(first + 2)
	}
	outputs := w.Items(first, w.clauses)
	for i := range untyped {
		if w.add(terse.Choose(i == 0, " ", ", ")); w.serials.outputs[i] != "" {
			w.addList(w.serials.outputs[i])
			continue
		}
		if !untyped[i] || i >= len(outputs) {
			w.add(columns[i])
			continue
		}
		literal := outputs[i][0]
		for w.Word(literal) == "(" {
			literal++
		}
		w.copy(literal, literal+terse.Choose(w.Word(literal+1) == "uescape", 3, 1))
	}
}
