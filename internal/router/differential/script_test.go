package differential

import (
	_ "embed"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/stop"
)

var (
	//go:embed testdata/scripts.txt
	scriptsText string
	//go:embed testdata/code_scripts.txt
	codeScriptsText string
	//go:embed testdata/scripts.sql
	scriptsSQL string

	scriptRules = parseGrammar(scriptsText + codeScriptsText)
	// pauses are where a router may be held, each with its greatest N.
	pauses = []race{
		{HoldsQuery: true, Point: stop.BeforeRequest, N: 2}, {HoldsQuery: true, Point: stop.BeforeRequest, N: 2},
		{HoldsQuery: true, Point: stop.BeforeRequest, N: 8}, {HoldsQuery: true, Point: stop.AfterLookup},
		{Point: stop.BeforeRequest, N: 8}, {Point: stop.AfterPrepare}, {Point: stop.AfterDecision},
	}
	// needsBlock has the rules that belong only inside a transaction block, or only outside.
	needsBlock = map[string]bool{"end": true, "savepoint": true, "cursor": true, "code_cursor": true, "begin": false, "race": false, "placing": false}
)

const (
	sessions                  = 3
	firstRows, firstFeatures  = 9, 5
	stepsOfScript, drawnTypes = 150, 3
)

// script is a schema with its rows, and what some sessions then do in turn.
type script struct {
	Tables []string
	// Rows has each table's, as lists of literals.
	Rows  map[string][]string
	Steps []step
	// OnReplicas has the sessions read replicas, with a token for all that any of them has committed.
	OnReplicas bool `json:",omitempty"`
}

// step is what one session sends before it waits for the answer.
type step struct {
	Rule    string
	Session int `json:",omitempty"`
	// SQL has several statements for a batch. Its marked values are parameters if it is Extended.
	SQL      []string
	Extended bool `json:",omitempty"`
	// Data is for COPY.
	Data string `json:",omitempty"`
	// Race, if set, makes it a write with a query beside it.
	Race *race `json:",omitempty"`
	// Refused says that the cluster refused it when the script was kept.
	Refused bool `json:",omitempty"`
}

// race holds a write or a query when it comes to a point that it has passed N times, and runs the other meanwhile.
type race struct {
	Query      string
	HoldsQuery bool `json:",omitempty"`
	Point      stop.Point
	N          int
}

// mix says what a script is about. It names the rule of its steps, and that whose choices all come before those, if there is one.
type mix struct{ step, setup string }

var plainMix, codeMix = mix{step: "step"}, mix{step: "code_step", setup: "code_setup"}

// drawScript first draws the columns' types. A rule of a type has its literals, no two of which are equal.
func drawScript(random *rand.Rand, m mix) script {
	rules := maps.Clone(scriptRules)
	rules["step"] = rules[m.step]
	var types []string
	for name := range scriptRules {
		if strings.HasPrefix(name, "type ") {
			types = append(types, name)
		}
	}
	slices.Sort(types)
	for i := range drawnTypes {
		name, column := types[random.IntN(len(types))], string(rune('x'+i))
		rules["type_"+column] = []string{strings.TrimPrefix(name, "type ")}
		for _, text := range rules[name] {
			literal := "'" + text + "'"
			rules[column] = append(rules[column], literal)
			rules["csv_"+column] = append(rules["csv_"+column], `"`+strings.ReplaceAll(text, `"`, `""`)+`"`)
			rules["equal"] = append(rules["equal"], column+" = ?"+literal)
		}
		rules[column] = append(rules[column], "NULL")
	}
	expand := func(text string) string { return generator{random, rules, map[string]string{}}.expand(text, 0) }

	s := script{Rows: map[string][]string{}, OnReplicas: random.IntN(3) == 0}
	for _, table := range scriptRules["any_table"] {
		s.Tables = append(s.Tables, strings.ReplaceAll(expand("<create>"), "TABLE_", table))
		for k := range firstRows {
			s.Rows[table] = append(s.Rows[table], expand(fmt.Sprintf("(%d, <small>, <x>, <y>, <z>)", k+1)))
		}
	}
	for _, rule := range slices.Concat([]string{"<place_r>", "<place_q>", "<place_p>", "<place_log>"}, slices.Repeat([]string{"<feature>"}, firstFeatures)) {
		s.Steps = append(s.Steps, step{Rule: strings.Trim(rule, "<>"), SQL: []string{expand(rule)}})
	}
	for _, sql := range scriptRules[m.setup] {
		s.Steps = append(s.Steps, step{Rule: m.setup, SQL: []string{expand(sql)}})
	}
	var inBlock [sessions]bool
	for session := range sessions {
		for _, sql := range scriptRules["prepare"] {
			s.Steps = append(s.Steps, step{Rule: "prepare", Session: session, SQL: []string{expand(sql)}})
		}
	}
	for session := 0; len(s.Steps) < stepsOfScript; {
		if random.IntN(3) == 0 {
			session = random.IntN(sessions)
		}
		st := drawStep(random, session, rules)
		if needed, matters := needsBlock[st.Rule]; !matters || needed == inBlock[session] {
			s.Steps = append(s.Steps, st)
			inBlock[session] = st.Rule == "begin" || inBlock[session] && st.Rule != "end"
		}
	}
	return s
}

