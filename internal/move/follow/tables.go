package follow

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"

	"zoneproof/internal/move"
	"zoneproof/internal/pgsql"
)

const (
	// schemas and relations are the application's.
	schemas   = `(SELECT oid FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'zoneproof', 'zoneproof_follow'))`
	relations = `(SELECT * FROM pg_class WHERE relnamespace IN ` + schemas + `
		AND oid NOT IN (SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e')) AS relations`
)

// tablesSQL gives each table as JSON.
const tablesSQL = `
	WITH leaves AS (
		SELECT oid AS leaf, relreplident, CASE WHEN EXISTS (
			SELECT FROM pg_partitioned_table WHERE partstrat = 'h' AND pg_partition_root(partrelid) = pg_partition_root(relations.oid))
			THEN pg_partition_root(oid)::oid ELSE oid END AS whole
		FROM ` + relations + ` WHERE relkind = 'r')
	SELECT json_build_object('Name', whole::regclass, 'Partitioned', bool_or(leaf <> whole),
		'Leaves', json_agg(json_build_object('ID', leaf::bigint, 'Name', leaf::regclass, 'Full', relreplident = 'f', 'Identity', ARRAY(
			SELECT attname FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1])
			WHERE indrelid = leaf AND indimmediate AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END),
			'Deferrable', ARRAY(SELECT indexrelid::regclass FROM pg_index WHERE indrelid = leaf AND NOT indimmediate))),
		'Columns', ARRAY(
			SELECT json_build_object('Name', attname, 'TypeID', atttypid::bigint, 'Domain', (SELECT typtype = 'd' FROM pg_type WHERE oid = atttypid), 'Type', (
				WITH RECURSIVE bases (id) AS (SELECT atttypid UNION SELECT typbasetype FROM bases JOIN pg_type ON oid = id)
				SELECT format_type(id, -1) FROM bases JOIN pg_type ON oid = id WHERE typtype <> 'd'))
			FROM pg_attribute WHERE attrelid = whole AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY attnum),
		'Generated', ARRAY(
			SELECT json_build_object('Name', attname, 'TypeID', atttypid::bigint)
			FROM pg_attribute WHERE attrelid = whole AND NOT attisdropped AND attgenerated = 's' ORDER BY attnum),
		'Key', (
			SELECT json_object_agg(attname, format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname))
			FROM pg_index CROSS JOIN generate_series(0, indnkeyatts - 1) AS n
			JOIN pg_attribute ON (attrelid, attnum) = (indrelid, indkey[n]) JOIN pg_opclass c ON c.oid = indclass[n]
			JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)
			JOIN pg_operator o ON o.oid = amopopr
			WHERE indrelid = whole AND (indisprimary OR indisreplident) AND indimmediate AND indisvalid
			GROUP BY indexrelid, indisreplident HAVING bool_and(attgenerated = '') ORDER BY indisreplident DESC LIMIT 1))
	FROM leaves GROUP BY whole ORDER BY whole::regclass::text COLLATE "C"`

// table is what is copied, written and compared as one. A partition is a table of its own, unless its tree has partitions
// by hash: a hash may depend on OIDs, as an enum's does, so the cluster may put a row in another of those.
type table struct {
	// Name is quoted, and has its schema.
	Name        string
	Partitioned bool
	Leaves      []leaf
	// Columns leaves out the generated ones.
	Columns, Generated []column
	// Key has the operator of equality for each column of a key that is unique at every moment, if there is one.
	Key map[string]string

	// copiedAt is the place of its snapshot in the WAL. The copy has the commits before that.
	copiedAt pglogrepl.LSN
}

// leaf is a relation that stores rows of a table.
type leaf struct {
	ID   uint32
	Name string
	// The WAL has the whole of an old row, or else the columns of Identity.
	Full     bool
	Identity []string
	// Deferrable names the constraints under which its rows may conflict in the middle of a transaction.
	Deferrable []string
}

type column struct {
	// Type is that beneath any domain.
	Name, Type string
	TypeID     uint32
	Domain     bool

	// whole and altered are the expressions of move.InexactTypes.
	whole, altered string
	isXML          bool
}

func (c column) holdsXML() bool { return c.whole != pgsql.Identifier(c.Name) }

func (s source) tables(ctx context.Context) (tables []*table, _ error) {
	texts, err := s.texts(ctx, tablesSQL)
	if err == nil {
		err = json.Unmarshal([]byte("["+strings.Join(texts, ",")+"]"), &tables)
	}
	if err != nil {
		return nil, err
	}
	text, err := s.text(ctx, move.InexactTypesSQL)
	if err != nil {
		return nil, err
	}
	types, err := move.ParseInexactTypes(text)
	for _, t := range tables {
		for _, columns := range [][]column{t.Columns, t.Generated} {
			for i, c := range columns {
				c.whole, c.altered, c.isXML = types.Whole(pgsql.Identifier(c.Name), c.TypeID), types.Altered(pgsql.Identifier(c.Name), c.TypeID), types.IsXML(c.TypeID)
				columns[i] = c
			}
		}
	}
	return tables, err
}

// identifies reports whether a column is among those by which a row is found.
func (t *table) identifies(c column) bool { return len(t.Key) == 0 || t.Key[c.Name] != "" }

func (t *table) isFoundBy(names []string) bool {
	return !slices.ContainsFunc(t.Columns, func(c column) bool { return t.identifies(c) && !slices.Contains(names, c.Name) })
}

// only names its rows, without those of tables that inherit from it.
func (t *table) only() string {
	if t.Partitioned {
		return t.Name
	}
	return "ONLY " + t.Name
}

func listed(columns []column, between string, word func(column) string) string {
	words := make([]string, len(columns))
	for i, c := range columns {
		words[i] = word(c)
	}
	return strings.Join(words, between)
}

func (t *table) columnList() string {
	return listed(t.Columns, ", ", func(c column) string { return pgsql.Identifier(c.Name) })
}

func wholeList(columns []column) string {
	return listed(columns, ", ", func(c column) string { return c.whole })
}

func (t *table) copyIn() string {
	if len(t.Columns) == 0 {
		return "COPY " + t.Name + " FROM stdin;"
	}
	return "COPY " + t.Name + " (" + t.columnList() + ") FROM stdin;"
}

// digest is the expression for what row.digest computes.
func (t *table) digest() string { return digestOf(t.columnList()) }

func digestOf(list string) string {
	return "encode(sha256(convert_to(ROW(" + list + ")::text, 'UTF8')), 'hex')"
}

// astray is the error for a table whose copy can't be kept right.
func (t *table) astray(why string) error {
	return fmt.Errorf("%s: %s. To copy that table again, run DELETE FROM zoneproof_follow.copied WHERE name = %s on the cluster, and then this command",
		t.Name, why, pgsql.Literal(t.Name))
}
