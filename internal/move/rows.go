package move

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"zoneproof/internal/pgsql"
)

// tablesSQL lists the users' tables, as the fields of a table.
var tablesSQL = `
	WITH RECURSIVE numbers (id) AS (
		SELECT 'oid'::regtype::oid UNION SELECT t.oid FROM pg_type t LEFT JOIN pg_range ON t.oid IN (rngtypid, rngmultitypid)
		JOIN numbers ON id = CASE WHEN typtype = 'd' THEN typbasetype WHEN typcategory = 'A' THEN typelem ELSE rngsubtype END)
	SELECT format('%I.%I', nspname, relname), placed ->> 'key', relkind = 'r', c.oid IN (SELECT inhrelid FROM pg_inherits), placed ->> 'reference',
		` + fmt.Sprintf(entranceSQL, "c.oid") + `, (
			SELECT coalesce(json_agg(json_build_object('Name', quote_ident(attname), 'Type', atttypid::bigint, 'IsNumber', atttypid IN (TABLE numbers)) ORDER BY attnum), '[]')
			FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''),
		pg_get_userbyid(relowner) <> current_user AND c.oid IN (
			SELECT relid FROM (SELECT indrelid, concat(indexprs, indpred) FROM pg_index UNION ALL SELECT stxrelid, stxexprs::text FROM pg_statistic_ext) AS planned (relid, tree)
			WHERE tree ~ '[{](COERCE|JSON)' OR EXISTS (
				SELECT FROM regexp_matches(tree, 'funcid ([0-9]+)', 'g') AS called JOIN pg_proc p ON p.oid = called[1]::oid WHERE p.oid >= 16384 OR provolatile <> 'i')),
		relrowsecurity, kept.condition, kept.relid IS NOT NULL AND NOT has_table_privilege(c.oid, 'UPDATE, DELETE, TRUNCATE')
	FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace LEFT JOIN ` + ExtensionsTables + ` ON kept.relid = c.oid
	LEFT JOIN jsonb_array_elements(jsonb_path_query_array(zoneproof.layout()::jsonb, '$.relations[*] ? (@.key != null || @.reference == true)')) AS placed
		ON (placed ->> 'schema', placed ->> 'name') = (nspname, relname)
	WHERE relkind IN ('r', 'p') AND c.oid >= 16384 AND nspname NOT IN ('zoneproof', 'zoneproof_load')
		AND (NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e') OR kept.relid IS NOT NULL)
	ORDER BY 1`

// namesIndexesSQL gives a row if a table may hold a regclass, at any depth.
const namesIndexesSQL = `
	SELECT FROM (
		SELECT atttypid, relnamespace FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE c.oid >= 16384 AND relkind IN ('r', 'c')
		UNION ALL SELECT coalesce(rngsubtype, typbasetype), typnamespace FROM pg_type t LEFT JOIN pg_range ON rngtypid = t.oid WHERE t.oid >= 16384
	) AS uses (used, space)
	WHERE used IN ('regclass'::regtype, 'regclass[]'::regtype) AND space::regnamespace::text <> 'zoneproof' LIMIT 1`

type table struct {
	// The name and the columns that COPY takes are quoted. The key is empty unless it is sharded.
	name, columns, key string
	// whole has an expression for each of the columns, whose output lacks nothing.
	whole string
	// measured has those of them that are no OID, which a router gives to no other query.
	measured string
	// condition is empty, or the WHERE by which an extension tells its users' rows from its own.
	condition string
	// isWithheld says that it is an extension's, and that this role can't lock it.
	isWithheld bool
	// entrance is that of entranceSQL.
	entrance string
	// A partitioned table holds no rows, and a child is placed as its parent is.
	holdsRows, isChild, isReference bool
	// hasOthersCode says that planning a query of it would run another role's expressions as this one.
	hasOthersCode        bool
	hasPolicies, queried bool
}

