package inert

import (
	"bytes"
	"slices"
	"strings"
)

// clockWords are those by which an inert read can learn the time: the functions that
// tell it, and the types that read text such as 'now'. The others are volatile.
const clockWords = `age current_date current_time current_timestamp localtime localtimestamp
	statement_timestamp transaction_timestamp now today tomorrow yesterday
	date time timetz timestamp timestamptz daterange tsrange tstzrange datemultirange tsmultirange tstzmultirange`

var timeLiterals = [][]byte{[]byte("now"), []byte("today"), []byte("tomorrow"), []byte("yesterday")}

// Timeless reports whether one statement is inert and, with these parameters, reads no clock.
func (j *Judge) Timeless(sql string, values []byte) bool {
	if j.read(sql).hazards&^ofWrites != 0 {
		return false
	}
	if slices.ContainsFunc(j.clockOperators, func(name string) bool { return strings.Contains(sql, name) }) {
		return false
	}
	var buffer [256]byte
	folded := fold(buffer[:0], string(values))
	for _, literal := range timeLiterals {
		if bytes.Contains(folded, literal) {
			return false
		}
	}
	return true
}
