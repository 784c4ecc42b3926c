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
	OID, OwnerOID uint32
	Name          string
	// Forced says that row security applies to its owner.
	Forced bool
	// Key is empty for the entries of global indexes. KeyLeads says that some index begins with it.
	Key      string
	KeyType  catalog.KeyType
	KeyLeads bool
	// Columns lists those that are not generated, and Wide those with no fixed size.
	Columns string
	Wide    []string
	// Fields lists what stands for each column in a row's text, if the output of some would not be exact.
	Fields  string
	Indexes []struct {
		ID     wire.IndexID
		Column string
	}
}

// layoutOf leaves out what may differ between shards.
func layoutOf(version string, tables []table) string {
	digest := sha256.New()
	for _, t := range tables {
		fmt.Fprintln(digest, t.Name, t.Key, t.KeyType, t.Columns, t.Indexes)
	}
	return fmt.Sprintf("%s %x", version, digest.Sum(nil))
}

// selection is the rows of some hashes. Key is as in a [wire.Move].
type selection struct {
	hashes owners.Range
	key    []byte
}

func (t *table) hash() string {
	if t.Key == "" {
		return "t.hash"
	}
	return "zoneproof.moving_hash(t." + t.Key + ")"
}

func (t *table) findsByKey(s selection) bool { return s.key != nil && t.KeyLeads }

func (t *table) from(s selection) string {
	from := "FROM ONLY " + t.Name + " AS t WHERE "
	switch {
	case !t.findsByKey(s):
		return from + fmt.Sprintf(`%s BETWEEN '\x%016x' AND '\x%016x'`, t.hash(), s.hashes.First, s.hashes.Last)
	case t.KeyType == catalog.IntegerKey && len(s.key) == 8: // keys of different types can have the same bytes
		return from + fmt.Sprintf("t.%s = '%d'::bigint", t.Key, int64(binary.BigEndian.Uint64(s.key)))
	case t.KeyType == catalog.UUIDKey && len(s.key) == 16:
		return from + fmt.Sprintf("t.%s = '%x'", t.Key, s.key)
	case t.KeyType == catalog.TextKey && utf8.Valid(s.key) && bytes.IndexByte(s.key, 0) < 0:
		return from + "t." + t.Key + " = " + pgsql.Literal(string(s.key))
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
func (t *table) lowestHashes(s selection, count int) string {
	return fmt.Sprintf("SELECT NULL::tid, NULL::xid, %s::text, %s %s ORDER BY 4 LIMIT %d", t.bulk(), t.hash(), t.from(s), count)
}

// count gives a key, and the bulk of its rows up to a limit.
func (t *table) count(s selection, limit int64) string {
	return fmt.Sprintf("SELECT NULL::tid, NULL::xid, concat(any_value(key)), int8send(coalesce(sum(bulk), 0)) FROM (SELECT t.%s AS key, %s AS bulk %s LIMIT %d)",
		t.Key, t.bulk(), t.from(s), limit)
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

func (t *table) read(s selection) string {
	return "SELECT t.ctid, t.xmin, " + t.line() + ", NULL::bytea " + t.from(s)
}

// remove gives the text only of rows whose transaction is no older than the argument. A frozen row's may seem so too.
func (t *table) remove(s selection) string {
	return "DELETE " + t.from(s) + " RETURNING t.ctid, t.xmin, CASE WHEN (t.xmin::text::bigint - $1::bigint) & 0x80000000 = 0 THEN " + t.line() + " END, NULL::bytea"
}

// insert takes an array of rows. It gives each as it was stored, with the id and the hash of each indexed value.
func (t *table) insert() string {
	var values strings.Builder
	for _, index := range t.Indexes {
		fmt.Fprintf(&values, " || coalesce(int4send(%d) || substr(zoneproof.hash(t.%s), 1, 8), '')", index.ID, index.Column)
	}
	return fmt.Sprintf("INSERT INTO %[1]s AS t (%[2]s) OVERRIDING SYSTEM VALUE SELECT %[2]s FROM unnest($1::%[1]s[]) RETURNING t.ctid, NULL::xid, %[3]s, ''::bytea%[4]s",
		t.Name, t.Columns, t.line(), &values)
}

// retract takes an array of places.
func (t *table) retract() string {
	return "DELETE FROM ONLY " + t.Name + " AS t WHERE t.ctid = ANY ($1::tid[]) RETURNING t.ctid, NULL::xid, NULL::text, NULL::bytea"
}