func drawStep(random *rand.Rand, session int, rules map[string][]string) step {
	rule := rules["step"][random.IntN(len(rules["step"]))]
	if rule == "<race>" { // whose two sides should meet
		rules = maps.Clone(rules)
		one := []string{rules["table"][random.IntN(len(rules["table"]))]}
		rules["table"], rules["target"], rules["relation"] = one, one, append(slices.Repeat(one, 3), "<any_table>")
	}
	text := generator{random, rules, map[string]string{}}.expand(rule, 0)
	st := step{Rule: strings.Trim(rule, "<>"), Session: session, SQL: strings.Split(text, " | "), Extended: random.IntN(2) == 0}
	switch st.Rule {
	case "copy":
		st.SQL, st.Data, st.Extended = st.SQL[:1], strings.Join(st.SQL[1:], "\n"), false
	case "race":
		r := pauses[random.IntN(len(pauses))]
		r.Query, r.N = st.SQL[1], r.N-random.IntN(max(r.N, 1))
		st.SQL, st.Race = st.SQL[:1], &r
	case "feature", "prepared", "cursor", "code_cursor":
		st.Extended = false
	}
	return st
}

func (st step) messages() (all []pgproto3.FrontendMessage) {
	if !st.Extended {
		all = bind(strings.Join(st.SQL, "; "), func() bool { return false }).messages()
		if st.Data != "" {
			all = append(all, &pgproto3.CopyData{Data: []byte(st.Data + "\n")}, &pgproto3.CopyDone{})
		}
		return all
	}
	for _, sql := range st.SQL {
		r := bind(sql, func() bool { return true })
		r.extended = true
		one := r.messages()
		all = append(append(all, &pgproto3.Close{ObjectType: 'P', Name: "p"}), one[:len(one)-1]...)
	}
	return append(all, &pgproto3.Sync{})
}

func (st step) ordered() bool { return len(st.SQL) == 1 && request{sql: st.SQL[0]}.ordered() }

// places says that only a cluster can run it.
func (st step) places() bool { return strings.Contains(st.SQL[0], "zoneproof.") }

// onlyReads says that its answer can make no difference to a later one.
func (st step) onlyReads() bool { return st.Rule == "query" || st.Rule == "heard" }

func (s script) String() string {
	var text strings.Builder
	fmt.Fprintln(&text, strings.Join(s.Tables, ";\n"))
	if s.OnReplicas {
		fmt.Fprintln(&text, "on replicas")
	}
	for _, st := range s.Steps {
		fmt.Fprintf(&text, "%d %q", st.Session, st.SQL)
		if st.Extended {
			text.WriteString(" extended")
		}
		if st.Race != nil {
			fmt.Fprintf(&text, " beside %+v", *st.Race)
		}
		fmt.Fprintln(&text, "", st.Data)
	}
	return text.String()
}
