package plan

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/parser"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

// The input functions of the time types read these words from their own shard's clock.
var (
	timeWords = []string{"now", "today", "tomorrow", "yesterday"}

	// ErrTimeWord refuses such a word where shards would disagree about it.
	ErrTimeWord = sqlerr.Unsupported("'now', 'today', 'tomorrow' or 'yesterday' as a time, on several shards or on a transaction's second,",
		"Each shard would read its own clock. Write now(), current_date or current_date + 1 instead.")
)

// nextTimeWord returns where the first such word ends, or zero. The function now() is none, unless it starts a value.
func nextTimeWord[T string | []byte](text T) int {
	for end := 0; end < len(text); end++ {
		start := end
		for end < len(text) && lexer.IsLetter(text[end]) {
			end++
		}
		for _, word := range timeWords {
			if end-start == len(word) && text[start]|0x20 == word[0] && strings.EqualFold(string(text[start:end]), word) &&
				(end == len(text) || text[end] != '(' || start == 0 || text[start-1] == '\'') {
				return end
			}
		}
	}
	return 0
}

// HasTimeWord reports whether a text has such a word anywhere.
func HasTimeWord(text []byte) bool { return nextTimeWord(text) > 0 }

// MayReadClock reports whether a value would read the clock if it had a time type, or were
// an array, range or row of one.
func MayReadClock[T string | []byte](value T) bool {
	const longestTime = 256
	return (len(value) <= longestTime || strings.IndexByte("{[( ", value[0]) >= 0) && nextTimeWord(value) > 0
}

// Misspell changes the last letter of each time word, so that no time type accepts the text.
func Misspell(text string) string {
	changed := []byte(text)
	for rest := changed; nextTimeWord(rest) > 0; {
		end := nextTimeWord(rest)
		rest[end-1], rest = 'x', rest[end:]
	}
	return string(changed)
}

// MayHaveTimeStrings is false of most texts that have none.
func MayHaveTimeStrings(sql string) bool { return nextTimeWord(sql) > 0 || mayHideLetters(sql) }

// TimeStrings finds the string literals that have a time word.
func TimeStrings(sql string) (found []lexer.Span) {
	if !MayHaveTimeStrings(sql) {
		return nil
	}
	p := lexer.Tokenize(sql)
	for i, t := range p.Tokens {
		if !lexer.IsString(p.Word(i)) {
			continue
		}
		if p.Word(i+1) == "uescape" && i+2 < len(p.Tokens) {
			t.End = p.Tokens[i+2].End
		}
		if text := sql[t.Start:t.End]; nextTimeWord(text) > 0 || hiddenTimeWord(text) != "" {
			found = append(found, lexer.Span{Start: t.Start, End: t.End})
		}
	}
	return found
}

// continued matches where a string may go on in the next line.
var continued = regexp.MustCompile(`'\s*([\n\r]\s*'|--)`)