func (w *dumper) listTables(ctx context.Context) error {
	rows, err := w.rows(ctx, namesIndexesSQL)
	if err != nil {
		return err
	}
	w.namesIndexes, w.tables = len(rows) > 0, nil
	if rows, err = w.rows(ctx, InexactTypesSQL); err != nil {
		return err
	}
	types, err := ParseInexactTypes(rows[0][0])
	if err != nil {
		return err
	}
	rows, err = w.rows(ctx, tablesSQL)
	for _, row := range rows {
		var columns []struct {
			field
			IsNumber bool
		}
		if err := json.Unmarshal([]byte(row[6]), &columns); err != nil {
			return err
		}
		var names, whole, measured []string
		for _, c := range columns {
			names, whole = append(names, c.Name), append(whole, types.Whole(c.Name, c.Type))
			if !c.IsNumber {
				measured = append(measured, whole[len(whole)-1])
			}
		}
		t := table{
			name: row[0], key: row[1], holdsRows: row[2] == "t", isChild: row[3] == "t", isReference: row[4] == "true", entrance: row[5], condition: row[9], isWithheld: row[10] == "t",
			columns: strings.Join(names, ", "), whole: strings.Join(whole, ", "), measured: strings.Join(measured, ", "), hasOthersCode: row[7] == "t", hasPolicies: row[8] == "t",
		}
		if idle, err := w.isIdle(ctx, t); err != nil {
			return err
		} else if idle {
			continue
		}
		if t.queried, err = w.mustQuery(ctx, t); err != nil {
			return err
		}
		w.tables = append(w.tables, t)
	}
	return err
}

// mustQuery is true of a table with xml, which only a query gives whole, unless only COPY of the table can give its rows.
func (w *dumper) mustQuery(ctx context.Context, t table) (bool, error) {
	const mostQueriedBytes = 31 << 20                                                            // which COPY's escapes may double
	if t.whole == t.columns || !t.holdsRows || t.hasOthersCode || t.hasPolicies && !w.upgraded { // earlier routers plan those
		return false, nil
	}
	var large [][]string
	var err error
	if w.upgraded {
		_, err = w.conn.CopyTo(ctx, io.Discard, fmt.Sprintf("COPY (SELECT %s FROM ONLY %s WHERE false) TO STDOUT", t.measured, t.name))
	} else {
		large, err = w.rows(ctx, fmt.Sprintf("SELECT 1 FROM ONLY %s WHERE octet_length(ROW(%s)::text) > %d LIMIT 1", t.name, t.measured, mostQueriedBytes))
	}
	switch pgsql.State(err) {
	case notSupported:
		return false, nil
	case noPrivilege: // row security is forced until the dump begins
		return true, nil
	}
	return len(large) == 0, err
}

func (t table) query() string {
	return "(SELECT " + t.whole + " FROM ONLY " + t.name + " " + t.condition + ")"
}

func (t table) columnList() string {
	if t.columns == "" {
		return ""
	}
	return " (" + t.columns + ")"
}

func (w *dumper) copyRows(ctx context.Context) error {
	for _, t := range w.tables {
		if !t.holdsRows {
			continue
		}
		fmt.Fprintf(w.out, "COPY %s FROM stdin;\n", cmp.Or(t.entrance, t.name)+t.columnList())
		rows := t.name + t.columnList()
		// Routers before 0.3.1 give a query no OID, and from a snapshot only those queries that go to every shard.
		if t.condition != "" || t.queried && (w.upgraded || t.measured == t.whole && (w.end == endLocks || t.key != "")) {
			rows = t.query()
		} else if t.whole != t.columns {
			fmt.Fprintf(w.Progress, "%s: its XML documents lose their declarations, as with pg_dump\n", t.name)
		}
		tag, err := w.conn.CopyTo(ctx, w.out, "COPY "+rows+" TO STDOUT")
		if err != nil {
			return fmt.Errorf("copy %s: %w", t.name, err)
		}
		w.write(endOfRows)
		fmt.Fprintf(w.Progress, "%s: %d rows\n", t.name, tag.RowsAffected())
	}
	return nil
}
