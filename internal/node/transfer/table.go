package transfer

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"unicode/utf8"

	"zoneproof/internal/catalog"
	"zoneproof/internal/owners"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/wire"
)

// table is one whose rows move, and writes the statements that move them. All its names are quoted.
// Each statement gives the four columns of a [row].
type table struct {
	relation
	OwnerOID uint32
	// Entrance, if set, is the partitioned table by which its rows enter, since they may belong in another partition.
	Entrance *relation
	// Key is empty for the entries of global indexes. KeySorted says that some index has the rows in its order.
	Key       string
	KeyType   catalog.KeyType
	KeySorted bool
	// Unindexed says that it is large, and has no index of its hashes.
	Unindexed bool
	// Columns lists those that are not generated, and Wide those with no fixed size.
	Columns string
	Wide    []string
	// Fields lists what stands for each column in a row's text, if the output of some would not be exact.
	Fields string
	// Legend, if it has columns of type oid, is the expression for what precedes a row's text: see 11_lines.sql.
	Legend  string
	Indexes []struct {
		ID     wire.IndexID
		Column string
	}
}

type relation struct {
	OID  uint32
	Name string
	// Forced says that row security applies to its owner.
	Forced bool
}

// layoutOf leaves out what may differ between shards.
func layoutOf(version string, tables []table) string {
	digest := sha256.New()
	for _, t := range tables {
		fmt.Fprintln(digest, t.Name, t.Key, t.KeyType, t.Columns, t.Indexes)
	}
	return fmt.Sprintf("%s %x", version, digest.Sum(nil))
}

func (t *table) hash() string {
	if t.Key == "" {
		return "t.hash"
	}
	return "zoneproof.moving_hash(t." + t.Key + ")"
}

// keys is a query for each distinct one. It takes one search of an index for each, if the table is KeySorted.
func (t *table) keys() string {
	return fmt.Sprintf(`WITH RECURSIVE keys (key) AS ((SELECT t.%[2]s FROM ONLY %[1]s AS t ORDER BY 1 LIMIT 1)
		UNION ALL SELECT (SELECT t.%[2]s FROM ONLY %[1]s AS t WHERE t.%[2]s > keys.key ORDER BY 1 LIMIT 1) FROM keys WHERE key IS NOT NULL) TABLE keys`, t.Name, t.Key)
}

// from selects all the rows of some hashes. Even a lone one may have several keys.
func (t *table) from(hashes owners.Range) string {
	from := "FROM ONLY " + t.Name + " AS t WHERE "
	within := fmt.Sprintf(`%s BETWEEN '\x%016x' AND '\x%016x'`, t.hash(), hashes.First, hashes.Last)
	if hashes.First == hashes.Last && t.Unindexed && t.KeySorted {
		return from + fmt.Sprintf("t.%s = ANY (ARRAY(SELECT * FROM (%s) AS t (%[1]s) WHERE %[3]s))", t.Key, t.keys(), within)
	}
	if t.Key == "" {
		return from + within
	}
	return from + within + " AND " + onlyForSteps("t."+t.Key)
}

// onlyForSteps is true of any key, but the planner can't prove it from any other condition. So no client's query uses an index that has it.
func onlyForSteps(key string) string { return "num_nulls(" + key + ", 'only for steps'::text) < 2" }

// fromKey is from for an estimate of a lone hash. If a key is given, as in a [wire.Move], it may leave out any other.
func (t *table) fromKey(lone owners.Range, key []byte) string {
	from := "FROM ONLY " + t.Name + " AS t WHERE "
	switch {
	case key == nil || !t.KeySorted:
		return t.from(lone)
	case t.KeyType == catalog.IntegerKey && len(key) == 8: // keys of different types can have the same bytes
		return from + fmt.Sprintf("t.%s = '%d'::bigint", t.Key, int64(binary.BigEndian.Uint64(key)))
	case t.KeyType == catalog.UUIDKey && len(key) == 16:
		return from + fmt.Sprintf("t.%s = '%x'", t.Key, key)
	case t.KeyType == catalog.TextKey && utf8.Valid(key) && bytes.IndexByte(key, 0) < 0:
		return from + "t." + t.Key + " = " + pgsql.Literal(string(key))
	}
	return from + "false"
}

