package transfer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/owners"
	"zoneproof/internal/wire"
)

// taker is the target's side of a step.
type taker struct {
	*session
	slice owners.Range
	// floor was read after the transaction had its id (rule 21).
	floor wire.Date
	// places has that of each row, by its number.
	places [][6]byte
	// homes has the OID of the table that took each row which came by an entrance.
	homes map[uint32]uint32
	kept  int64
	// values are those of its rows that have a global index.
	values map[wire.Value]struct{}
	unread []byte
	// find, if set, gives the table that a record numbers. Otherwise both shards have the same list.
	find func(number uint32) (*table, error)
	// displaced is set if the step is being repeated.
	displaced *displaced
}

func newTaker(s *session, slice owners.Range) *taker {
	return &taker{session: s, slice: slice, homes: map[uint32]uint32{}, values: map[wire.Value]struct{}{}}
}

// put applies the records that some data completes. It returns the entries that they need outside the slice.
func (t *taker) put(ctx context.Context, data []byte) (needed []wire.Entry, err error) {
	t.unread = append(t.unread, data...)
	for alike := t.cutAlike(); len(alike) > 0 && err == nil; alike = t.cutAlike() {
		var into *table
		switch into, err = t.tableOf(alike[0]); {
		case err != nil:
		case len(alike[0].line) == 0:
			err = t.retract(ctx, into, alike)
		default:
			if err = t.localize(ctx, into, alike); err == nil {
				err = t.store(ctx, into, alike, &needed)
			}
		}
	}
	return needed, err
}

func (t *taker) tableOf(r record) (*table, error) {
	if t.find != nil {
		return t.find(r.table)
	}
	return &t.tables[r.table], nil
}

// cutAlike returns the next records that one statement can apply.
func (t *taker) cutAlike() (alike []record) {
	for {
		r, rest, whole := cutRecord(t.unread)
		if !whole || len(alike) > 0 && (r.table != alike[0].table || (len(r.line) == 0) != (len(alike[0].line) == 0)) {
			return alike
		}
		alike, t.unread = append(alike, r), rest
	}
}

func linesOf(rows []record) []byte {
	var lines array
	for _, r := range rows {
		lines.add(r.line)
	}
	return lines.text()
}

// localize gives some lines this shard's OIDs in place of their legends.
func (t *taker) localize(ctx context.Context, of *table, rows []record) error {
	if of.Legend == "" {
		return nil
	}
	return t.run(ctx, of, of.localize(), linesOf(rows), func(local row) error {
		rows[0].line, rows = slices.Clone(local.line), rows[1:]
		return nil
	})
}

func (t *taker) insert(ctx context.Context, into *table, rows []record, needed *[]wire.Entry) error {
	return t.run(ctx, into, into.insert(), linesOf(rows), func(stored row) error {
		if !bytes.Equal(stored.line, rows[0].line) {
			return lastingError(fmt.Sprintf("a row of %s would change from %.200s to %.200s: update it, so that its generated columns are current and it names no dropped object",
				into.Name, rows[0].line, stored.line))
		}
		if into.Entrance != nil {
			t.homes[uint32(len(t.places))] = binary.BigEndian.Uint32(stored.author)
		}
		rows, t.places = rows[1:], append(t.places, [6]byte(stored.place))
		t.kept++
		t.counted.moving++
		for pair := range slices.Chunk(stored.hashes, 12) {
			value := wire.Value{Index: wire.IndexID(binary.BigEndian.Uint32(pair)), Hash: binary.BigEndian.Uint64(pair[4:])}
			if _, known := t.values[value]; !known && !t.slice.Has(value.Hash) {
				*needed = append(*needed, wire.Entry{Value: value, Date: t.floor})
			}
			t.values[value] = struct{}{}
		}
		return nil
	})
}

func (t *taker) retract(ctx context.Context, from *table, rows []record) error {
	if err := t.retractDisplaced(ctx, rows); err != nil {
		return err
	}
	byHome := map[uint32]array{}
	for _, r := range rows {
		place, home := t.places[r.retracted], cmp.Or(t.homes[r.retracted], from.OID)
		places := byHome[home]
		places.add(fmt.Appendf(nil, "(%d,%d)", binary.BigEndian.Uint32(place[:]), binary.BigEndian.Uint16(place[4:])))
		byHome[home] = places
	}
	for oid, places := range byHome {
		home := &t.tables[slices.IndexFunc(t.tables, func(each table) bool { return each.OID == oid })]
		if err := t.run(ctx, home, home.retract(), places.text(), func(row) error {
			t.kept--
			t.counted.moving++
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// addOwnEntries stores those that its rows need inside the slice, and marks the indexes of which the source may have lost some.
func (t *taker) addOwnEntries(ctx context.Context, shard int, lost []wire.IndexID) error {
	for _, index := range lost {
		if _, err := column(ctx, t.conn, "INSERT INTO zoneproof.entries VALUES ($1, '', -1, 0) ON CONFLICT DO NOTHING", fmt.Append(nil, index)); err != nil {
			return err
		}
	}
	own := wire.AddEntries{Shard: shard}
	for value := range t.values {
		if t.slice.Has(value.Hash) {
			own.Entries = append(own.Entries, wire.Entry{Value: value, Date: t.floor})
		}
	}
	if own.Entries == nil {
		return nil
	}
	return schema.AddEntries(ctx, t.conn, []*wire.AddEntries{&own})
}

// array is the text of one that has at least one element.
type array []byte

func (a *array) add(element []byte) {
	text := append(*a, ',', '"')
	for _, c := range element {
		if c == '"' || c == '\\' {
			text = append(text, '\\')
		}
		text = append(text, c)
	}
	text = append(text, '"')
	*a = text
}

func (a *array) text() []byte {
	(*a)[0] = '{'
	return append(*a, '}')
}
