package plan

import "regexp"

var (
	// dynamicSet matches the start of a SET or RESET, up to the end of its name if the literal has that.
	dynamicSet = regexp.MustCompile(`(?i)^\s*(set|reset)\s+(?:(local)\s+|session\s+)?(?:(time\s+zone|[a-z_][a-z0-9_.]*)[\s=])?`)
	timeZone   = regexp.MustCompile(`^time\s`)
)

// readExecuted reads what the literals show of each dynamic statement, once all assignments are known.
func (f *frame) readExecuted() {
	seen := map[*variable]bool{}
	for _, text := range f.executed {
		f.noteDynamicSet(text, seen)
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
			f.follow(v, seen)
			return
		}
	}
}

func (f *frame) follow(v *variable, seen map[*variable]bool) {
	if !seen[v] {
		seen[v] = true
		for _, text := range f.assigned[v] {
			f.noteDynamicSet(tokenize(text), seen)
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
	a.changeSetting(SettingChange{Name: choose(timeZone.MatchString(name), "timezone", name), Local: match[2] != "", Dynamic: true})
	f.add(&a.effects)
}
