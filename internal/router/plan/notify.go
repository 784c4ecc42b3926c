package plan

import (
	"cmp"
	"slices"
	"strings"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/sql/lexer"
)

// callNotify returns a body of PL/pgSQL with a call of pg_notify for each NOTIFY, which would reach only its own backend's
// PostgreSQL. PERFORM would change FOUND. One that this misses is refused when the function is called.
func callNotify(p lexer.Phrase) string {
	var text strings.Builder
	copied, declaring := 0, false
	for i := range p.Tokens {
		starts := slices.Contains([]string{";", "begin", "then", "else", "loop"}, p.Word(i-1))
		if declaring {
			declaring = p.Word(i) != "begin" || p.Word(i-1) != ";" && p.Word(i-1) != "declare"
		} else {
			declaring = p.Word(i) == "declare" && (starts || i == 0 || p.Word(i-1) == ">>" || p.Word(i-3) == "#")
		}
		if declaring || !starts || p.Word(i) != "notify" {
			continue
		}
		last, payload := i+1, ""
		if p.Word(i+2) == "," && lexer.IsString(p.Word(i+3)) {
			last, payload = i+3, p.Word(i+3)
		}
		if p.Word(last+1) != ";" || !lexer.IsLetter(p.Word(i + 1)[0]) && p.Word(i + 1)[0] != '"' || p.Word(i+1) == "end" {
			continue
		}
		text.WriteString(p.Body[copied:p.Tokens[i].Start])
		text.WriteString("IF pg_catalog.pg_notify(" + pgsql.Literal(p.Name(i+1)) + ", " + cmp.Or(payload, "''") + ") IS NULL THEN END IF")
		copied = p.Tokens[last].End
	}
	return text.String() + p.Body[copied:]
}
