package timeword

import (
	"regexp"
	"slices"
	"strings"
)

// A zone such as FOO3BAR makes up one or two abbreviations, which PostgreSQL then takes in any time.

var anyWord = regexp.MustCompile(`[a-z]+`)

// MakesUpNames reports whether a value of TimeZone may have an abbreviation that [IsTime] doesn't know.
func MakesUpNames(zone string) bool {
	zone, _, _ = strings.Cut(zone, ",")
	if !strings.ContainsAny(zone, "0123456789") || strings.Contains(zone, "/") {
		return false
	}
	return slices.ContainsFunc(anyWord.FindAllString(strings.ToLower(zone), -1), func(word string) bool { return !slices.Contains(zones, word) })
}

// IsTimeInSomeZone is [IsTime] under any such zone. It holds for 'now playing' too.
func IsTimeInSomeZone(value string) bool {
	if !MayBeTime(value) {
		return false
	}
	madeUp := map[string]bool{}
	value = anyWord.ReplaceAllStringFunc(strings.ToLower(value), func(word string) string {
		if slices.Contains(words, word) || slices.Contains(keywords, word) || slices.Contains(zones, word) || wordless.MatchString(word) {
			return word
		}
		madeUp[word] = true
		return "utc"
	})
	return (len(madeUp) < 2 || len(madeUp) == 2 && isNested(value)) && IsTime(value)
}
