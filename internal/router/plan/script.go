package plan

import (
	"regexp"
	"strings"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/sql/effect"

	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/terse"
)

// script reads a body, and reports whether it understood all of it.
func (f *frame) script(body string) bool {
	if !f.caller.Spend(len(body)) {
		return false
	}
	p := lexer.Tokenize(body)
	for i := range p.Tokens {
		if strings.HasPrefix(lexer.LowerASCII(p.Word(i)), `u&"`) { // it can spell any name
			return false
		}
	}
	for ; p.Word(0) == "#"; p = p.From(3) {
		if p.Word(2) == "use_variable" {
			return false
		}
		f.shadowsColumns = f.shadowsColumns && p.Word(2) != "use_column"
	}
	for outermost := true; !p.Empty() && f.caller.Spend(1); {
		if p.Word(0) == "declare" && !f.plainSQL {
			p = f.declarations(p, outermost)
		}
		outermost = outermost && p.Word(0) == "<<"
		p = f.control(p)
	}
	return true
}

// exhaustion has the conditions that catch the error of a sequence with no more values.
var exhaustion = terse.SetOf(`others data_exception sequence_generator_limit_exceeded`)

// refusalCondition matches those that catch the error by which a shard refuses a write in users' code.
var refusalCondition = regexp.MustCompile(`^"?(assert_failure|plpgsql_error)"?$|['$]P000[04]['$]`)

// control reads what opens or divides a block, or else a statement, and returns the rest.
func (f *frame) control(p lexer.Phrase) (rest lexer.Phrase) {
	var head lexer.Phrase
	switch word := p.Word(0); word {
	case "<<":
		return p.From(3)
	case "begin":
		return p.From(terse.Choose(p.Word(1) == "atomic" && !f.shadowsColumns, 2, 1))
	case "loop", "else":
		return p.From(1)
	case "if", "elsif", "elseif", "when", "while":
		head, rest = p.From(1).Cut("then", "loop")
		for i := range head.Tokens {
			f.catchesExhaustion = f.catchesExhaustion || f.catches && exhaustion[head.Name(i)]
			f.catchesRefusals = f.catchesRefusals || f.catches && word == "when" && refusalCondition.MatchString(head.Word(i))
			f.catchesViolations = f.catchesViolations || f.catches && word == "when" && violationCondition.MatchString(head.Word(i))
		}
		f.expression(head)
	case "case":
		head, _ = p.From(1).Cut("when")
		f.expression(head)
		return p.From(1 + len(head.Tokens))
	case "for", "foreach":
		head, rest = p.From(1).Cut("loop")
		f.loop(head)
	default:
		if word == "exception" && p.Word(1) == "when" {
			f.catches = true
			return p.From(1)
		}
		head, rest = p.Cut(";")
		if !f.assignment(head) {
			f.command(head)
		}
	}
	return rest
}

func (f *frame) expression(p lexer.Phrase) []cell {
	if p.Empty() {
		return nil
	}
	return f.statement("SELECT " + p.String())
}

// expressions reads a list. An item may start with "name =".
func (f *frame) expressions(list lexer.Phrase, separators ...string) (row []cell) {
	for !list.Empty() {
		var item lexer.Phrase
		if item, list = list.Cut(separators...); item.Word(1) == "=" || item.Word(1) == ":=" || item.Word(1) == "=>" {
			item = item.From(2)
		}
		row = append(row, f.expression(item)...)
	}
	return row
}

func (f *frame) assignment(p lexer.Phrase) bool {
	parts, rest := p.Dotted()
	target := f.lookup(parts)
	value, ok := assignedValue(rest)
	switch {
	case target.variable != nil && rest.Word(0) == "[":
		f.expression(lexer.Tokenize(strings.Replace(p.String(), ":=", " =", 1)))
		target.assign(nil)
	case !ok:
		return false
	default:
		f.assignValue(target, value)
	}
	return true
}

// assignedValue returns what follows := or =. The lexer may have joined a sign to the latter.
func assignedValue(p lexer.Phrase) (value string, ok bool) {
	if value, ok = strings.CutPrefix(p.String(), ":="); ok {
		return value, true
	}
	return strings.CutPrefix(p.String(), "=")
}

func (f *frame) assignValue(target reference, expression string) {
	target.assign(asWhole(f.statementInto("SELECT "+expression, target)))
	f.assigned[target.variable] = append(f.assigned[target.variable], expression)
}

