package plan

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

var (
	// dynamicSet matches the start of a SET or RESET, up to the end of its name if the literal has that.
	dynamicSet = regexp.MustCompile(`(?i)^\s*(set|reset)\s+(?:(local)\s+|session\s+)?(?:(time\s+zone|[a-z_][a-z0-9_.]*)[\s=])?`)
	timeZone   = regexp.MustCompile(`^time\s`)
	// sessionSQL matches a value, quoted or not, that is SQL which works on the session.
	sessionSQL = regexp.MustCompile(`(?i)(^|^e?'|^\$\w*\$|;)\s*(set\s+((local|session)\s+)?(time\s+zone\s|[\w."]+\s*(=|\sto\s))|reset\s+[\w."]+\s*($|[;'$]))` +
		`|\b(set_config|pg_(try_)?advisory_\w+)\s*\(`)

	errSessionSQL = unsupported("passing SQL that changes a setting or uses an advisory lock to code that runs dynamic SQL",
		"Send it as a statement of its own.")
)

// CheckDynamicArguments refuses to give a plan with Dynamic a text whose effect would stay on one backend.
func (p *Plan) CheckDynamicArguments(sql string, params [][]byte) error {
	if p.Tag != "SELECT" && p.Tag != "CALL" {
		return nil
	}
	given := slices.ContainsFunc(params, sessionSQL.Match) || slices.ContainsFunc(tokenize(sql).tokens, func(t token) bool {
		return isString(sql[t.start:t.end]) && sessionSQL.MatchString(sql[t.start:t.end])
	})
	return choose(given, errSessionSQL, nil)
}

func hasSessionSQL[M proto.Message](node M) bool {
	text, found := any(node).(*pg.A_Const)
	found = found && sessionSQL.MatchString(text.GetSval().GetSval())
	eachChild(node, func(child proto.Message) { found = found || hasSessionSQL(child) })
	return found
}

// readExecuted reads what the literals show of each dynamic statement, once all assignments are known.
func (f *frame) readExecuted() {
	starts, calls := map[*variable]bool{}, map[*variable]bool{}
	for _, text := range f.executed {
		f.noteDynamicSet(text, starts)
		f.noteDynamicCalls(text, calls)
	}
}

// noteDynamicSet reads dynamic SQL whose first literal shows it to be a SET, as in
// EXECUTE format('SET app.tenant = %L', tenant). That literal may come through variables.
func (f *frame) noteDynamicSet(text phrase, seen map[*variable]bool) {
	for i, t := range text.tokens {
		if word := text.body[t.start:t.end]; isString(word) {
			f.noteSetLiteral(word)
			return
		}
		if v := f.variables[text.name(i)]; v != nil && len(f.assigned[v]) > 0 {
			f.follow(v, seen, f.noteDynamicSet)
			return
		}
	}
}

// noteDynamicCalls looks in all of its literals for calls that work on the session.
func (f *frame) noteDynamicCalls(text phrase, seen map[*variable]bool) {
	for i := range text.tokens {
		switch word := lowerASCII(text.word(i)); {
		case !isString(word):
			f.follow(f.variables[text.name(i)], seen, f.noteDynamicCalls)
		case strings.Contains(word, "advisory_xact_lock"):
			f.advisory = true
		case strings.Contains(word, "_advisory_lock") || strings.Contains(word, "_advisory_unlock"):
			f.err = errSessionLock
		case strings.Contains(word, "set_config"):
			f.err = errSetConfig
		}
	}
}

func (f *frame) follow(v *variable, seen map[*variable]bool, read func(phrase, map[*variable]bool)) {
	if v != nil && !seen[v] {
		seen[v] = true
		for _, text := range f.assigned[v] {
			read(tokenize(text), seen)
		}
	}
}

func (f *frame) noteSetLiteral(quoted string) {
	literal := f.caller.parseCode("SELECT " + quoted).GetSelectStmt().GetTargetList()
	if len(literal) != 1 {
		return
	}
	match := dynamicSet.FindStringSubmatch(textOf(literal[0].GetResTarget().GetVal().GetAConst()))
	if match == nil {
		return
	}
	name := choose(lowerASCII(match[1]) == "set", lowerASCII(match[3]), "")
	if name == "constraints" || name == "transaction" {
		return
	}
	a := newAnalysis(f.caller.reader, f.caller.names, &Statement{}, Plan{})
	a.frame = f
	a.changeSetting(choose(timeZone.MatchString(name), "timezone", name), match[2] != "")
	f.add(&a.effects)
}
