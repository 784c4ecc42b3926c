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
// table with a trigger, a rule or a default that has effects. A default may draw
// from a sequence, and a trigger may change its own row. A transaction of tame
// statements needs a tag, but no reset. journal/decisions/tame.md has the proof.
package inert

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/memo"
	"zoneproof/internal/sql/timeword"
)

// PostgreSQL cuts a longer identifier short, so it could stand for another.
const maxWordBytes = 63

type hazard uint16

const (
	whenCalled hazard = 1 << iota
	anywhere
	writeKeyword
	readsClock
	// varies marks a volatile function that has no effect.
	varies
	whenWritten
	// triggered marks a table with a tame trigger, and numbered one with a default that draws from a sequence.
	triggered
	numbered
	fillsDefaults

	// ofWrites mean nothing without a writeKeyword.
	ofWrites = whenWritten | triggered | numbered | fillsDefaults
)

// kinds are those of the rows of readNames.
var kinds = map[string]hazard{
	"function": whenCalled, "varies": varies, "relation": anywhere, "unnamed": anywhere, "clock": readsClock,
	"written": whenWritten, "trigger": triggered, "numbered": numbered, "place": 0,
}

// meaning is that of a word, or of all the words of a statement.
type meaning struct {
	hazards hazard
	places  Places
}

func (m meaning) has(all hazard) bool { return m.hazards&all == all }

func (m meaning) tame() bool { return !m.has(anywhere) && !m.has(writeKeyword|whenWritten) }

func (m meaning) and(other meaning) meaning {
	return meaning{m.hazards | other.hazards, m.places | other.places}
}

// Judge knows one version of a database's schema.
type Judge struct {
	// words is nil if no statement can be trusted.
	words map[string]meaning
	// unnamed has the tables whose names have no word.
	unnamed Places
	// clockOperators may read the clock. Their names have no word.
	clockOperators []string
	// statements is nil until all words are known.
	statements *memo.Table[meaning]
}

// Load reads the schema, on one of the node's own connections.
func Load(ctx context.Context, conn *pgconn.PgConn) (*Judge, error) {
	rows, err := readNames(ctx, conn)
	if err != nil {
		return nil, fmt.Errorf("list what a read may not name: %w", err)
	}
	j := &Judge{words: map[string]meaning{"insert": {hazards: writeKeyword | fillsDefaults}, "default": {hazards: fillsDefaults}}}
	j.learn("update delete merge into share", meaning{hazards: writeKeyword})
	j.learn(clockWords, meaning{hazards: readsClock})
	for _, row := range rows {
		if string(row[0]) == "clock operator" {
			j.clockOperators = append(j.clockOperators, string(row[1]))
			continue
		}
		name, m := string(row[1]), meaning{kinds[string(row[0])], Places(binary.BigEndian.Uint64(row[2]))}
		if m.hazards == triggered && !j.keepsToRow(string(row[3])) {
			m.hazards = whenWritten
		}
		if sure := beforeACut(name); sure != name { // no statement that may name it is trusted
			name, m.hazards = sure, anywhere
		}
		if !j.learn(name, m) {
			if j.unnamed |= m.places; m.hazards&^readsClock != 0 {
				return &Judge{}, nil
			}
		}
	}
	j.statements = new(memo.Table[meaning])
	return j, nil
}

// beforeACut drops a name's last word, if PostgreSQL may have cut that short and a statement's could still be within maxWordBytes.
func beforeACut(name string) string {
	for start, end := range words(name) {
		if start > 0 && end == len(name) && end > maxWordBytes-utf8.UTFMax {
			return name[:start]
		}
	}
	return name
}

// learn gives a meaning to each word of a name, and reports whether it has any.
func (j *Judge) learn(name string, m meaning) (found bool) {
	for start, end := range words(name) {
		if m.hazards == whenCalled && end-start < len(name) {
			m.hazards = anywhere
		}
		word := string(fold(nil, name[start:end]))
		j.words[word], found = j.words[word].and(m), true
	}
	return found
}

// Inert reports whether one statement is sure to have no effect.
func (j *Judge) Inert(sql string) bool { return j.read(sql).hazards&^(ofWrites|readsClock) == 0 }

// Tame reports whether one statement is sure to have no effect but on rows and sequences.
func (j *Judge) Tame(sql string) bool { return j.read(sql).tame() }

// RunsCode is false only of a statement that is sure to run no function of a user's.
func (j *Judge) RunsCode(sql string) bool {
	found := j.read(sql)
	return !found.tame() || found.has(writeKeyword|triggered)
}

func (j *Judge) read(sql string) meaning {
	if j.statements == nil {
		return j.scan(sql)
	}
	return j.statements.Get(sql, j.scan)
}

// scan counts a function that is called, and all that it can't read, as anywhere.
func (j *Judge) scan(sql string) (found meaning) {
	unknown := meaning{hazards: anywhere}
	sql = skipComments(sql)
	if j.words == nil || strings.Contains(sql, `&"`) { // U&"..." can spell any name
		return unknown
	}
	commented := strings.Contains(sql, "--") || strings.Contains(sql, "/*")
	var buffer [maxWordBytes]byte
	known := false
	for start, end := range words(sql) {
		if end-start > maxWordBytes {
			return unknown
		}
		word := fold(buffer[:0], sql[start:end])
		m := j.words[string(word)]
		if start == 0 {
			known = string(word) == "select" || string(word) == "with" || m.has(writeKeyword)
		}
		if !known || m.has(anywhere) || (m.has(whenCalled) && (commented || mayBeCall(sql[:start], sql[end:]))) {
			return unknown
		}
		m.hazards &^= whenCalled
		found = found.and(m)
	}
	if !known {
		return unknown
	}
	if timeword.MayBeInSQL(sql) {
		found.hazards |= readsClock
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
