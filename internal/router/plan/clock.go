package plan

import (
	"fmt"
	"strings"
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

// PinClock rewrites a statement whose plan has Clock, so that it gives the same
// times on any shard. Both are spelled as PostgreSQL reads a timestamptz.
func PinClock(sql, transactionStart, statementStart string) string {
	var pinned strings.Builder
	p, copied := tokenize(sql), 0
	for i := range p.tokens {
		name, first, last, precision := p.word(i), i, i, ""
		if unquoted := strings.Trim(name, `"`); isClockCall(unquoted) {
			name, last = choose(p.word(i+1)+p.word(i+2) == "()", unquoted, ""), i+2
			first -= choose(p.word(i-1) == "." && p.name(i-2) == systemSchema, 2, 0)
		} else if p.word(i+1) == "(" && p.word(i+3) == ")" {
			precision, last = "("+p.word(i+2)+")", i+3
		}
		if clockTypes[name] == "" || p.word(first-1) == "." || p.word(first-1) == "as" {
			continue
		}
		value := fmt.Sprintf(`'%s'::pg_catalog.timestamptz::pg_catalog.%q%s`,
			choose(name == "statement_timestamp", statementStart, transactionStart), clockTypes[name], precision)
		if p.word(0) != "call" { // which takes no subquery. One gives its column's name to the result.
			value = fmt.Sprintf("SELECT %s AS %q", value, name)
		}
		pinned.WriteString(sql[copied:p.tokens[first].start] + "(" + value + ")")
		copied = p.tokens[last].end
	}
	return pinned.String() + sql[copied:]
}
