package schema

import (
	"strings"

	"zoneproof/internal/builtin"
)

// ofOneShard has the built-ins that the judge refuses. Not all of them can be wrapped.
var ofOneShard = []byte(strings.Join(builtin.NamesOf(builtin.OfOneShard), ","))

// BeginWatch has PostgreSQL show the tree of each statement that it parses. Its one value is for EndWatch.
func (k Key) BeginWatch() Call {
	return Call{SQL: "SELECT zoneproof.begin_watch($1)", Params: [][]byte{k.secret}}
}

// EndWatch undoes that. It fails with 0A000 if the statement has changed a setting that the watch needs.
func (k Key) EndWatch(former string) Call {
	return Call{SQL: "SELECT zoneproof.end_watch($1, $2)", Params: [][]byte{k.secret, []byte(former)}}
}

// JudgeDynamic fails with 0A000 if dynamic SQL may not do what was found of it, and like Check under another catalog.
func (k Key) JudgeDynamic(version uint64, findings []byte) Call {
	return Call{SQL: "SELECT zoneproof.judge_dynamic($1, $2, $3, $4)", Params: [][]byte{versionParam(version), k.secret, findings, ofOneShard}}
}

// NoteSetConstraints leaves word for the router that dynamic SQL has run that command.
func NoteSetConstraints() Call {
	return Call{SQL: "SET LOCAL zoneproof.set_constraints = on"}
}

// NoteAskedForLock tells the router that dynamic SQL has asked for an advisory lock of the transaction's.
func NoteAskedForLock() Call {
	return Call{SQL: "SET LOCAL zoneproof.asked_for_lock = on"}
}
