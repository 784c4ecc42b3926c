package lexer

import (
	"regexp"
	"strings"
)

// PostgreSQL ends a word of a time at anything but a letter, so it takes '10:00today', '_now' and 'now()'.
var timeWord = regexp.MustCompile(`(?i)[^a-z](now|today|tomorrow|yesterday)[^a-z]`)

// MaySpellClock is false only if none of a statement's strings would read the clock as a time, or as part of an
// array, range or row. One that has an escape, or comes in pieces, could spell anything.
func MaySpellClock(sql string) (may bool) {
	l := Lexer{SQL: sql, Between: func(_, _ int) { may = true }}
	for t := l.Next(); t.Kind != End && !may; t = l.Next() {
		if text := LowerASCII(sql[t.Start:t.End]); IsString(text) {
			may = text[0] == 'u' || text[0] == 'e' && strings.Contains(text, `\`) || timeWord.MatchString(text)
		}
	}
	return may
}
