package decode

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/changes"
)

// definition is the facts of a row of zoneproof.definitions. Each statement of DDL
// adds a row for each table that it changed, so the WAL carries all that is needed
// to render a row as it was, whatever the catalogs say by the time it is decoded.
type definition struct {
	// Root is set for a partition, which has no other fact.
	Root    uint32
	Name    string
	Columns []definedColumn
	Key     []string
	// Deferrable says that rows may share a Key until their transaction ends.
	Deferrable bool
	// Copy marks a reference table on any shard but 0, whose stream alone has its rows.
	Copy   bool
	Shapes shapes
	// Leaves hold the rows: its partitions, or the table itself.
	Leaves []uint32
}

type definedColumn struct {
	changes.Column
	OID       uint32
	Generated bool
}

// news is what a statement did to the rows that were there.
type news struct {
	RowsChanged bool `json:"rows_changed"`
	Existing    map[string]json.RawMessage
}

func (d *definition) isRoot() bool { return d != nil && d.Root == 0 }

// public is the definition as a line gives it.
func (d *definition) public(n news) changes.Definition {
	public := changes.Definition{Columns: make([]changes.Column, len(d.Columns)), Key: d.Key, RowsChanged: n.RowsChanged}
	for i, c := range d.Columns {
		public.Columns[i] = c.Column
		public.Columns[i].Existing = n.Existing[c.Name]
	}
	return public
}

// definitions are keyed by the OID of the table.
type definitions map[uint32]*definition

// loadDefinitions reads them as they stood after the one with the given number.
func loadDefinitions(ctx context.Context, conn *pgconn.PgConn, number uint64) (definitions, error) {
	results, err := conn.Exec(ctx, fmt.Sprintf(`SELECT DISTINCT ON (relid) relid, facts FROM zoneproof.definitions
		WHERE number <= %d ORDER BY relid, number DESC`, number)).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("read the tables' definitions: %w", err)
	}
	all := definitions{}
	for _, row := range results[0].Rows {
		if _, _, err := all.put(row[0], row[1]); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// put takes a table's new facts, which are null once it is dropped.
func (all definitions) put(relid, facts []byte) (was, is *definition, _ error) {
	oid, err := strconv.ParseUint(string(relid), 10, 32)
	if err == nil && facts != nil {
		err = json.Unmarshal(facts, &is)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("the definition of table %s: %w", relid, err)
	}
	was = all[uint32(oid)]
	if all[uint32(oid)] = is; is == nil {
		delete(all, uint32(oid))
	}
	return was, is, nil
}

// rootOf is nil for a table that is not the users'.
func (all definitions) rootOf(relid uint32) *definition {
	d := all[relid]
	if d != nil && d.Root != 0 {
		return all[d.Root]
	}
	return d
}

// layout renders the rows of one table.
type layout struct {
	name         []byte // as JSON
	columns, key []column
}

// layout is for rows that arrive with these fields.
func (d *definition) layout(fields []field) *layout {
	l := &layout{name: renderString(nil, []byte(d.Name)), columns: d.Shapes.columns(fields)}
	for _, name := range d.Key {
		if i := slices.IndexFunc(fields, func(f field) bool { return f.Name == name }); i >= 0 {
			l.key = append(l.key, l.columns[i])
		}
	}
	if len(l.key) == 0 {
		l.key = l.columns
	}
	return l
}

// render appends a line's key and after.
func (l *layout) render(out []byte, keyed, after [][]byte) []byte {
	return renderObject(append(renderObject(out, l.key, keyed), `,"after":`...), l.columns, after)
}

func (l *layout) sameKey(a, b [][]byte) bool {
	return !slices.ContainsFunc(l.key, func(c column) bool { return !bytes.Equal(a[c.index], b[c.index]) })
}
