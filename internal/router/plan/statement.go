package plan

import (
	"bytes"
	"unicode/utf8"

	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/parser"
)

// maxShapeBytes bounds the texts whose literals are lifted out, which takes two copies. Any other is parsed each time, at ten times the cost.
const maxShapeBytes = 4 << 20

// Statement is one statement of a simple-protocol string.
type Statement struct {
	// SQL is the statement's text, without the semicolon.
	SQL string
	// Offset is the number of characters (not bytes) before SQL in the string:
	// what to add to the position of an error that a shard reports. The
	// Planner's own errors have it added already.
	Offset int

	source string // the whole string
	// shape is SQL with each of the literals replaced by a NUL and its kind.
	shape    string
	literals []confine.Literal
	// breaksTies has the analysis change the tree. See [Planner.BreakTies].
	breaksTies bool
	// sortsInputs has it sort the inputs of aggregates, for SortInputs.
	sortsInputs bool
	// stored is for [orderStored].
	stored bool
}

// Source is the whole string.
func (s *Statement) Source() string { return s.source }

// splitter cuts a string into statements, given its tokens in order.
type splitter struct {
	source     string
	bytes      []byte // a copy of source, for the literals to point into
	statements []Statement
	// ends, if set, says which semicolons end a statement, by their offsets.
	ends map[int]bool

	start    int // of the current statement
	offset   int // start, in characters
	copied   int // how much of source is in shape
	occupied bool
	shape    []byte
	literals []confine.Literal
}

func split(dst []Statement, sql string, ends map[int]bool) (statements []Statement, atomic bool, err error) {
	s := splitter{source: sql, statements: dst, ends: ends}
	m, err := parser.CheckLimits(sql, s.add)
	if err != nil {
		return dst, false, err
	}
	s.cut(len(sql))
	return s.statements, m.Atomic, nil
}

func (s *splitter) add(t lexer.Token, nesting int) {
	if s.source[t.Start] == ';' && nesting == 0 && (s.ends == nil || s.ends[t.Start] || !s.occupied) {
		s.cut(t.Start)
		return
	}
	s.occupied = true
	if len(s.source) <= maxShapeBytes && (t.Kind == lexer.Integer || t.Kind == lexer.Decimal || t.Kind == lexer.String) {
		s.lift(t)
	}
}

func (s *splitter) lift(t lexer.Token) {
	if s.bytes == nil {
		s.bytes = []byte(s.source)
		s.shape = make([]byte, 0, len(s.source)+8)
	}
	value := s.bytes[t.Start:t.End]
	if t.Kind == lexer.String {
		if value = value[1 : len(value)-1]; bytes.IndexByte(value, '\'') >= 0 {
			value = bytes.ReplaceAll(value, []byte("''"), []byte("'"))
		}
	}
	s.literals = append(s.literals, confine.Literal{Start: t.Start - s.start, Value: value})
	s.shape = append(append(s.shape, s.source[s.copied:t.Start]...), 0, byte(t.Kind))
	s.copied = t.End
}

func (s *splitter) cut(end int) {
	sql := s.source[s.start:end]
	if s.occupied {
		shape := sql
		if len(s.literals) > 0 {
			shape = string(append(s.shape, s.source[s.copied:end]...))
		}
		s.statements = append(s.statements,
			Statement{SQL: sql, Offset: s.offset, source: s.source, shape: shape, literals: s.literals})
	}
	if end < len(s.source) {
		s.offset += utf8.RuneCountInString(sql) + 1
		s.start, s.copied = end+1, end+1
		s.occupied, s.shape, s.literals = false, s.shape[:0], nil
	}
}

func (s *Statement) text() *confine.Text { return &confine.Text{SQL: s.SQL, Literals: s.literals} }
