package audit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"zoneproof/internal/changes"
)

// Row is a row as to_jsonb gives it. Its numbers are json.Number.
type Row map[string]any

func decode[T any](text []byte) (value T, err error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return value, decoder.Decode(&value)
}

// String is the same for equal rows, whatever the order and spacing of their JSON.
func (r Row) String() string {
	text, _ := json.Marshal(r) // it was decoded from JSON
	return string(text)
}

// table is what a consumer would hold of one table on one shard.
type table struct {
	key []string
	// rows has the rows under each key: several only if the table has no key.
	rows map[string][]string
	// stale says that a schema change has asked for a new snapshot.
	stale bool
}

func (t *table) keyOf(row Row) Row {
	if len(t.key) == 0 {
		return row
	}
	key := Row{}
	for _, name := range t.key {
		key[name] = row[name]
	}
	return key
}

func (t *table) add(row Row) error {
	key := t.keyOf(row).String()
	if len(t.key) > 0 && len(t.rows[key]) > 0 {
		return fmt.Errorf("the copy has the key %s already", key)
	}
	t.rows[key] = append(t.rows[key], row.String())
	return nil
}

func (t *table) remove(key Row) (Row, error) {
	text := key.String()
	rows := t.rows[text]
	if len(rows) == 0 {
		return nil, fmt.Errorf("the copy has no row with the key %s", text)
	}
	if t.rows[text] = rows[1:]; len(rows) == 1 {
		delete(t.rows, text)
	}
	return decode[Row]([]byte(rows[0]))
}

// redefine fits the rows to new columns, with nothing but what the line says.
func (t *table) redefine(d *changes.Definition) error {
	old := t.rows
	t.key, t.rows, t.stale = d.Key, map[string][]string{}, t.stale || d.RowsChanged
	if t.stale {
		return nil
	}
	for _, text := range slices.Concat(slices.Collect(maps.Values(old))...) {
		before, err := decode[Row]([]byte(text))
		after := Row{}
		for _, column := range d.Columns {
			value, had := before[column.Name]
			if !had && column.Existing != nil && err == nil {
				value, err = decode[any](column.Existing)
			}
			after[column.Name] = value
		}
		if err == nil {
			err = t.add(after)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// replica is a copy of one shard, made from its stream alone.
type replica struct {
	rules  *Rules
	tables map[string]*table
	steps  *handOvers
	// cargo is set inside a step.
	cargo cargo
}

func (r *replica) apply(c *changes.Change) error {
	switch {
	case c.Moved == nil:
		return r.applyLine(c)
	case c.Snapshot:
		return nil
	}
	return r.applyMoved(c)
}

func (r *replica) applyLine(c *changes.Change) error {
	if c.Op == changes.Schema {
		return r.define(c)
	}
	t := r.tables[c.Table]
	switch {
	case t == nil:
		return fmt.Errorf("no line has defined the table %s", c.Table)
	case t.stale || !r.rules.covers(c.Table):
		return nil
	case c.Op == changes.Truncate:
		clear(t.rows)
		return nil
	}
	return r.applyRow(t, c)
}

func (r *replica) define(c *changes.Change) error {
	d := c.Definition
	switch {
	case d == nil:
		return fmt.Errorf("the schema line of %s has no definition", c.Table)
	case d.Dropped:
		delete(r.tables, c.Table)
		return nil
	case d.RenamedFrom != "":
		r.tables[c.Table] = r.tables[d.RenamedFrom]
		delete(r.tables, d.RenamedFrom)
	}
	if r.tables[c.Table] == nil {
		r.tables[c.Table] = &table{}
	}
	return r.tables[c.Table].redefine(d)
}

func (r *replica) applyRow(t *table, c *changes.Change) error {
	key, err := decode[Row](c.Key)
	if err != nil {
		return fmt.Errorf("its key: %w", err)
	}
	after, err := decode[Row](c.After)
	if err != nil {
		return fmt.Errorf("its row: %w", err)
	}
	switch {
	case c.Op == changes.Insert && reflect.DeepEqual(key, t.keyOf(after)):
		if r.cargo != nil {
			r.cargo.add(c.Table, after)
		}
		return t.add(after)
	case c.Op == changes.Delete && after == nil:
		before, err := t.remove(key)
		if r.cargo != nil {
			r.cargo.remove(c.Table, before)
		}
		return err
	case c.Op != changes.Update || after == nil:
		return fmt.Errorf("its key and row don't suit the op %q", c.Op)
	}
	before, err := t.remove(key)
	if err != nil {
		return err
	}
	if allowed := r.rules.Updates[c.Table]; allowed != nil && !allowed(before, after) {
		return fmt.Errorf("no transaction turns %s into %s", before, after)
	}
	return t.add(after)
}
