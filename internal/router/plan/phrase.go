package plan

import (
	"slices"
)

// phrase is a run of tokens in a body of PL/pgSQL or SQL. PostgreSQL's own
// parser of PL/pgSQL needs its catalogs, and little is wanted of it: the SQL in
// the body, and which variables get its results. A body that is not valid
// never runs, so it doesn't matter what is made of one.
type phrase struct {
	body   string
	tokens []token
}

func (p phrase) empty() bool { return len(p.tokens) == 0 }

// word returns a token's text in lower case, or "" past the end.
func (p phrase) word(i int) string {
	if i < 0 || i >= len(p.tokens) {
		return ""
	}
	text := p.body[p.tokens[i].start:p.tokens[i].end]
	return choose(p.tokens[i].kind == tokenWord, lowerASCII(text[:min(len(text), maxNameBytes)]), text)
}

// name reads a token as an identifier.
func (p phrase) name(i int) string { return append(splitSearchPath(p.word(i)), "")[0] }

func (p phrase) from(i int) phrase { return phrase{p.body, p.tokens[min(i, len(p.tokens)):]} }

func (p phrase) upTo(i int) phrase { return phrase{p.body, p.tokens[:i]} }

func (p phrase) String() string {
	if p.empty() {
		return ""
	}
	return p.body[p.tokens[0].start:p.tokens[len(p.tokens)-1].end]
}

// cut splits the phrase at the first of some words outside brackets.
func (p phrase) cut(words ...string) (before, after phrase) {
	for i, depth := 0, 0; i < len(p.tokens); i++ {
		switch word := p.word(i); {
		case depth == 0 && slices.Contains(words, word):
			return p.upTo(i), p.from(i + 1)
		case word == "(" || word == "[":
			depth++
		case word == ")" || word == "]":
			depth--
		}
	}
	return p, p.from(len(p.tokens))
}

// without drops any of some words from the start.
func (p phrase) without(words ...string) phrase {
	for slices.Contains(words, p.word(0)) {
		p = p.from(1)
	}
	return p
}

// dotted reads a name such as a.b from the start.
func (p phrase) dotted() (parts []string, rest phrase) {
	for parts = []string{p.name(0)}; p.word(1) == "."; parts = append(parts, p.name(0)) {
		p = p.from(2)
	}
	return parts, p.from(1)
}

func tokenize(text string) phrase {
	p, l := phrase{body: text}, lexer{sql: text}
	for t := l.next(); t.kind != tokenEnd; t = l.next() {
		p.tokens = append(p.tokens, t)
	}
	return p
}

// Mentions reports whether a text has an identifier, outside its strings and comments.
func Mentions(sql, name string) bool {
	p := tokenize(sql)
	for i := range p.tokens {
		if word := p.word(i); word == name || word == `"`+name+`"` {
			return true
		}
	}
	return false
}
