package plan

import (
	"slices"
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/sql/timeword"
)

// ErrTimeWord refuses a word such as 'now' where shards would disagree about it.
var ErrTimeWord = sqlerr.Unsupported("'now', 'today', 'tomorrow' or 'yesterday' as a time, on several shards or on a transaction's second,",
	"Each shard would read its own clock. Write now(), current_date or current_date + 1 instead.")

// HasTimeWord reports whether a value of a column that holds a time reads the clock.
func HasTimeWord(value []byte) bool { return timeword.In(value) && timeword.InTime(string(value)) }

// MisspellStrings misspells some [timeword.Strings] of a text, and says where they are then.
func MisspellStrings(sql string, literals []lexer.Span) (string, []lexer.Span) {
	var text strings.Builder
	moved, copied := make([]lexer.Span, len(literals)), 0
	for i, span := range literals {
		literal := pgsql.Literal(timeword.Misspell(timeword.Value(sql[span.Start:span.End])))
		text.WriteString(sql[copied:span.Start])
		moved[i], copied = lexer.Span{Start: text.Len(), End: text.Len() + len(literal)}, span.End
		text.WriteString(literal)
	}
	return text.String() + sql[copied:], moved
}

// UsesParam reports whether a text has a parameter, such as "$1".
func UsesParam(sql, param string) bool {
	return slices.ContainsFunc(lexer.Tokenize(sql).Tokens, func(t lexer.Token) bool { return sql[t.Start:t.End] == param })
}

func hasTimeWord(node *pg.Node) bool { return timeword.InTime(node.GetAConst().GetSval().GetSval()) }

// noteTimeString is for a literal in users' code, whose type no shard can be asked for.
func (a *analysis) noteTimeString(node *pg.Node) {
	switch value := node.GetAConst().GetSval().GetSval(); {
	case a.frame == nil || !a.frame.written:
	case timeword.IsTime(value):
		a.Add(effect.HiddenClock)
	case timeword.IsTimeInSomeZone(value):
		a.Add(effect.ZonedWord)
	}
}

// concludeZone takes any word for a zone's name, if the session or the code may have made one up.
func (a *analysis) concludeZone() {
	sets := slices.ContainsFunc(a.Settings, func(change SettingChange) bool { return change.Name == TimeZone })
	madeUp := a.Names.MadeUpZone || a.Has(effect.NamesZone)
	a.AddIf((madeUp || sets) && a.Has(effect.ZonedWord) || madeUp && a.HasAny(effect.Dynamic, effect.Declared), effect.HiddenClock)
	a.Remove(effect.ZonedWord, effect.NamesZone)
}

// TimeZone is that setting's name.
const TimeZone = "timezone"

// textTakers are the operators, functions and types that read a literal as text, unless it is an array.
var textTakers = []string{
	"||", "~~", "~~*", "!~~", "!~~*", "format", "concat", "concat_ws", "json_build_object", "jsonb_build_object", "text", "varchar", "json", "jsonb",
}

// isTextIn reports whether a part of an expression is a literal that can become a time only by a later cast, which is judged by itself.
func isTextIn(a *analysis, whole, part proto.Message) bool {
	node, _ := part.(*pg.Node)
	value := node.GetAConst().GetSval().GetSval()
	if a.frame == nil || !timeword.In(value) {
		return false
	}
	var name ast.Name
	switch e := whole.(type) {
	case *pg.A_Expr:
		if e.GetKind() == pg.A_Expr_Kind_AEXPR_OP && strings.Contains(value, "{") {
			return false
		}
		name = ast.NameOf(e.GetName())
	case *pg.FuncCall:
		name = ast.NameOf(e.GetFuncname())
	case *pg.TypeCast:
		name = ast.NameOf(e.GetTypeName().GetNames())
	}
	return slices.Contains(textTakers, name.Builtin()) && a.Names.Candidates(name) == nil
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
// or is given such a word as text, which might reach a cast. Literals are its [timeword.Strings].
func (p *Plan) CastsTimeWord(sql string, literals []lexer.Span, params Params) bool {
	if p.Has(effect.CastsToTime) && (slices.ContainsFunc(params.Values, func(value []byte) bool { return timeword.MayBeTime(value) && timeword.Alone(string(value)) }) ||
		slices.ContainsFunc(literals, func(s lexer.Span) bool { return timeword.Alone(timeword.Value(sql[s.Start:s.End])) })) {
		return true
	}
	return slices.ContainsFunc(p.timeParams, func(i int) bool {
		return 0 <= i && i < len(params.Values) && HasTimeWord(params.Values[i]) && utf8.Valid(params.Values[i])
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