func mayHideLetters(sql string) bool {
	return strings.Contains(sql, `\`) || strings.Contains(sql, "&'") || strings.ContainsAny(sql, "\n\r") && continued.MatchString(sql)
}

// hiddenTimeWord returns the value of a string literal that spells a time word with an escape, or in pieces.
// Its other time words are misspelled.
func hiddenTimeWord(literal string) string {
	if literal[0] == '$' || !mayHideLetters(literal) || literal[0] == '\'' && !continued.MatchString(literal) {
		return ""
	}
	plain, err := parser.Statements("SELECT " + Misspell(literal))
	if err != nil {
		return ""
	}
	value := ast.TextOf(plain[0].GetStmt().GetSelectStmt().GetTargetList()[0].GetResTarget().GetVal().GetAConst())
	return terse.Choose(MayReadClock(value), value, "")
}

// MisspellStrings misspells some [TimeStrings] of a text, and says where they are then.
func MisspellStrings(sql string, literals []lexer.Span) (string, []lexer.Span) {
	var text strings.Builder
	moved, copied := make([]lexer.Span, len(literals)), 0
	for i, span := range literals {
		literal := sql[span.Start:span.End]
		if value := hiddenTimeWord(literal); value != "" {
			literal = " " + pgsql.Literal(value) // apart from a type's name
		}
		text.WriteString(sql[copied:span.Start])
		moved[i], copied = lexer.Span{Start: text.Len(), End: text.Len() + len(literal)}, span.End
		text.WriteString(Misspell(literal))
	}
	return text.String() + sql[copied:], moved
}

// UsesParam reports whether a text has a parameter, such as "$1".
func UsesParam(sql, param string) bool {
	return slices.ContainsFunc(lexer.Tokenize(sql).Tokens, func(t lexer.Token) bool { return sql[t.Start:t.End] == param })
}

func hasTimeWord(node *pg.Node) bool { return nextTimeWord(node.GetAConst().GetSval().GetSval()) > 0 }

// noteTimeString is for a literal in users' code, whose type no shard can be asked for.
func (a *analysis) noteTimeString(node *pg.Node) {
	a.AddIf(a.frame != nil && a.frame.written && isTimeWord(node.GetAConst().GetSval().GetSval()), effect.HiddenClock)
}

func isTimeWord(text string) bool {
	return slices.Contains(timeWords, lexer.LowerASCII(strings.TrimSuffix(strings.TrimSpace(text), "()")))
}

// noteTimeCast finds what no shard would reject when it is shown the statement misspelled:
// a literal in a view or in users' code, and text that becomes a time only as the statement runs.
func (a *analysis) noteTimeCast(cast *pg.TypeCast) {
	if !a.Names.IsTimeType(cast.GetTypeName()) {
		return
	}
	value := cast.GetArg()
	for value.GetTypeCast() != nil {
		value = value.GetTypeCast().GetArg()
	}
	a.AddIf(value.GetAConst() == nil && (value.GetParamRef() == nil || a.InCode), effect.CastsToTime)
	switch {
	case a.InCode || a.Views > 0:
		a.AddIf(hasTimeWord(value), effect.HiddenClock)
	case value.GetParamRef() != nil:
		a.plan.timeParams = append(a.plan.timeParams, int(value.GetParamRef().GetNumber())-1)
	case value != cast.GetArg() && value.GetAConst().GetSval() != nil:
		a.AddIf(hasTimeWord(value), effect.HiddenClock)
		a.Exact = true
	}
}

// noteScalarField is for a name x.f that is no known column.
func (a *analysis) noteScalarField(field ast.Name) {
	if !a.Names.TimeTypes.CastsTo(field.Name) || field.Name == field.Schema || !a.Spend(len(a.functionItems)) {
		return
	}
	isField := func(column *pg.Node) bool { return column.GetString_().GetSval() == field.Name }
	if !slices.Contains(a.plan.scalarFields, field) && slices.ContainsFunc(a.functionItems, func(alias *pg.Alias) bool {
		return alias == nil || alias.GetAliasname() == field.Schema && !slices.ContainsFunc(alias.GetColnames(), isField)
	}) {
		a.plan.scalarFields = append(a.plan.scalarFields, field)
	}
}

// CastsTimeWord reports whether the statement casts a parameter that has a time word to a time type,
// or is given such a word as text, which might reach a cast. Literals are its [TimeStrings].
func (p *Plan) CastsTimeWord(sql string, literals []lexer.Span, params Params) bool {
	if p.Has(effect.CastsToTime) && (slices.ContainsFunc(params.Values, func(value []byte) bool { return MayReadClock(value) && isTimeWord(string(value)) }) ||
		slices.ContainsFunc(literals, func(s lexer.Span) bool { return isTimeWord(strings.Trim(sql[s.Start:s.End], "'$")) })) {
		return true
	}
	return slices.ContainsFunc(p.timeParams, func(i int) bool {
		return 0 <= i && i < len(params.Values) && MayReadClock(params.Values[i]) && utf8.Valid(params.Values[i])
	})
}

// Describable returns the query of a COPY (...) TO, which PostgreSQL would not look into
// until it ran, and any other text as it is. Positions in the query stay the same.
func Describable(sql string) string {
	p := lexer.Tokenize(sql)
	if p.Word(0) != "copy" || p.Word(1) != "(" {
		return sql
	}
	query, _ := p.From(2).Cut(")")
	return strings.Repeat(" ", utf8.RuneCountInString(sql[:p.Tokens[2].Start])) + query.String()
}

func mentionsTimeWord(message proto.Message) bool {
	node, _ := message.(*pg.Node)
	found := hasTimeWord(node)
	ast.EachChild(message, func(child proto.Message) { found = found || mentionsTimeWord(child) })
	return found
}