func asWhole(row []cell) []cell {
	if len(row) == 1 {
		row[0].name = wholeValue
	}
	return row
}

func (f *frame) returned(value lexer.Phrase) {
	if !value.Empty() {
		result := reference{variable: f.result}
		result.assign(asWhole(f.statementInto("SELECT "+value.String(), result)))
	}
}

func (f *frame) statementInto(sql string, targets ...reference) []cell {
	f.into = targets
	defer func() { f.into = nil }()
	return f.statement(sql)
}

func (f *frame) command(p lexer.Phrase) {
	switch rest := p.From(1); p.Word(0) {
	case "", "end", "null", "commit", "rollback":
	case "close":
		f.usesCursor = true
	case "perform":
		f.expression(rest)
	case "exit", "continue":
		_, condition := rest.Cut("when")
		f.expression(condition)
	case "raise", "assert":
		f.expressions(rest.Without("debug", "log", "info", "notice", "warning", "exception"), ",", "using")
	case "return":
		f.noteReturned(rest)
		if rest.Word(0) == "query" && len(rest.Tokens) > 1 {
			f.noteOpenedQuery(rest.From(1))
			f.returning = true
			f.query(rest.From(1))
			f.returning = false
		} else {
			f.returned(rest.Without("next"))
		}
	case "open":
		cursor, query := rest.Cut("for")
		f.opensCursor = true
		f.cursorArguments(cursor)
		f.noteOpenedQuery(query)
		f.cursorQuery(query)
	case "get":
		for i := range rest.Tokens {
			f.lookup([]string{rest.Name(i)}).assign(nil)
		}
	case "fetch", "move":
		f.usesCursor = true
		direction, _ := rest.Cut("from", "in", "into")
		f.expression(direction.Without("next", "prior", "first", "last", "absolute", "relative", "forward", "backward", "all"))
		_, into := rest.Cut("into")
		targets, _ := f.targets(into)
		assignRow(targets, nil)
	default:
		f.query(p)
	}
}

func (f *frame) cursorArguments(cursor lexer.Phrase) {
	if _, args := cursor.Cut("("); !args.Empty() {
		f.lookup([]string{cursor.Name(0)}).assign(f.expressions(args.UpTo(len(args.Tokens)-1), ","))
	}
}

// query reads SQL or an EXECUTE, either of which may have an INTO.
func (f *frame) query(p lexer.Phrase) {
	var targets []reference
	for i := range p.Tokens {
		if p.Word(i) == "into" && p.Word(i-1) != "insert" && p.Word(i-1) != "merge" {
			var rest lexer.Phrase
			targets, rest = f.targets(p.From(i + 1).Without("strict"))
			p = lexer.Tokenize(p.UpTo(i).String() + " " + rest.String())
			break
		}
	}
	assignRow(targets, f.queryInto(p, targets))
	if len(targets) == 1 && p.Word(0) == "select" {
		f.assigned[targets[0].variable] = append(f.assigned[targets[0].variable], p.String())
	}
}

func (f *frame) queryInto(p lexer.Phrase, targets []reference) []cell {
	switch {
	case p.Empty():
		return nil
	case p.Word(0) == "execute":
		return f.execute(p.From(1))
	}
	return f.statementInto(p.String(), targets...)
}

// execute can read only a text that is one literal.
func (f *frame) execute(p lexer.Phrase) []cell {
	text, arguments := p.Cut("using")
	using := append([]cell{}, f.expression(arguments)...)
	targets := f.caller.parseCode("SELECT " + text.String()).GetSelectStmt().GetTargetList()
	if len(text.Tokens) != 1 || len(targets) != 1 || targets[0].GetResTarget().GetVal().GetAConst() == nil {
		f.expression(text)
		f.Add(effect.Dynamic)
		f.executed = append(f.executed, text)
		return nil
	}
	f.using = using
	defer func() { f.using = nil }()
	return f.statement(ast.TextOf(targets[0].GetResTarget().GetVal().GetAConst()))
}

func (f *frame) targets(p lexer.Phrase) (targets []reference, rest lexer.Phrase) {
	for {
		var parts []string
		parts, p = p.Dotted()
		if targets = append(targets, f.lookup(parts)); p.Word(0) != "," {
			return targets, p
		}
		p = p.From(1)
	}
}

func assignRow(targets []reference, row []cell) {
	for i, target := range targets {
		target.assign(row[min(i, len(row)):])
	}
}

