package plan

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"zoneproof/internal/catalog"
)

// PostgreSQL validates a constraint inside the DDL that adds it. So the router gives each reading of the time in
// it to a stand-in, which returns the shared time. The shard stores the constraint without them, and refuses one
// in which the router has missed a reading.

// DDLStartSetting holds the time at which such DDL began.
const DDLStartSetting = ownSchema + ".ddl_start"

var timedCheck = regexp.MustCompile(`(?is)\bcheck\b.*\b(now"?\s*\(|age"?\s*\(|current_(date|time)|localtime|(transaction|statement)_timestamp)`)

// MayValidateTimes reports whether DDL may judge existing rows by a constraint that reads the time.
func (p *Plan) MayValidateTimes(sql string, under *catalog.Catalog) bool {
	if p.Kind != DDL || !under.ChecksTime && !timedCheck.MatchString(sql) {
		return false
	}
	words := tokenize(sql)
	return p.IsBlock() || words.word(0) == "alter" && (words.word(1) == "table" || words.word(1) == "domain")
}

// MarkChecks returns such DDL with the stand-ins.
func MarkChecks(sql string, under *catalog.Catalog) string {
	p := tokenize(sql)
	if p.word(0) != "do" {
		return p.markChecks(under)
	}
	for _, t := range p.tokens {
		if literal := sql[t.start:t.end]; literal[0] == '$' && isString(literal) {
			tag := strings.IndexByte(literal[1:], '$') + 2
			return sql[:t.start+tag] + tokenize(sql[t.start+tag:t.end-tag]).markChecks(under) + sql[t.end-tag:]
		}
	}
	return sql
}

func (p phrase) markChecks(under *catalog.Catalog) string {
	checked := make([]bool, len(p.tokens))
	for i := range p.tokens {
		if !checked[i] && p.word(i) == "check" && p.word(i+1) == "(" && p.word(i-1) != "with" { // which is a policy's
			for inside := range p.from(i + 2).upToClose().tokens {
				checked[i+2+inside] = true
			}
		}
	}
	return p.replaceClocks(func(use clockUse) string {
		reading := p.body[use.Start:use.End]
		mayBeUsers := p.word(use.first+1) == "(" && slices.ContainsFunc(under.Functions, func(f catalog.Function) bool { return f.Name == use.name })
		if !checked[use.first] || mayBeUsers || use.name == "current_date" {
			return reading
		}
		return fmt.Sprintf(" %s.stand_in_%s(%s)", ownSchema, use.standIn(), reading)
	})
}

// standIn returns the end of that function's name.
func (use clockUse) standIn() string {
	const mostDigits = 6
	if use.name == "statement_timestamp" {
		return "statement"
	}
	digits, err := strconv.Atoi(strings.Trim(use.precision, "()"))
	return fmt.Sprint(clockTypes[use.name], "_", choose(err == nil, min(digits, mostDigits), mostDigits))
}
