package decode

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"strconv"

	"zoneproof/internal/changes"
	"zoneproof/internal/owners"
	"zoneproof/internal/wal"
)

var errMalformed = errors.New("a malformed message from pgoutput")

// cursor reads a message. Past the end it gives zeros, and is marked short.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) take(n int) []byte {
	if n > len(c.rest) {
		c.rest, c.short = nil, true
		return make([]byte, min(n, 8))
	}
	taken := c.rest[:n:n]
	c.rest = c.rest[n:]
	return taken
}

func (c *cursor) byte() byte     { return c.take(1)[0] }
func (c *cursor) uint16() int    { return int(binary.BigEndian.Uint16(c.take(2))) }
func (c *cursor) uint32() uint32 { return binary.BigEndian.Uint32(c.take(4)) }
func (c *cursor) lsn() wal.LSN   { return wal.LSN(binary.BigEndian.Uint64(c.take(8))) }

func (c *cursor) string() string {
	text, rest, found := bytes.Cut(c.rest, []byte{0})
	c.rest, c.short = rest, c.short || !found
	return string(text)
}

// tuple reads a row's values into a reused slice. A large value that an update
// left alone is in the old row, which REPLICA IDENTITY FULL makes whole.
func (c *cursor) tuple(values, old [][]byte) [][]byte {
	values = values[:0]
	for i := range c.uint16() {
		switch kind := c.byte(); {
		case kind == 't':
			values = append(values, c.take(int(c.uint32())))
		case kind == 'u' && i < len(old):
			values = append(values, old[i])
		default:
			values, c.short = append(values, nil), c.short || kind != 'n'
		}
	}
	return values
}

// relation is a table as pgoutput last described it.
type relation struct {
	// take is set for a table of our own whose new rows make lines, unless it is silent.
	take   func(row [][]byte) error
	silent bool
	fields []field
	// These are nil until a row needs them.
	root   *definition
	layout *layout
}

// translator turns pgoutput's messages, in version 1 of its protocol, into lines.
type translator struct {
	*lines
	definitions definitions
	// defined numbers the last definition, even in an unfinished transaction.
	defined uint64
	// tenure is likewise the last, and inStep says that the transaction has begun it.
	tenure      owners.Tenure
	inStep      bool
	relations   map[uint32]*relation
	old, new    [][]byte
	xid         uint32
	held        []*heldRows
	truncations []*truncation
	tempDir     string

	notifications notifications
}

func (t *translator) inTransaction() bool { return t.at.Commit != 0 }

func (t *translator) translate(message []byte) (err error) {
	c := &cursor{rest: message}
	switch c.byte() {
	case 'B':
		t.at = changes.Position{Commit: c.lsn()}
		c.take(8) // its time
		t.xid = c.uint32()
	case 'C':
		if err := errors.Join(t.tellTruncations(), t.release(nil)); err != nil {
			return err
		}
		c.take(1 + 8) // flags, and the start of the commit record
		err = t.endTransaction(changes.Reached(c.lsn()))
	case 'R':
		t.describe(c)
	case 'I':
		err = t.change(c, changes.Insert)
	case 'U':
		err = t.change(c, changes.Update)
	case 'D':
		err = t.change(c, changes.Delete)
	case 'T':
		err = t.truncated(c)
	}
	if c.short {
		return errMalformed
	}
	return err
}

func (t *translator) describe(c *cursor) {
	relid, schema, name := c.uint32(), c.string(), c.string()
	c.byte() // the replica identity
	r := &relation{fields: make([]field, c.uint16())}
	if schema == "zoneproof" {
		r.take = map[string]func([][]byte) error{
			"definitions": t.define, "tenures": t.beginStep, "vacant": t.noteVacant, "notifications": t.notify,
		}[name]
		r.silent = name == "vacant" || name == "notifications"
	}
	for i := range r.fields {
		c.byte() // flags
		r.fields[i] = field{Name: c.string(), Type: c.uint32()}
		c.uint32() // the type's modifier
	}
	t.relations[relid] = r
}

func (t *translator) change(c *cursor, op changes.Op) error {
	relid := c.uint32()
	r := t.relations[relid]
	if r == nil {
		return errMalformed
	}
	if r.layout == nil {
		if r.root = t.definitions.rootOf(relid); r.root != nil && !r.root.Copy {
			r.layout = r.root.layout(r.fields)
		} else if r.take == nil || op != changes.Insert {
			return nil
		}
	}
	if !r.silent && t.truncations != nil {
		if err := t.tellTruncations(); err != nil {
			return err
		}
	}
	// The first row gives the key: the old one, or for an insert the new.
	if whole := c.byte(); whole != 'O' && op != changes.Insert {
		return t.omit(r.root, errNoIdentity)
	}
	t.old = c.tuple(t.old, nil)
	after := t.old
	if op == changes.Update {
		c.byte()
		t.new = c.tuple(t.new, t.old)
		after = t.new
	}
	switch {
	case c.short || len(t.old) != len(r.fields) || len(after) != len(r.fields):
		return errMalformed
	case r.take != nil:
		return r.take(after)
	case r.root.Deferrable:
		return t.orOmit(r.root, t.deferredRow(r.root, r.layout, op, t.old, after))
	}
	return t.orOmit(r.root, t.row(r.layout, op, t.old, after))
}

// define takes a new row of zoneproof.definitions.
func (t *translator) define(row [][]byte) error {
	const numberAt, relidAt, factsAt, newsAt = 0, 1, 2, 3
	if len(row) <= newsAt {
		return errMalformed
	}
	was, is, err := t.definitions.put(row[relidAt], row[factsAt])
	if err != nil {
		return err
	}
	var n news
	if json.Unmarshal(row[newsAt], &n) != nil { // a default may nest deeper than Go reads
		n = news{RowsChanged: true}
	}
	t.defined, err = strconv.ParseUint(string(row[numberAt]), 10, 64)
	if err := errors.Join(err, t.redefineHeld(was, is, n)); err != nil {
		return err
	}
	for _, r := range t.relations {
		r.layout = nil
	}
	switch {
	case is.isRoot():
		public := is.public(n)
		if was.isRoot() && was.Name != is.Name {
			public.RenamedFrom = was.Name
		}
		return t.schema(is.Name, public)
	case was.isRoot():
		return t.schema(was.Name, changes.Definition{Columns: []changes.Column{}, Dropped: true})
	}
	return nil
}
