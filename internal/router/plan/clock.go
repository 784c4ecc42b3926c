package plan

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/builtin"
	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/timeword"
	"zoneproof/internal/terse"
)

// clockTypes are the functions that give the time at which the transaction, or
// the statement, began. Those after the first three take no brackets, but for a precision.
var clockTypes = map[string]string{
	"now": "timestamptz", "transaction_timestamp": "timestamptz", "statement_timestamp": "timestamptz",
	"current_timestamp": "timestamptz", "current_date": "date", "current_time": "timetz",
	"localtimestamp": "timestamp", "localtime": "time",
}

func isClockCall(name string) bool {
	return name == "now" || name == "transaction_timestamp" || name == "statement_timestamp"
}

// These functions stand in the catalog for a constraint that reads its shard's own time, as a cast
// of the text 'now' does, or that goes by the one in [SharedClockSetting] or [StatementStartSetting].
const checksClock, checksSharedClock, checksStatementClock = "checks_clock", "checks_shared_clock", "checks_statement_clock"

// StatementStartSetting holds the time at which a statement on several shards began, while that runs.
const StatementStartSetting = ast.OwnSchema + ".statement_start"

// runsCode is false of a hook that only says so.
func runsCode(hook catalog.Hook) bool {
	called := strings.TrimPrefix(hook.SQL, "SELECT "+ast.OwnSchema+".")
	return hook.Spans == "" && called != checksClock+"()" && called != checksSharedClock+"()" && called != checksStatementClock+"()"
}

// noteTimeCall finds what [PinClock] would take for the clock, though it may be a user's function, and casts in the form of a call.
func (a *analysis) noteTimeCall(name ast.Name, call *pg.FuncCall) {
	a.AddIf(isClockCall(name.Builtin()) && len(call.GetArgs()) == 0 && a.Names.Candidates(name) != nil, effect.HiddenClock)
	a.AddIf(slices.Contains(builtin.RunningClocks, name.Builtin()), effect.WallClock)
	a.AddIf(a.Names.TimeTypes.CastsTo(name.Name) && (call == nil || len(call.GetArgs()) == 1), effect.CastsToTime)
}

// readClock notes a use of the transaction's start. A shard wraps the functions for that, but can't wrap a keyword.
func (a *analysis) readClock(wrapped bool) {
	a.AddIf(a.Views > 0 || a.InCode, terse.Choose(wrapped && a.Names.WrapsClock, effect.WrappedClock, effect.HiddenClock))
	a.AddIf(a.Views == 0, effect.Clock)
}

// concludeClock comes once a whole statement has been analyzed.
func (a *analysis) concludeClock() {
	a.AddIf(a.Names.NamesStart && (a.HasAny(effect.HiddenClock, effect.DefaultClock) || a.plan.Copy() != nil && a.plan.Copy().HiddenClock), effect.HidesStart)
	if a.Has(effect.WrappedClock) {
		a.AddIf(!a.Has(effect.HiddenClock), effect.GivenClock)
		a.Add(effect.HiddenClock)
	}
}

// Ticks reports whether a statement may store or show the time of a running clock.
func (p *Plan) Ticks() bool {
	return p.HasAny(effect.WallClock, effect.StatementClock) || p.Has(effect.Ticks) && p.HasAny(effect.Writes, effect.CodeWrites)
}

// noteClockInFrom finds a use of the time as a table, which no subquery could stand for.
func (a *analysis) noteClockInFrom(item *pg.RangeFunction) {
	for _, function := range item.GetFunctions() {
		call := function.GetList().GetItems()[0]
		a.AddIf(isClockCall(ast.NameOf(call.GetFuncCall().GetFuncname()).Builtin()) || isClockValue(call.GetSqlvalueFunction()), effect.HiddenClock)
	}
}

func isClockValue(node *pg.SQLValueFunction) bool {
	return strings.Contains(node.GetOp().String(), "TIME") || node.GetOp() == pg.SQLValueFunctionOp_SVFOP_CURRENT_DATE
}

// clockUse is a place in a text that reads the time.
type clockUse struct {
	lexer.Span
	name string
	// first is its first token, and cast makes its result of a timestamptz.
	first int
	cast  string
	// precision has its brackets, if there is one.
	precision string
}

