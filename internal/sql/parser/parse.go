package parser

import (
	"errors"
	"regexp"
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"
	cparser "github.com/pganalyze/pg_query_go/v6/parser"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

// messagesPerLevel bounds the protobuf messages in one level of MaxDepth.
const messagesPerLevel = 32

// Statements needs a text that has passed CheckLimits.
func Statements(sql string) ([]*pg.RawStmt, error) {
	encoded, err := parse(sql)
	if err != nil {
		if older := AsPostgreSQL17(sql); older != sql {
			encoded, err = parse(older)
		}
	}
	if err != nil {
		return nil, syntaxError(sql, err)
	}
	var tree pg.ParseResult
	if err := (proto.UnmarshalOptions{RecursionLimit: messagesPerLevel * MaxDepth}).Unmarshal(encoded, &tree); err != nil {
		return nil, sqlerr.New(sqlerr.CodeTooComplex, "statement cannot be analyzed: "+err.Error(), "Simplify the statement.")
	}
	return tree.GetStmts(), nil
}

// parse gives an error's position in the text as it is.
func parse(sql string) ([]byte, error) {
	blanked := WithoutComments(sql)
	encoded, err := cparser.ParseToProtobuf(blanked)
	if located, ok := errors.AsType[*cparser.Error](err); ok && located.Cursorpos > 0 {
		located.Cursorpos = utf8.RuneCountInString(sql[:lexer.ByteOffset(blanked, located.Cursorpos-1)]) + 1
	}
	return encoded, err
}

// WithoutComments blanks those that PostgreSQL allows and this parser may not: between the pieces
// of a string, and beside a word, whose meaning may depend on the next. No byte moves.
func WithoutComments(sql string) string {
	if !strings.Contains(sql, "--") && !strings.Contains(sql, "/*") {
		return sql
	}
	text := []byte(sql)
	blank := func(start, end int) {
		for i := start; i < end; i++ {
			text[i] = terse.Choose(lexer.IsNewline(text[i]), text[i], ' ')
		}
	}
	l := lexer.Lexer{SQL: sql, Between: blank}
	for last := l.Next(); last.Kind != lexer.End; {
		next := l.Next()
		if last.Kind == lexer.Word || next.Kind == lexer.Word {
			blank(last.End, next.Start)
		}
		last = next
	}
	return string(text)
}

// newerSyntax matches a text up to and including the token at which
// PostgreSQL 17's grammar rejects syntax that PostgreSQL 18 added.
var newerSyntax = regexp.MustCompile(`(?is)(\breturning\s+with|\)\s*virtual|\benforced|\bwithout|` +
	`\bperiod\s+\S+|\b(vacuum|analyze)\b.*\bonly|\b(add|constraint\s+\S+)\s+not(\s+null)?|` +
	`\bgenerated\s+always\s+as\s*\(.*\)\s*([,);]|not|null|))$`)

func syntaxError(sql string, err error) error {
	reported := sqlerr.New(sqlerr.CodeSyntax, err.Error(), "")
	if strings.HasPrefix(reported.Message, "memory exhausted") { // the grammar's own stack
		return ErrTooDeep
	}
	var located *cparser.Error
	if !errors.As(err, &located) || located.Cursorpos <= 0 {
		return reported
	}
	reported.Position = int32(min(located.Cursorpos, MaxBytes+1))
	l := lexer.Lexer{SQL: sql, Pos: lexer.ByteOffset(sql, located.Cursorpos-1)}
	end := l.Next().End
	const window = 1024
	if strings.HasPrefix(reported.Message, "syntax error") && newerSyntax.MatchString(sql[max(0, end-window):end]) {
		reported.Code = sqlerr.CodeUnsupported
		reported.Message = "syntax that PostgreSQL 18 added is not supported: " + reported.Message
		reported.Hint = "Write the statement as PostgreSQL 17 would accept it."
	}
	return reported
}

// Parser parses within a budget of memory and threads. It is safe for concurrent use.
type Parser struct{ budget budget }

// New returns one for a whole process.
func New() *Parser { return &Parser{newBudget()} }

// WithTree checks a text's limits, and gives a function its statements. Their memory counts until that returns.
func (p *Parser) WithTree(sql string, use func([]*pg.RawStmt) error) error {
	measured, err := CheckLimits(sql, func(lexer.Token, int) {})
	if err != nil {
		return err
	}
	return p.budget.spend(measured, len(sql), func() error {
		tree, err := Statements(sql)
		if err != nil {
			return err
		}
		return use(tree)
	})
}

// Parse returns the tree of a text that has one statement.
func (p *Parser) Parse(sql string) (node *pg.Node, err error) {
	err = p.WithTree(sql, func(tree []*pg.RawStmt) error {
		if len(tree) != 1 {
			return ErrSeveralCommands
		}
		node = tree[0].GetStmt()
		return nil
	})
	return node, err
}
