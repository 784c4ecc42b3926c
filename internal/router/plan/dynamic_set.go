package plan

import "regexp"

// dynamicSet matches the start of a SET or RESET, up to the end of its name if the literal has that.
var dynamicSet = regexp.MustCompile(`(?i)^\s*(set|reset)\s+(?:(local)\s+|session\s+)?(?:(time\s+zone|[a-z_][a-z0-9_.]*)[\s=])?`)

// noteDynamicSet reads dynamic SQL whose first literal shows it to be a SET, as in
// EXECUTE format('SET app.tenant = %L', tenant).
func (f *frame) noteDynamicSet(text phrase) {
	for _, t := range text.tokens {
		if t.kind != tokenString && text.body[t.start] != '$' {
			continue
		}
		literal := f.caller.parseCode("SELECT " + text.body[t.start:t.end]).GetSelectStmt().GetTargetList()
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
		return
	}
}

var timeZone = regexp.MustCompile(`^time\s`)
