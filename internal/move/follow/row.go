package follow

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// row has the text of each of a table's columns, or nil for NULL.
type row []*string

func newRow(values [][]byte) row {
	r := make(row, len(values))
	for i, value := range values {
		if value != nil {
			r[i] = new(string(value))
		}
	}
	return r
}

var (
	copyEscapes   = strings.NewReplacer(`\`, `\\`, "\t", `\t`, "\n", `\n`, "\r", `\r`)
	recordEscapes = strings.NewReplacer(`\`, `\\`, `"`, `""`)
)

// line is the row as COPY takes it.
func (r row) line() string { return r.join("\t", `\N`, copyEscapes.Replace) + "\n" }

// digest is a hash of the row as PostgreSQL writes a record.
func (r row) digest() string {
	sum := sha256.Sum256([]byte("(" + r.join(",", "", func(value string) string {
		if value == "" || strings.ContainsAny(value, "\"\\(), \t\n\v\f\r") {
			return `"` + recordEscapes.Replace(value) + `"`
		}
		return value
	}) + ")"))
	return hex.EncodeToString(sum[:])
}

func (r row) join(between, null string, escape func(string) string) string {
	texts := make([]string, len(r))
	for i, value := range r {
		texts[i] = null
		if value != nil {
			texts[i] = escape(*value)
		}
	}
	return strings.Join(texts, between)
}

// size is about what it takes in memory.
func (r row) size() int {
	const overhead = 24
	size := overhead * len(r)
	for _, value := range r {
		if value != nil {
			size += len(*value)
		}
	}
	return size
}
