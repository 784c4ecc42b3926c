// Package inert recognizes reads that can neither write nor leave anything in a
// session. They need no transaction block, tag or reset, which together cost
// PostgreSQL about three times as much as a point read itself.
//
// A SELECT has an effect only by locking or changing rows, which takes a
// keyword, or through a function. It reaches a function by naming it, by naming
// a view or a table with row security, or unnamed, as through an operator or an
// index. So a statement is inert if none of its words is such a keyword or name,
// and the database has no unnamed way to reach a function with effects. The
// test ignores quoting, and so errs only towards the slower path.
//
// A statement that changes rows is tame by the same test, if it also names no
// table with a trigger, a rule or a default that has effects. A transaction of
// tame statements needs a tag, but no reset.
package inert

import (
	"context"
	_ "embed"
	"fmt"
	"iter"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// PostgreSQL cuts a longer identifier short, so it could stand for another.
const maxWordBytes = 63

//go:embed hazards.sql
var hazardsSQL string

type hazard uint8

const (
	whenCalled hazard = 1 << iota
	anywhere
	writeKeyword
	whenWritten
	readsClock
)

// Judge knows one version of a database's schema.
type Judge struct {
	// hazards is nil if no statement can be trusted.
	hazards map[string]hazard
}

// Load reads the schema, on one of the node's own connections.
func Load(ctx context.Context, conn *pgconn.PgConn) (*Judge, error) {
	result := conn.ExecParams(ctx, hazardsSQL, nil, nil, nil, nil).Read()
	if result.Err != nil {
		return nil, fmt.Errorf("list what a read may not name: %w", result.Err)
	}
	hazards := map[string]hazard{}
	for _, keyword := range []string{"insert", "update", "delete", "merge", "into", "share"} {
		hazards[keyword] = writeKeyword
	}
	for _, word := range clockWords {
		hazards[word] = readsClock
	}
	for _, row := range result.Rows {
		kind, name := string(row[0]), string(row[1])
		found := false
		for start, end := range words(name) {
			word, level := string(fold(nil, name[start:end])), anywhere
			switch {
			case kind == "function" && end-start == len(name):
				level = whenCalled
			case kind == "written":
				level = whenWritten
			case kind == "clock":
				level = readsClock
			}
			hazards[word], found = hazards[word]|level, true
		}
		if !found && kind != "clock" {
			return &Judge{}, nil
		}
	}
	return &Judge{hazards}, nil
}

// Inert reports whether one statement is sure to have no effect.
func (j *Judge) Inert(sql string) bool { return j.hazardsOf(sql)&^(whenWritten|readsClock) == 0 }

// Tame reports whether one statement is sure to have no effect but on rows.
func (j *Judge) Tame(sql string) bool {
	found := j.hazardsOf(sql) &^ readsClock
	return found&anywhere == 0 && found != writeKeyword|whenWritten
}

// hazardsOf counts a function that is called, and all that it can't read, as anywhere.
func (j *Judge) hazardsOf(sql string) (found hazard) {
	sql = skipComments(sql)
	if j.hazards == nil || strings.Contains(sql, `&"`) { // U&"..." can spell any name
		return anywhere
	}
	commented := strings.Contains(sql, "--") || strings.Contains(sql, "/*")
	var buffer [maxWordBytes]byte
	known := false
	for start, end := range words(sql) {
		if end-start > maxWordBytes {
			return anywhere
		}
		word := fold(buffer[:0], sql[start:end])
		level := j.hazards[string(word)]
		if start == 0 {
			known = string(word) == "select" || string(word) == "with" || level&writeKeyword != 0
		}
		if !known || level&anywhere != 0 || (level&whenCalled != 0 && (commented || mayBeCall(sql[:start], sql[end:]))) {
			return anywhere
		}
		found |= level &^ whenCalled
	}
	if !known {
		return anywhere
	}
	return found
}

const spaces = " \t\n\r\f\v"

// mayBeCall allows for x.f, which means f(x).
func mayBeCall(before, after string) bool {
	return strings.HasPrefix(strings.TrimLeft(after, spaces+`"`), "(") || strings.HasSuffix(strings.TrimRight(before, spaces+`"`), ".")
}

// skipComments finds the first token. It gives up, and returns "", at a nested comment.
func skipComments(sql string) string {
	for {
		switch sql = strings.TrimLeft(sql, spaces); {
		case strings.HasPrefix(sql, "--"):
			end := strings.IndexAny(sql, "\n\r")
			if end < 0 {
				return ""
			}
			sql = sql[end:]
		case strings.HasPrefix(sql, "/*"):
			comment, rest, _ := strings.Cut(sql[2:], "*/")
			if strings.Contains(comment+"*", "/*") {
				return ""
			}
			sql = rest
		default:
			return sql
		}
	}
}

// words yields the bounds of each run of bytes that an identifier can hold, bar '$'.
func words(text string) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		start := 0
		for i := 0; i <= len(text); i++ {
			if i < len(text) && inWord(text[i]) {
				continue
			}
			if i > start && !yield(start, i) {
				return
			}
			start = i + 1
		}
	}
}

func inWord(c byte) bool {
	return c >= 0x80 || c == '_' || ('0' <= c && c <= '9') || ('a' <= c|0x20 && c|0x20 <= 'z')
}

// fold appends a word in lower case. In UTF-8, PostgreSQL folds only ASCII.
func fold(to []byte, word string) []byte {
	for _, c := range []byte(word) {
		if 'A' <= c && c <= 'Z' {
			c |= 0x20
		}
		to = append(to, c)
	}
	return to
}
