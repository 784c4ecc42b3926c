package decode

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"

	"zoneproof/internal/changes"
	"zoneproof/internal/stepwise"
)

// Under a deferrable primary key, a row may arrive at a key before the row that
// had it has left, and the WAL doesn't say so. A consumer has room for one row
// at each key. So rows leave their keys at once, and arrive only when keys are
// known to be unique again: at the end of the transaction, or before DDL that
// PostgreSQL refuses while a check is pending.

// heldMemory is how much of a table's held rows stays in memory. The rest is in a file.
const heldMemory = 1 << 20

// rowDigest stands for a row's text. Rows that read the same need not be told apart.
type rowDigest [16]byte

func digestOf(row []byte) rowDigest {
	sum := sha256.Sum256(row)
	return rowDigest(sum[:])
}

// heldRows are those that have arrived at a key of one table, each as its line's key and after.
type heldRows struct {
	table *definition
	// present counts those that have not left again.
	present map[rowDigest]uint32
	// The file and then the buffer have every row that arrived, each after its length.
	file   *os.File
	buffer []byte
}

func (h *heldRows) arrive(row []byte, dir string) (err error) {
	h.present[digestOf(row)]++
	if h.buffer = stepwise.Append(binary.BigEndian.AppendUint32(h.buffer, uint32(len(row))), row); len(h.buffer) < heldMemory {
		return nil
	}
	if h.file == nil {
		if h.file, err = os.CreateTemp(dir, "held-rows-"); err != nil {
			return err
		}
		if err := os.Remove(h.file.Name()); err != nil {
			return err
		}
	}
	_, err = h.file.Write(h.buffer)
	h.buffer = nil
	return err
}

// leave reports whether the row was held.
func (h *heldRows) leave(row []byte) bool {
	digest := digestOf(row)
	count := h.present[digest]
	if count > 1 {
		h.present[digest]--
	} else {
		delete(h.present, digest)
	}
	return count > 0
}

// drain yields the rows that are present, in the order of their arrival.
func (h *heldRows) drain(yield func(row []byte) error) error {
	defer h.close()
	var source io.Reader = bytes.NewReader(h.buffer)
	if h.file != nil {
		if _, err := h.file.Seek(0, io.SeekStart); err != nil {
			return err
		}
		source = io.MultiReader(bufio.NewReader(h.file), source)
	}
	for row := []byte(nil); len(h.present) > 0; {
		var size uint32
		err := binary.Read(source, binary.BigEndian, &size)
		if err == nil {
			row = stepwise.Grow(row[:0], int(size))[:size]
			_, err = io.ReadFull(source, row)
		}
		if err == nil && h.leave(row) {
			err = yield(row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (h *heldRows) close() {
	if h.file != nil {
		_ = h.file.Close() // it has no name, and nothing more is read
	}
}

// deferredRow is lines.row for a table whose key is deferrable.
func (t *translator) deferredRow(table *definition, l *layout, op changes.Op, old, after [][]byte) error {
	i := slices.IndexFunc(t.held, func(h *heldRows) bool { return h.table == table })
	if i < 0 {
		i, t.held = len(t.held), append(t.held, &heldRows{table: table, present: map[rowDigest]uint32{}})
	}
	held := t.held[i]
	switch {
	case op == changes.Insert || len(held.present) > 0 && held.leave(l.render(nil, old, old)):
	case op == changes.Update && l.sameKey(old, after):
		return t.row(l, op, old, after)
	default:
		if err := t.row(l, changes.Delete, old, nil); err != nil {
			return err
		}
	}
	if op == changes.Delete {
		return nil
	}
	return held.arrive(l.render(nil, after, after), t.tempDir)
}

// release inserts the held rows of one table, or of all if that is nil.
func (t *translator) release(table *definition) (err error) {
	t.held = slices.DeleteFunc(t.held, func(h *heldRows) bool {
		if table != nil && h.table != table {
			return false
		}
		name := renderString(nil, []byte(h.table.Name))
		err = errors.Join(err, h.drain(func(row []byte) error {
			return t.orOmit(h.table, t.add(name, changes.Insert, func(out []byte) []byte { return stepwise.Append(out, row) }))
		}))
		return true
	})
	return err
}

// redefineHeld comes before a table's schema line. Keys may still clash when a
// table is renamed or gains a partition, and its rows then stay held.
func (t *translator) redefineHeld(was, is *definition, n news) error {
	if was == nil {
		return nil
	}
	if !is.isRoot() || !is.Deferrable || !slices.Equal(was.Key, is.Key) || n.RowsChanged {
		return t.release(was)
	}
	for _, h := range t.held {
		if h.table == was {
			h.table = is
		}
	}
	return nil
}
