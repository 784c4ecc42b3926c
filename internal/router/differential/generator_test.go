package differential

import (
	_ "embed"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

//go:embed testdata/grammar.txt
var grammarText string

var (
	grammar     = parseGrammar(grammarText)
	nonterminal = regexp.MustCompile(`<[a-z_]+=?>`)
	value       = regexp.MustCompile(`\?([0-9]+|'[^']*')`)
	brackets    = regexp.MustCompile(`\([^()]*\)`)
)

func parseGrammar(text string) map[string][]string {
	rules, name := map[string][]string{}, ""
	for line := range strings.Lines(text) {
		choice, indented := strings.CutPrefix(strings.TrimSuffix(line, "\n"), "  ")
		if !indented {
			name = strings.TrimSuffix(choice, ":")
			continue
		}
		weight := 1
		if count, rest, cut := strings.Cut(choice, "* "); cut && isNumber(count) {
			weight, _ = strconv.Atoi(count)
			choice = rest
		}
		rules[name] = append(rules[name], slices.Repeat([]string{choice}, weight)...)
	}
	return rules
}

func isNumber(text string) bool {
	_, err := strconv.Atoi(text)
	return err == nil
}

type generator struct {
	*rand.Rand
	rules map[string][]string
	same  map[string]string
}

func (g generator) expand(text string, depth int) string {
	return nonterminal.ReplaceAllStringFunc(text, func(name string) string {
		if chosen, ok := g.same[name]; ok {
			return chosen
		}
		choices := g.rules[strings.Trim(name, "<=>")]
		if depth > 7 {
			choices = choices[:1]
		}
		chosen := g.expand(choices[g.IntN(len(choices))], depth+1)
		if strings.HasSuffix(name, "=>") {
			g.same[name] = chosen
		}
		return chosen
	})
}

// generate returns a statement of a rule, and a way to send it.
func generate(random *rand.Rand, rule string) request {
	text := generator{random, grammar, map[string]string{}}.expand("<"+rule+">", 0)
	extended := random.IntN(3) > 0
	r := bind(text, func() bool { return extended && random.IntN(4) != 0 })
	r.extended = extended
	r.binary, r.inBlock = r.extended && random.IntN(2) == 0, random.IntN(4) == 0
	if r.extended && !r.writes() && random.IntN(3) == 0 {
		r.pageRows = 1 + random.Uint32N(8)
	}
	return r
}

// bind makes each value that a rule has marked into a parameter or a literal.
func bind(text string, asParameter func() bool) (r request) {
	r.sql = value.ReplaceAllStringFunc(text, func(literal string) string {
		if !asParameter() {
			return literal[1:]
		}
		r.params = append(r.params, literal[1:])
		return "$" + strconv.Itoa(len(r.params))
	})
	return r
}

func (r request) writes() bool {
	return slices.ContainsFunc([]string{"INSERT ", "UPDATE", "DELETE ", "MERGE "}, func(word string) bool { return strings.Contains(r.sql, word) })
}

// ordered reports whether the statement's top level has ORDER BY.
func (r request) ordered() bool {
	top := r.sql
	for brackets.MatchString(top) {
		top = brackets.ReplaceAllString(top, "")
	}
	return strings.Contains(top, "ORDER BY")
}