// loop reads what is between FOR or FOREACH and LOOP.
func (f *frame) loop(p lexer.Phrase) {
	head, source := p.Cut("in")
	targets, _ := f.targets(head)
	var row []cell
	switch _, upper := source.Cut(".."); {
	case source.Word(0) == "array":
		if row = f.statementInto("SELECT "+source.From(1).String(), targets[:min(1, len(targets))]...); len(row) == 1 && len(targets) == 1 {
			row[0].values = confine.AsElements(row[0].values)
		} else {
			row = nil
		}
	case !upper.Empty():
		f.expressions(source.Without("reverse"), "..", "by")
		f.counters = append(f.counters, head.Name(0))
	case f.variables[source.Name(0)] != nil:
		f.cursorArguments(source)
	default:
		row = f.queryInto(source, targets)
	}
	assignRow(targets, row)
}

// declarations reads up to the BEGIN of a block.
func (f *frame) declarations(p lexer.Phrase, outermost bool) lexer.Phrase {
	for p = p.Without("declare"); !p.Empty() && p.Word(0) != "begin"; p = p.Without("declare") {
		var declaration lexer.Phrase
		declaration, p = p.Cut(";")
		f.declaration(declaration.Name(0), declaration.From(1).Without("constant", "no", "scroll"), outermost)
	}
	return p
}

func (f *frame) declaration(name string, p lexer.Phrase, outermost bool) {
	switch p.Word(0) {
	case "alias":
		parts, _ := p.From(2).Dotted()
		f.AddIf(f.variables[name] != nil || !outermost, effect.Dynamic, effect.Undeclarable)
		f.variables[name] = f.lookup(parts).variable
	case "cursor":
		head, query := p.Cut("for", "is")
		for i := range head.Tokens {
			if head.Word(i-1) == "(" || head.Word(i-1) == "," {
				f.declare(head.Name(i), variable{time: f.formOfType(head.From(i + 1))})
			}
		}
		f.declare(name, variable{time: f.formOfCursor(head)})
		f.cursorQuery(query)
	default:
		end := 0
		for end < len(p.Tokens) && p.Word(end) != "default" && p.Word(end) != ":=" && p.Word(end)[0] != '=' {
			end++
		}
		typeName, _ := p.UpTo(end).Cut("not")
		f.runTypeCode(typeName)
		v := f.variableOfType(typeName)
		v.outermost, v.time = outermost, f.formOfType(typeName)
		v.integer, v.takesOIDs = f.numbersOfType(typeName)
		f.declare(name, v)
		if value, ok := assignedValue(p.From(end)); ok || end < len(p.Tokens) {
			f.assignValue(reference{variable: f.variables[name]}, terse.Choose(ok, value, p.From(end+1).String()))
		}
	}
}

var typeAliases = map[string]string{"smallint": "int2", "int": "int4", "integer": "int4", "bigint": "int8"}

// runTypeCode analyzes the checks and casts of a variable's type. For %TYPE, those of the whole row stand in.
func (f *frame) runTypeCode(p lexer.Phrase) {
	parts, _ := p.Dotted()
	for _, name := range parts {
		for _, code := range f.names.Functions[name] {
			if len(code.Params) == 0 && !code.Opaque {
				f.statement("SELECT NULL::" + pgsql.Qualified(code.Schema, code.Name))
			}
		}
	}
}

func (f *frame) variableOfType(p lexer.Phrase) variable {
	parts, rest := p.Dotted()
	last := len(parts) - 1
	switch suffix := rest.Word(0) + rest.Word(1) + rest.Word(2); {
	case last < 0:
	case suffix == "%type" && last > 0:
		if table := f.names.DottedRelation(parts[:last]); table != nil && table.Key == parts[last] {
			return variable{keyType: table.KeyType, cutBy: terse.Choose(table.KeyCuts, table, nil)}
		}
	case suffix == "" && (parts[last] == "oid" || objectTypes[parts[last]]):
		return variable{number: parts[last] == "oid", object: parts[last] != "oid"}
	case suffix == "" && last == 0 && parts[0] == "record":
		return variable{record: true}
	case suffix == "" && last == 0 && confine.KeyTypes[parts[0]]+confine.KeyTypes[typeAliases[parts[0]]] != "":
		return variable{keyType: confine.KeyTypes[parts[0]] + confine.KeyTypes[typeAliases[parts[0]]]}
	case suffix == "" || suffix == "%rowtype":
		return variable{rowType: f.names.DottedRelation(parts)}
	}
	return variable{}
}
