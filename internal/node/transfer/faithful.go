package transfer

import (
	"strings"

	"zoneproof/internal/sql/lexer"
)

// This file rewrites what PostgreSQL prints in one way, and would read back in another.

// body is an item of zoneproof.numbered_bodies.
type body struct{ Head, Named, Numbered string }

// faithful returns a dump whose statements read back as the trees that they were printed from.
func faithful(dump string, bodies []body) string {
	var script strings.Builder
	for _, statement := range statementsOf(dump) {
		for _, b := range bodies {
			if named := strings.TrimSuffix(statement, ";"); strings.HasPrefix(named, b.Head) && strings.HasSuffix(named, b.Named) {
				statement = strings.TrimSuffix(named, b.Named) + b.Numbered + ";"
			}
		}
		script.WriteString(keepShape(statement) + "\n")
	}
	return script.String()
}

// keepShape casts some expressions to their own types, which leaves no trace. Otherwise "(a AND b) AND c" would lose its brackets,
// and the cast of an ARRAY of varchar, which IN makes, would move to its elements. Such a check no longer matches a new partition's.
func keepShape(statement string) string {
	var kept strings.Builder
	words, done := lexer.Tokenize(statement), 0
	joiners := []string{""} // the last AND or OR directly inside each open bracket
	for i, token := range words.Tokens {
		cast, last := "", len(joiners)-1
		switch word := words.Word(i); {
		case word == "(":
			joiners = append(joiners, "")
		case word == "and" || word == "or":
			joiners[last] = word
		case word == ")" && last > 0:
			if joiners[last] != "" && joiners[last] == words.Word(i+1) {
				cast = "::boolean"
			}
			joiners = joiners[:last]
		case word == "]" && strings.HasSuffix(statement[:token.Start], "::character varying") && strings.HasPrefix(statement[token.End:], ")::") &&
			words.Word(words.Opening(i)-1) == "array":
			cast = "::character varying[]"
		}
		if cast != "" {
			kept.WriteString(statement[done:token.End] + cast)
			done = token.End
		}
	}
	return kept.String() + statement[done:]
}
