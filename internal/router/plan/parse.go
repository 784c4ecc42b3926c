package plan

import (
	"errors"
	"regexp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// messagesPerLevel bounds the protobuf messages in one level of MaxDepth.
const messagesPerLevel = 32

// parse needs a text that has passed checkLimits.
func parse(sql string) ([]*pg.RawStmt, error) {
	encoded, err := parser.ParseToProtobuf(withoutInnerComments(sql))
	if err != nil {
		if older := AsPostgreSQL17(sql); older != sql {
			encoded, err = parser.ParseToProtobuf(withoutInnerComments(older))
		}
	}
	if err != nil {
		return nil, syntaxError(sql, err)
	}
	var tree pg.ParseResult
	if err := (proto.UnmarshalOptions{RecursionLimit: messagesPerLevel * MaxDepth}).Unmarshal(encoded, &tree); err != nil {
		return nil, newError(codeTooComplex, "statement cannot be analyzed: "+err.Error(), "Simplify the statement.")
	}
	return tree.GetStmts(), nil
}

// withoutInnerComments blanks the line comments between the pieces of a string,
// which PostgreSQL allows and this parser doesn't. No byte moves.
func withoutInnerComments(sql string) string {
	if !strings.Contains(sql, "--") {
		return sql
	}
	text := []byte(sql)
	l := lexer{sql: sql, between: func(start, end int) {
		for i := start; i < end; i++ {
			text[i] = choose(isNewline(text[i]), text[i], ' ')
		}
	}}
	for l.next().kind != tokenEnd { //nolint:revive // between does the work
	}
	return string(text)
}

// newerSyntax matches a text up to and including the token at which
// PostgreSQL 17's grammar rejects syntax that PostgreSQL 18 added.
var newerSyntax = regexp.MustCompile(`(?is)(\breturning\s+with|\)\s*virtual|\benforced|\bwithout|` +
	`\bperiod\s+\S+|\b(vacuum|analyze)\b.*\bonly|\b(add|constraint\s+\S+)\s+not(\s+null)?|` +
	`\bgenerated\s+always\s+as\s*\(.*\)\s*([,);]|not|null|))$`)

func syntaxError(sql string, err error) error {
	reported := newError(codeSyntax, err.Error(), "")
	if strings.HasPrefix(reported.Message, "memory exhausted") { // the grammar's own stack
		return errTooDeep
	}
	var located *parser.Error
	if !errors.As(err, &located) || located.Cursorpos <= 0 {
		return reported
	}
	reported.Position = int32(min(located.Cursorpos, MaxBytes+1))
	l := lexer{sql: sql, pos: byteOffset(sql, located.Cursorpos-1)}
	end := l.next().end
	const window = 1024
	if strings.HasPrefix(reported.Message, "syntax error") && newerSyntax.MatchString(sql[max(0, end-window):end]) {
		reported.Code = codeUnsupported
		reported.Message = "syntax that PostgreSQL 18 added is not supported: " + reported.Message
		reported.Hint = "Write the statement as PostgreSQL 17 would accept it."
	}
	return reported
}

func byteOffset(text string, characters int) int {
	for offset := range text {
		if characters--; characters < 0 {
			return offset
		}
	}
	return len(text)
}

// eachChild visits the messages directly inside a node of the tree.
func eachChild(node proto.Message, visit func(proto.Message)) {
	node.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil:
		case field.IsList():
			for i := range value.List().Len() {
				visit(value.List().Get(i).Message().Interface())
			}
		default:
			visit(value.Message().Interface())
		}
		return true
	})
}

// unwrap returns what a Node holds, or nil.
func unwrap(node *pg.Node) (held proto.Message) {
	eachChild(node, func(child proto.Message) { held = child })
	return held
}

// qualifiedName is the last two parts of a dotted name.
type qualifiedName struct{ schema, name string }

func nameOf(parts []*pg.Node) qualifiedName {
	var q qualifiedName
	for _, part := range parts {
		q = qualifiedName{q.name, part.GetString_().GetSval()}
	}
	return q
}

// builtin returns the name if it can mean something in pg_catalog, else "".
func (q qualifiedName) builtin() string {
	if q.schema == "" || q.schema == systemSchema {
		return q.name
	}
	return ""
}
