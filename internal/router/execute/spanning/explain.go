package spanning

import (
	"regexp"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/router/pgmsg"
)

// These match a line of a plan in any of its formats.
var (
	insertedCount    = regexp.MustCompile(`(?m)^ *["<]?Tuples.Inserted[":> ]+(\d+)`)
	conflictingCount = regexp.MustCompile(`(?m)^ *["<]?Conflicting.Tuples[":> ]+(\d+)`)
)

// recount mends the output of EXPLAIN ANALYZE, which takes a row that a trigger has skipped for inserted.
func (in *insertion) recount(proposed []batch) {
	skipped := 0
	for _, b := range proposed {
		for _, o := range b.list {
			if in.taken[o.Constraint][o.Key] {
				skipped++
			}
		}
	}
	addToFirst(in.output, insertedCount, -skipped)
	addToFirst(in.output, conflictingCount, skipped)
}

// addToFirst changes the count of a plan's top node.
func addToFirst(output pgmsg.Answers, count *regexp.Regexp, more int) {
	for i := range output {
		text := output[i : i+1].First()
		if at := count.FindSubmatchIndex(text); at != nil {
			n, _ := strconv.Atoi(string(text[at[2]:at[3]])) // it is all digits
			output[i] = pgmsg.Encode(nil, &pgproto3.DataRow{Values: [][]byte{slices.Concat(text[:at[2]], []byte(strconv.Itoa(n+more)), text[at[3]:])}})
			return
		}
	}
}