// bulk is how many rows one counts as, since a delete writes its large values to the WAL. It reads none of them.
func (t *table) bulk() string {
	const rowBytes = 512
	var sum strings.Builder
	for _, column := range t.Wide {
		fmt.Fprintf(&sum, "coalesce(pg_column_size(t.%s) / %d, 0) + ", column, rowBytes)
	}
	return "(" + sum.String() + "1)"
}

// lowestHashes also gives each row's bulk.
func (t *table) lowestHashes(s owners.Range, count int) string {
	return fmt.Sprintf("SELECT NULL::tid, NULL::xid, %s::text, %s %s ORDER BY 4 LIMIT %d", t.bulk(), t.hash(), t.from(s), count)
}

// count gives a key, and the bulk of its rows up to a limit.
func (t *table) count(lone owners.Range, key []byte, limit int64) string {
	return fmt.Sprintf("SELECT NULL::tid, NULL::xid, concat(any_value(key)), int8send(coalesce(sum(bulk), 0)) FROM (SELECT t.%s AS key, %s AS bulk %s LIMIT %d)",
		t.Key, t.bulk(), t.fromKey(lone, key), limit)
}

// sample gives each hash in some of its pages, and then the bytes of its rows there.
func (t *table) sample(share float64) string {
	return fmt.Sprintf("SELECT NULL::tid, NULL::xid, NULL::text, %s || int8send(sum(pg_column_size(t.*))) FROM ONLY %s AS t TABLESAMPLE SYSTEM (%g) GROUP BY t.%s",
		t.hash(), t.Name, 100*share, t.Key)
}

// line is a row's text.
func (t *table) line() string {
	if t.Fields == "" {
		return "concat(t.*)"
	}
	return "concat(ROW(" + t.Fields + "))"
}

// sentLine is that with any legend.
func (t *table) sentLine() string {
	if t.Legend == "" {
		return t.line()
	}
	return "concat(" + t.Legend + ", " + t.line() + ")"
}

func (t *table) read(s owners.Range) string {
	return "SELECT t.ctid, t.xmin, " + t.sentLine() + ", NULL::bytea " + t.from(s)
}

// remove gives the text only of rows whose transaction is no older than the argument. A frozen row's may seem so too.
func (t *table) remove(s owners.Range) string {
	return "DELETE " + t.from(s) + " RETURNING t.ctid, t.xmin, CASE WHEN (t.xmin::text::bigint - $1::bigint) & 0x80000000 = 0 THEN " + t.sentLine() + " END, NULL::bytea"
}

// localize takes an array of sent lines, and gives each row's text with this shard's OIDs.
func (t *table) localize() string {
	return fmt.Sprintf("SELECT NULL::tid, NULL::xid, %s, ''::bytea FROM unnest($1::text[]) AS sent (line), zoneproof.read_line(sent.line, NULL::%s) AS t", t.line(), t.Name)
}

// insert takes an array of rows. It gives each as it was stored, with the id and the hash of each indexed value.
// In its author's place stands the OID of the table that has it, if that may be another.
func (t *table) insert() string {
	var values strings.Builder
	for _, index := range t.Indexes {
		fmt.Fprintf(&values, " || coalesce(int4send(%d) || substr(zoneproof.hash(t.%s), 1, 8), '')", index.ID, index.Column)
	}
	entrance, home := t.Name, "NULL"
	if t.Entrance != nil {
		entrance, home = t.Entrance.Name, "t.tableoid::text"
	}
	return fmt.Sprintf("INSERT INTO %s AS t (%s) OVERRIDING SYSTEM VALUE SELECT %[2]s FROM unnest($1::%s[]) RETURNING t.ctid, %s::xid, %s, ''::bytea%s",
		entrance, t.Columns, t.Name, home, t.line(), &values)
}

// retract takes an array of places.
func (t *table) retract() string {
	return "DELETE FROM ONLY " + t.Name + " AS t WHERE t.ctid = ANY ($1::tid[]) RETURNING t.ctid, NULL::xid, NULL::text, NULL::bytea"
}