func clockUses(p lexer.Phrase) iter.Seq[clockUse] {
	return func(yield func(clockUse) bool) {
		for i := range p.Tokens {
			name, first, last, precision := p.Word(i), i, i, ""
			if unquoted := strings.Trim(name, `"`); isClockCall(unquoted) {
				name, last = terse.Choose(p.Word(i+1)+p.Word(i+2) == "()", unquoted, ""), i+2
				first -= terse.Choose(p.Word(i-1) == "." && p.Name(i-2) == ast.SystemSchema, 2, 0)
			} else if p.Word(i+1) == "(" && p.Word(i+3) == ")" {
				precision, last = "("+p.Word(i+2)+")", i+3
			}
			if clockTypes[name] == "" || p.Word(first-1) == "." || p.Word(first-1) == "as" {
				continue
			}
			cast := terse.Choose(clockTypes[name]+precision == "timestamptz", "", fmt.Sprintf("::pg_catalog.%q%s", clockTypes[name], precision))
			if !yield(clockUse{lexer.Span{Start: p.Tokens[first].Start, End: p.Tokens[last].End}, name, first, cast, precision}) {
				return
			}
		}
	}
}

// readsOnlyWrappedClock is true of a stored expression whose every reading of the time is one that a shard wraps.
func readsOnlyWrappedClock(sql string) bool {
	wrapped := false
	for use := range clockUses(lexer.Tokenize(sql)) {
		if wrapped = use.name == "now" || use.name == "transaction_timestamp"; !wrapped {
			return false
		}
	}
	return wrapped && !timeword.InCode(sql)
}

// replaceClocks gives each use of the time the text that a function returns for it.
func replaceClocks(p lexer.Phrase, replacement func(clockUse) string) string {
	var text strings.Builder
	copied := 0
	for use := range clockUses(p) {
		text.WriteString(p.Body[copied:use.Start] + replacement(use))
		copied = use.End
	}
	return text.String() + p.Body[copied:]
}

// named makes a subquery of a value, which gives a column the name that the function would.
func (use clockUse) named(value string) string {
	return fmt.Sprintf("(SELECT %s AS %q)", value, use.name)
}

// PinClock rewrites a statement whose plan has Clock, so that it gives the same
// times on any shard. Both are spelled as PostgreSQL reads a timestamptz. With no
// statementStart, statement_timestamp stays the shard's own.
func PinClock(sql, transactionStart, statementStart string) string {
	p := lexer.Tokenize(sql)
	return replaceClocks(p, func(use clockUse) string {
		if use.name == "statement_timestamp" && statementStart == "" {
			return sql[use.Start:use.End]
		}
		value := "'" + terse.Choose(use.name == "statement_timestamp", statementStart, transactionStart) + "'::pg_catalog.timestamptz" + use.cast
		return terse.Choose(p.Word(0) == "call", "("+value+")", use.named(value)) // CALL takes no subquery
	})
}

// A statement can't pass its time to the triggers that it fires, except in a setting. So a trigger's
// function is stored in a form that prefers that setting to now(). On any other PostgreSQL, as after a
// dump, the setting is absent and the function does what its author wrote.

// SharedClockSetting holds the transaction's time on the shards whose own time is another.
const SharedClockSetting = ast.OwnSchema + ".now"

// ForeignTimeSetting has a node refuse dynamic SQL with no key that may read its shard's own time.
const ForeignTimeSetting = ast.OwnSchema + ".foreign_time"

const sharedClockPrefix = "coalesce(nullif(pg_catalog.current_setting('" + SharedClockSetting + "', true), '')::pg_catalog.timestamptz, "

// hardenedClockEnd is how that prefix ends once a shard has stored it, with a check that the router gave the time.
const hardenedClockEnd = ")::int))::pg_catalog.timestamptz, "

func functionOptions(stmt *pg.CreateFunctionStmt) map[string]*pg.Node {
	options := map[string]*pg.Node{}
	for _, option := range stmt.GetOptions() {
		options[option.GetDefElem().GetDefname()] = option.GetDefElem().GetArg()
	}
	return options
}

