package spanning

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
)

// side is the table at one end of a foreign key.
type side struct {
	Schema, Name string
	Columns      []column
	Sharded      bool
	// Open says that the session's role may read, lock and update all its rows, and Deletes that it may delete some.
	Open, Deletes bool
	// Strange says that it has another role's code, which must run as that role (rule 18).
	Strange bool

	// constraint is its foreign key's id, and rows is "parents" or "children".
	constraint uint32
	rows       string
}

type column struct {
	Name string
	// Type is empty unless a shard key could have it.
	Type catalog.KeyType
}

func (c column) quoted() string { return pgsql.Identifier(c.Name) }

func list(columns []column, spell func(column) string) string {
	items := make([]string, len(columns))
	for i, c := range columns {
		items[i] = spell(c)
	}
	return strings.Join(items, ", ")
}

func (t *side) table() string { return "ONLY " + pgsql.Qualified(t.Schema, t.Name) }

// key is the expression that spells a row's, as an obligation does.
func (t *side) key() string {
	return "pg_catalog.to_jsonb(ROW(" + list(t.Columns, column.quoted) + "))::pg_catalog.text"
}

func (t *side) selection() string { return "SELECT " + t.key() + " FROM " + t.table() }

var arrayTypes = map[catalog.KeyType]uint32{catalog.IntegerKey: pgtype.Int8ArrayOID, catalog.TextKey: pgtype.TextArrayOID, catalog.UUIDKey: pgtype.UUIDArrayOID}

// where completes a statement, for the rows that have some keys. It compares each column by itself, so that a shard key or a global index can route it.
func (t *side) where(start string, keys []string, end string) executor.Query {
	columns := make([][][]byte, len(t.Columns)+1)
	for _, key := range keys {
		for i, value := range append(t.valuesOf(key), []byte(key)) {
			columns[i] = append(columns[i], value)
		}
	}
	var q executor.Query
	var conditions []string
	var arrays [][]byte
	compare := func(expression string, of catalog.KeyType) {
		q.Types, arrays = append(q.Types, arrayTypes[of]), append(arrays, executor.ArrayOf(columns[len(arrays)]))
		conditions = append(conditions, fmt.Sprintf("%s OPERATOR(pg_catalog.=) ANY ($%d)", expression, len(arrays)))
	}
	for _, c := range t.Columns {
		compare(c.quoted(), c.Type)
	}
	if len(t.Columns) > 1 {
		compare(t.key(), catalog.TextKey)
	}
	q.SQL, q.Values = start+" WHERE "+strings.Join(conditions, " AND ")+end, pgmsg.BindValues(arrays, nil)
	return q
}

// search selects the keys that rows have, out of some. Lock is empty or locking.
func (t *side) search(keys []string, lock string) executor.Query {
	q := t.where(t.selection(), keys, lock)
	if lock == "" {
		return t.asOwner(q, "read_keys", "find "+t.rows)
	}
	return t.asOwner(q, "keep_keys", "lock "+t.rows)
}

// asOwner has shards write and run a statement themselves, if the table is strange. The job is as for zoneproof.key_statement.
func (t *side) asOwner(q executor.Query, function, job string, more ...string) executor.Query {
	if t.Strange {
		arrays := make([]string, len(q.Types))
		for i := range arrays {
			arrays[i] = fmt.Sprintf("$%d::pg_catalog.text", i+1)
		}
		q.AsOwner = fmt.Sprintf("SELECT * FROM zoneproof.%s(%d, '%s', %s)", function, t.constraint, job, strings.Join(append([]string{textArray(arrays)}, more...), ", "))
	}
	return q
}

func textArray(elements []string) string {
	return "ARRAY[" + strings.Join(elements, ", ") + "]::pg_catalog.text[]"
}

// valuesOf returns a key's values as text, with nil for NULL. A key that users' code has made up has only those, and matches no row.
func (t *side) valuesOf(key string) [][]byte {
	var fields map[string]json.RawMessage
	_ = json.Unmarshal([]byte(key), &fields)
	values := make([][]byte, len(t.Columns))
	for i := range values {
		var text *string
		switch field := fields["f"+strconv.Itoa(i+1)]; {
		case string(field) == "true", string(field) == "false":
			values[i] = field[:1]
		case json.Unmarshal(field, &text) != nil: // a number
			values[i] = field
		case text != nil:
			values[i] = []byte(*text)
		}
	}
	return values
}

// describe begins the detail of an error.
func (t *side) describe(key string) string {
	values := make([]string, len(t.Columns))
	for i, value := range t.valuesOf(key) {
		values[i] = string(value)
	}
	return fmt.Sprintf("Key (%s)=(%s)", list(t.Columns, func(c column) string { return c.Name }), strings.Join(values, ", "))
}

// require fails unless the role has some access. PostgreSQL would act as the table's owner.
func (t *side) require(has bool) error {
	if has {
		return nil
	}
	return pgmsg.Unsupported(fmt.Sprintf("a foreign key that spans shards cannot be kept by a role with limited access to %q", t.Name),
		"Use a role that has SELECT and UPDATE on that table, and DELETE for a cascade, and to which none of its policies apply.")
}
