package plan

import (
	"slices"
	"unicode/utf8"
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
	l := insertLayout{phrase: tokenize(sql)}
	l.tokens = slices.DeleteFunc(l.tokens, func(t token) bool { return sql[t.start] == ';' })
	first, end := 0, len(l.tokens)
	if l.word(0) == "copy" {
		if l.word(1) != "(" { // its node pauses it at its first output, which comes at once
			return &Pausing{SQL: sql}
		}
		for to := range l.outside(1, end) {
			first, end = 2, to-1
			break
		}
	}
	if l.modifiesInWith() {
		return nil
	}
	return l.pauseWithin(first, end)
}

// PauseTriggers has an INSERT, UPDATE or DELETE wait before its AFTER triggers, and between any cascades, also under EXPLAIN or COPY. It returns nil for any other statement.
func PauseTriggers(sql string, cascades bool) *Pausing {
	l, p, query := insertLayout{phrase: tokenize(sql)}, &Pausing{SQL: sql}, choose(cascades, roundsQuery, pauseQuery)
	l.tokens = slices.DeleteFunc(l.tokens, func(t token) bool { return sql[t.start] == ';' })
	for i := range l.outside(choose(l.word(0) == "copy" && l.word(1) == "(", 2, 0), len(l.tokens)) {
		switch l.word(i) {
		case "explain", "analyze", "analyse", "verbose":
		case "insert", "update", "delete":
			p.add(l.tokens[i].start, " WITH "+query+" ")
			return p
		case "with":
			recursive := l.word(i+1) == "recursive" && l.word(i+2) != "as" && l.word(i+2) != "("
			p.add(l.tokens[choose(recursive, i+1, i)].end, " "+query+", ")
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
	l := insertLayout{phrase: tokenize(sql)}
	l.tokens = slices.DeleteFunc(l.tokens, func(t token) bool { return sql[t.start] == ';' })
	sql = sql[:l.tokens[len(l.tokens)-1].end]
	for i := range l.outside(0, len(l.tokens)) {
		if at := l.tokens[i].end; l.word(i) == "where" && l.word(i-1) != "." {
			return sql[:at] + " " + volatile + " AND (" + sql[at:] + ")"
		}
	}
	return sql + " WHERE " + volatile
}

// ModifiesInWith reports whether a statement has a WITH query that writes. That runs even
// if the rest finds no rows, and gives a SELECT its snapshot only as it runs.
func ModifiesInWith(sql string) bool { return insertLayout{phrase: tokenize(sql)}.modifiesInWith() }

func (l insertLayout) modifiesInWith() bool {
	for i := range l.tokens {
		if l.word(i-1) == "(" && l.word(i-2) != "copy" && slices.Contains([]string{"insert", "update", "delete", "merge"}, l.word(i)) {
			return true
		}
	}
	return false
}

// pauseWithin adds the call to the statement or the query that a range of tokens holds.
func (l insertLayout) pauseWithin(first, end int) *Pausing {
	reads, where, table := false, 0, 0
	for i := range l.outside(first, end) {
		word := l.word(i)
		if l.word(i-1) == "as" {
			continue
		}
		if reads && l.endsCondition(i) {
			end = i
			break
		}
		switch {
		case word == "where":
			where = i
		case word == "table":
			reads, table = true, i
		case word == "from" && l.word(i-1) != "distinct", word == "update" && l.word(i-1) != "do":
			reads = true
		}
	}
	if !reads {
		if first, end = l.bracketedQuery(first, end); first < end {
			return l.pauseWithin(first, end)
		}
		return nil
	}
	p, last := &Pausing{SQL: l.body}, l.tokens[end-1].end
	switch {
	case table > 0:
		p.add(last, ") AS zoneproof_source WHERE "+pauseCondition+" ")
		p.add(l.tokens[table].start, "SELECT * FROM (")
	case where == 0:
		p.add(last, " WHERE "+pauseCondition+" ")
	default:
		p.add(last, ") ")
		p.add(l.tokens[where].end, " "+pauseCondition+" AND (")
	}
	return p
}

// bracketedQuery returns what is inside the brackets of the query that gives a statement its rows, or an empty range.
func (l insertLayout) bracketedQuery(first, end int) (int, int) {
	for i, depth, opened := first, 0, 0; i < end; i++ {
		switch word := l.word(i); {
		case word == "(":
			if depth++; depth == 1 {
				opened = i
			}
		case word == ")":
			isQuery := slices.Contains([]string{"(", "select", "table", "with"}, l.word(opened+1))
			if depth--; depth == 0 && isQuery && l.word(opened-1) != "as" && l.word(opened-1) != "materialized" {
				return opened + 1, i
			}
		case depth == 0 && l.word(i-1) != "." && (word == "select" || word == "values" || l.endsCondition(i)):
			return 0, 0
		}
	}
	return 0, 0
}

// endsCondition reports whether a token begins a clause that comes after WHERE.
func (l insertLayout) endsCondition(i int) bool {
	switch l.word(i) {
	case "returning", "having", "window", "order", "limit", "offset", "fetch":
		return true
	case "group":
		return l.word(i+1) == "by"
	case "for":
		return l.word(i-1) != "collation"
	case "on":
		return l.word(i+1) == "conflict" && slices.Contains([]string{"(", "on", "do"}, l.word(i+2))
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