// storedFunction returns a CREATE FUNCTION as shards are to store it, or "" if it needs no change.
func storedFunction(n naming.Names, sql string, stmt *pg.CreateFunctionStmt) string {
	options := functionOptions(stmt)
	bodies := options["as"].GetList().GetItems()
	_, rest := lexer.Tokenize(sql).Cut("as")
	if lexer.LowerASCII(options["language"].GetString_().GetSval()) != "plpgsql" ||
		len(bodies) != 1 || !lexer.IsString(rest.Word(0)) || lexer.IsString(rest.Word(1)) || rest.Word(1) == "uescape" {
		return ""
	}
	p := lexer.Tokenize(bodies[0].GetString_().GetSval())
	body := callNotify(p)
	if ast.NameOf(stmt.GetReturnType().GetNames()).Builtin() == "trigger" {
		body = shareClock(n, lexer.Tokenize(body))
	}
	if body == p.Body {
		return ""
	}
	literal, quoted := rest.Tokens[0], pgsql.Literal(body)
	if tag := sql[literal.Start:literal.End]; tag[0] == '$' { // which keeps the positions of errors
		tag = tag[:(len(tag)-len(p.Body))/2]
		quoted = tag + body + tag
	}
	return sql[:literal.Start] + quoted + sql[literal.End:]
}

// ReadsOwnClock reports whether a trigger's function lacks that form, as one does that an earlier release stored on a lone shard.
func (p *Planner) ReadsOwnClock(scope Scope, f *catalog.Function) bool {
	return f.Language == "plpgsql" && shareClock(naming.New(p.cache.indexOf(scope.Catalog), scope), lexer.Tokenize(f.Body)) != f.Body
}

// shareClock returns the body of a trigger's function in the form of sharedClockPrefix.
func shareClock(n naming.Names, p lexer.Phrase) string {
	return replaceClocks(p, func(use clockUse) string {
		before := p.Body[:use.Start]
		shared := strings.HasSuffix(before, sharedClockPrefix) || strings.HasSuffix(before, hardenedClockEnd)
		mayBeUsers := p.Word(use.first+1) == "(" && n.Functions[use.name] != nil
		if use.name == "statement_timestamp" || shared || mayBeUsers || mayBeTable(p, use.first) {
			return p.Body[use.Start:use.End]
		}
		value := sharedClockPrefix + "pg_catalog.now())" + use.cast
		return terse.Choose(inQuery(p, use.first), use.named(value), value)
	})
}

// inQuery reports whether a token may be among a query's columns, where its name matters. Elsewhere
// a subquery would only keep PL/pgSQL from its fast path.
func inQuery(p lexer.Phrase, token int) bool {
	for ; token >= 0 && p.Word(token) != ";"; token-- {
		if word := p.Word(token); word == "select" || word == "returning" {
			return true
		}
	}
	return false
}

// mayBeTable reports whether a token may begin an item of FROM.
func mayBeTable(p lexer.Phrase, token int) bool {
	if p.Word(token-3) == "rows" && p.Word(token-2) == "from" {
		return true
	}
	if !slices.Contains([]string{"from", "join", "lateral", "using", ","}, p.Word(token-1)) || p.Word(token-2) == "distinct" {
		return false
	}
	listed := false
	for depth, i := 0, token-1; i >= 0 && depth >= 0 && p.Word(i) != ";"; i-- {
		switch word := p.Word(i); {
		case word == ")" || word == "(":
			depth += terse.Choose(word == ")", 1, -1)
		case depth > 0:
		case word == "from" || word == "using":
			listed = true
		case word == "select" || word == "perform" || word == "update" || word == "delete" || word == "merge":
			return listed
		case word == "returning" || word == "by":
			return false
		}
	}
	return false
}

// isSharedClock recognizes what shareClock writes.
func isSharedClock(node *pg.CoalesceExpr) bool {
	if len(node.GetArgs()) != 2 || ast.NameOf(node.GetArgs()[1].GetFuncCall().GetFuncname()).Builtin() != "now" {
		return false
	}
	call := node.GetArgs()[0].GetTypeCast().GetArg().GetAExpr().GetLexpr().GetFuncCall()
	return slices.ContainsFunc(call.GetArgs(), func(arg *pg.Node) bool { return ast.TextOf(arg.GetAConst()) == SharedClockSetting })
}
