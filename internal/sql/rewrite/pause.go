package rewrite

import (
	"slices"
	"unicode/utf8"

	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/terse"
)

// PostgreSQL evaluates such a condition once, before it reads any row.
const pauseCondition = "(SELECT zoneproof.pause())"

// PostgreSQL runs a WITH query that writes, and that nothing reads, after the rest of the statement and before its triggers.
const pauseQuery = "zoneproof_pause AS (INSERT INTO zoneproof.nowhere SELECT WHERE zoneproof.pause_triggers())"

// In its place, this one also pauses after each round of those triggers.
const roundsQuery = "zoneproof_pause AS (UPDATE zoneproof.own_round SET round = 1)"

// Pausing is a statement that has been given a call at which it waits for other shards.
type Pausing struct {
	SQL string
	// added has the place and the length of each addition to the text, in characters.
	added [][2]int
}

// Pause has a plain statement that writes, or a COPY TO, wait as soon as it has its snapshot. It returns nil if it finds no place for the call.
func Pause(sql string) *Pausing {
	l := lexer.Tokenize(sql)
	l.Tokens = slices.DeleteFunc(l.Tokens, func(t lexer.Token) bool { return sql[t.Start] == ';' })
	first, end := 0, len(l.Tokens)
	if l.Word(0) == "copy" {
		if l.Word(1) != "(" { // its node pauses it at its first output, which comes at once
			return &Pausing{SQL: sql}
		}
		for to := range l.Outside(1, end) {
			first, end = 2, to-1
			break
		}
	}
	if modifiesInWith(l) {
		return nil
	}
	return pauseWithin(l, first, end)
}

// PauseTriggers has an INSERT, UPDATE or DELETE wait before its AFTER triggers, and between any cascades, also under EXPLAIN or COPY. It returns nil for any other statement.
func PauseTriggers(sql string, cascades bool) *Pausing {
	return withQuery(sql, terse.Choose(cascades, roundsQuery, pauseQuery))
}

func withQuery(sql, query string) *Pausing {
	l, p := lexer.Tokenize(sql), &Pausing{SQL: sql}
	l.Tokens = slices.DeleteFunc(l.Tokens, func(t lexer.Token) bool { return sql[t.Start] == ';' })
	for i := range l.Outside(terse.Choose(l.Word(0) == "copy" && l.Word(1) == "(", 2, 0), len(l.Tokens)) {
		switch l.Word(i) {
		case "explain", "analyze", "analyse", "verbose":
		case "insert", "update", "delete":
			p.add(l.Tokens[i].Start, " WITH "+query+" ")
			return p
		case "with":
			recursive := l.Word(i+1) == "recursive" && l.Word(i+2) != "as" && l.Word(i+2) != "("
			p.add(l.Tokens[terse.Choose(recursive, i+1, i)].End, " "+query+", ")
			return p
		default:
			return nil
		}
	}
	return nil
}

// RowByRow has a COPY FROM store each row before it reads the next, as PostgreSQL does under a volatile condition.
func RowByRow(sql string) string {
	const volatile = "pg_catalog.clock_timestamp() IS NOT NULL"
	l := lexer.Tokenize(sql)
	l.Tokens = slices.DeleteFunc(l.Tokens, func(t lexer.Token) bool { return sql[t.Start] == ';' })
	sql = sql[:l.Tokens[len(l.Tokens)-1].End]
	for i := range l.Outside(0, len(l.Tokens)) {
		if at := l.Tokens[i].End; l.Word(i) == "where" && l.Word(i-1) != "." {
			return sql[:at] + " " + volatile + " AND (" + sql[at:] + ")"
		}
	}
	return sql + " WHERE " + volatile
}

// ModifiesInWith reports whether a statement has a WITH query that writes. That runs even
// if the rest finds no rows, and gives a SELECT its snapshot only as it runs.
func ModifiesInWith(sql string) bool {
	return modifiesInWith(lexer.Tokenize(sql))
}

func modifiesInWith(l lexer.Phrase) bool {
	for i := range l.Tokens {
		if l.Word(i-1) == "(" && l.Word(i-2) != "copy" && slices.Contains([]string{"insert", "update", "delete", "merge"}, l.Word(i)) {
			return true
		}
	}
	return false
}

// pauseWithin adds the call to the statement or the query that a range of tokens holds.
func pauseWithin(l lexer.Phrase, first, end int) *Pausing {
	reads, where, table := false, 0, 0
	for i := range l.Outside(first, end) {
		word := l.Word(i)
		if l.Word(i-1) == "as" {
			continue
		}
		if reads && endsCondition(l, i) {
			end = i
			break
		}
		switch {
		case word == "where":
			where = i
		case word == "table":
			reads, table = true, i
		case word == "from" && l.Word(i-1) != "distinct", word == "update" && l.Word(i-1) != "do":
			reads = true
		}
	}
	if !reads {
		if first, end = bracketedQuery(l, first, end); first < end {
			return pauseWithin(l, first, end)
		}
		return nil
	}
	p, last := &Pausing{SQL: l.Body}, l.Tokens[end-1].End
	switch {
	case table > 0:
		p.add(last, ") AS zoneproof_source WHERE "+pauseCondition+" ")
		p.add(l.Tokens[table].Start, "SELECT * FROM (")
	case where == 0:
		p.add(last, " WHERE "+pauseCondition+" ")
	default:
		p.add(last, ") ")
		p.add(l.Tokens[where].End, " "+pauseCondition+" AND (")
	}
	return p
}

// bracketedQuery returns what is inside the brackets of the query that gives a statement its rows, or an empty range.
func bracketedQuery(l lexer.Phrase, first, end int) (int, int) {
	for i, depth, opened := first, 0, 0; i < end; i++ {
		switch word := l.Word(i); {
		case word == "(":
			if depth++; depth == 1 {
				opened = i
			}
		case word == ")":
			isQuery := slices.Contains([]string{"(", "select", "table", "with"}, l.Word(opened+1))
			if depth--; depth == 0 && isQuery && l.Word(opened-1) != "as" && l.Word(opened-1) != "materialized" {
				return opened + 1, i
			}
		case depth == 0 && l.Word(i-1) != "." && (word == "select" || word == "values" || endsCondition(l, i)):
			return 0, 0
		}
	}
	return 0, 0
}

// endsCondition reports whether a token begins a clause that comes after WHERE.
func endsCondition(l lexer.Phrase, i int) bool {
	switch l.Word(i) {
	case "returning", "having", "window", "order", "limit", "offset", "fetch":
		return true
	case "group":
		return l.Word(i+1) == "by"
	case "for":
		return l.Word(i-1) != "collation"
	case "on":
		return l.Word(i+1) == "conflict" && slices.Contains([]string{"(", "on", "do"}, l.Word(i+2))
	}
	return false
}

// add must be called from the text's end to its start.
func (p *Pausing) add(at int, text string) {
	p.added = slices.Insert(p.added, 0, [2]int{utf8.RuneCountInString(p.SQL[:at]), len(text)})
	p.SQL = p.SQL[:at] + text + p.SQL[at:]
}

// Position moves the position of an error to the client's text.
func (p *Pausing) Position(position int32) int32 {
	for _, added := range p.added {
		if at := int32(added[0]); position > at {
			position = max(position-int32(added[1]), at+1)
		}
	}
	return position
}
