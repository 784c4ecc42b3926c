// Package changes is a shard's change stream as a consumer sees it: positions,
// lines, and a client for one node. Package capture is the node's side.
package changes

import (
	"bytes"
	"encoding/json"
	"iter"

	"zoneproof/internal/owners"
)

// Op says what a change did.
type Op string

// The kinds of change.
const (
	Insert   Op = "insert"
	Update   Op = "update"
	Delete   Op = "delete"
	Truncate Op = "truncate"
	Schema   Op = "schema"
	// Move begins a step on each of its shards, even one that moves no row. It has no table.
	Move Op = "move"
)

// Change is one line, decoded. Nodes write lines without it, and routers pass
// them on untouched.
type Change struct {
	Head
	Position Position `json:"position"`
	// Table is schema.name, unquoted. A partition's rows go by its root's name.
	Table string `json:"table"`
	Op    Op     `json:"op"`
	// Key is the primary key before the change. A table with none has the whole
	// old row here, or for an insert the new one. Truncate and Schema have null.
	Key json.RawMessage `json:"key"`
	// After is the new row as to_jsonb gives it, or null.
	After json.RawMessage `json:"after"`
	// Definition is set for Schema.
	Definition *Definition `json:"definition,omitempty"`
	// Snapshot marks the lines of a snapshot: the last Move from each other shard, and
	// for each table a Schema, then an Insert for each row.
	// Only its Last line has a position to resume after.
	Snapshot bool `json:"snapshot,omitempty"`
	Last     bool `json:"last"`
}

// Definition is a table after a statement of DDL.
type Definition struct {
	Columns []Column `json:"columns"`
	// Key names the columns of the primary key, if there is one.
	Key []string `json:"key"`
	// RowsChanged says that stored rows read differently now, with no line for
	// each, so that a copy needs a new snapshot.
	RowsChanged bool   `json:"rows_changed"`
	RenamedFrom string `json:"renamed_from,omitempty"`
	Dropped     bool   `json:"dropped,omitempty"`
	// Omitted says why the line stands for changes that could not be written as lines.
	Omitted string `json:"omitted,omitempty"`
}

// Column is one column of a Definition.
type Column struct {
	Name    string `json:"name"`
	Type    string `json:"type"`
	NotNull bool   `json:"not_null"`
	// Default is an SQL expression.
	Default string `json:"default,omitempty"`
	// Existing is what rows that are older than the column hold in it.
	Existing json.RawMessage `json:"existing,omitempty"`
}

// Line is one change as a JSON object, with its newline.
type Line []byte

// PositionField comes just before a line's position, and after its shard.
const PositionField = `,"position":"`

// PositionText returns the line's position without decoding anything.
func (l Line) PositionText() []byte {
	_, rest, _ := bytes.Cut(l, []byte(PositionField))
	return rest[:min(len(rest), PositionBytes)]
}

// Decode parses the line.
func (l Line) Decode() (Change, error) {
	var change Change
	err := json.Unmarshal(l, &change)
	return change, err
}

// Batch is a run of lines. It may begin or end inside a transaction.
type Batch struct {
	// Text is whole lines, or nothing.
	Text []byte
	// Through is where to resume once the lines are handled. It is at or past the
	// last of them, and rises on a quiet shard too.
	Through Position
	// Tenure is that of the last step that is wholly at or before it. A seat that is behind may give an earlier one.
	Tenure owners.Tenure
}

// Lines yields each line of the batch.
func (b Batch) Lines() iter.Seq[Line] {
	return func(yield func(Line) bool) {
		for line := range bytes.Lines(b.Text) {
			if !yield(line) {
				return
			}
		}
	}
}

// Has reports whether a line has this position.
func (b Batch) Has(position Position) bool {
	text := position.Append(nil)
	for line := range b.Lines() {
		if bytes.Equal(line.PositionText(), text) {
			return true
		}
	}
	return false
}

// After drops the lines at or before a position.
func (b Batch) After(position Position) Batch {
	text := position.Append(nil)
	for line := range b.Lines() {
		if bytes.Compare(line.PositionText(), text) > 0 {
			break
		}
		b.Text = b.Text[len(line):]
	}
	return b
}
