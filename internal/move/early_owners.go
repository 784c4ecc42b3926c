package move

import (
	"cmp"
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
)

// For a cluster alone, a dump also hands each object over as soon as it is made, so that a load can leave it to a deputy.
// Grants still come last, since they may keep an owner from storing its rows. Meanwhile each owner is lent what its code may use.

const earlyOwners = usersRoles + `,
	owned AS (
		SELECT refobjid AS id, (pg_identify_object(classid, objid, 0)).schema FROM pg_shdepend JOIN pg_database d ON d.oid = dbid
		WHERE deptype = 'o' AND datname = current_database() AND refobjid IN (SELECT oid FROM roles)),
	owners AS (SELECT id, string_agg(DISTINCT schema, ', ') AS schemas FROM owned WHERE schema NOT IN ('zoneproof', 'zoneproof_load') GROUP BY id)`

const earlyOwnersSQL = earlyOwners + ` SELECT pg_get_userbyid(id), schemas FROM owners ORDER BY 1`

// lentSQL lists what each may read or call of others'. Row security is not yet enabled when the rows come, so it leaves out what that guards.
// It takes conditions for the tables and for the routines.
func lentSQL(tables, routines string) string {
	return earlyOwners + `,
	spaces AS (SELECT oid FROM pg_namespace WHERE nspname NOT IN ('zoneproof', 'zoneproof_load')),
	rights (id, classid, objid, kind, name) AS (
		SELECT id, c.tableoid, c.oid, 'SELECT ' || CASE WHEN has_table_privilege(id, c.oid, 'SELECT') THEN '' ELSE (
			SELECT '(' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ') ' FROM pg_attribute
			WHERE attrelid = c.oid AND attnum > 0 AND has_column_privilege(id, c.oid, attnum, 'SELECT')) END || 'ON', c.oid::regclass::text
		FROM owners, pg_class c
		WHERE c.oid >= 16384 AND relowner <> id AND relnamespace IN (TABLE spaces) AND has_schema_privilege(id, relnamespace, 'USAGE')
			AND NOT relrowsecurity AND (relkind IN ('r', 'p') OR relkind = 'v' AND NOT EXISTS (SELECT FROM pg_class WHERE relforcerowsecurity))
			AND (c.oid, id) NOT IN (` + keepers + `) AND ` + tables + `
		UNION ALL SELECT id, p.tableoid, p.oid, 'EXECUTE ON ROUTINE', p.oid::regprocedure::text FROM owners, pg_proc p
		WHERE p.oid >= 16384 AND (prosecdef OR prokind = 'a' AND NOT has_function_privilege('public', p.oid, 'EXECUTE')) AND proowner <> id AND pronamespace IN (TABLE spaces) AND has_schema_privilege(id, pronamespace, 'USAGE')
			AND has_function_privilege(id, p.oid, 'EXECUTE') AND ` + routines + `)
	SELECT id::regrole::text, kind || ' ' || string_agg(name, ', ' ORDER BY name) FROM rights
	WHERE kind IS NOT NULL AND (classid, objid) NOT IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e') GROUP BY id, kind ORDER BY 1, 2`
}

// keepers pairs the descendants of a user's table, and their sequences, with its owner. That keeps them until the end, since shard_table needs one.
const keepers = `
	WITH RECURSIVE family (member, keeper) AS (
		SELECT oid, relowner FROM pg_class WHERE relkind IN ('r', 'p') AND relhassubclass AND relowner IN (SELECT oid FROM roles) AND oid NOT IN (SELECT inhrelid FROM pg_inherits)
		UNION SELECT inhrelid, keeper FROM family JOIN pg_inherits ON inhparent = member)
	TABLE family UNION SELECT objid, keeper FROM family
	JOIN pg_depend ON (classid, refclassid, refobjid, deptype) = ('pg_class'::regclass, classid, member, 'a')`

const keepersSQL = usersRoles + `
	SELECT nspname, relname, pg_get_userbyid(keeper), relowner <> keeper FROM (` + keepers + `) AS kept JOIN pg_class c ON c.oid = member JOIN pg_namespace n ON n.oid = relnamespace ORDER BY 3, 1`

// early is that part of a dump.
type early struct {
	owners  []string
	keepers map[relation]string
	// holds says that a keeper has something that another role gets in the end.
	holds bool
	// opening lets the owners take their objects. It is due once the schemas are made.
	opening []string
	// lent has the rows of lentSQL.
	lent [][]string
}

func (w *dumper) listOwners(ctx context.Context) error {
	w.early = early{keepers: map[relation]string{}}
	if w.NoRoles {
		return nil
	}
	owners, err := w.rows(ctx, earlyOwnersSQL)
	if len(owners) == 0 {
		return err
	}
	schemas, err := w.rows(ctx, schemasSQL)
	if err != nil {
		return err
	}
	e := &w.early
	for _, row := range owners {
		e.owners, w.handover.others[row[0]] = append(e.owners, row[0]), true // so handOver takes these rights back
		e.opening = append(e.opening, forClusters("GRANT CREATE ON SCHEMA "+row[1]+" TO "+pgsql.Identifier(row[0])+";"))
	}
	e.opening = append(e.opening, forClusters("GRANT USAGE ON SCHEMA "+schemas[0][0]+" TO "+listed(e.owners, pgsql.Identifier)+";"), forClusters(borrow(e.owners)))
	kept, err := w.rows(ctx, keepersSQL)
	if err != nil {
		return err
	}
	for _, row := range kept {
		e.keepers[relation{row[0], row[1]}], e.holds = row[2], e.holds || row[3] == "t"
		if grant := forClusters("GRANT CREATE ON SCHEMA " + pgsql.Identifier(row[0]) + " TO " + pgsql.Identifier(row[2]) + ";"); !slices.Contains(e.opening, grant) {
			e.opening = append(e.opening, grant)
		}
	}
	e.lent, err = w.rows(ctx, lentSQL("true", "true"))
	return err
}

// handOverEarly writes the lines that precede one of pg_dump's statements, or stand in its place.
func (w *dumper) handOverEarly(st *statement) {
	object, owner := st.gives()
	if object.schema != "" || st.made().schema != "" {
		w.write(w.early.opening...)
		w.early.opening = nil
	}
	keeper := owner
	if st.tree.GetAlterTableStmt() != nil {
		keeper = cmp.Or(w.early.keepers[object], owner)
	}
	if object.schema == "" || !slices.Contains(w.early.owners, keeper) {
		return
	}
	named := st.tokens.at(nodesOf[*pg.RoleSpec](st.tree)[0].GetLocation())[:1]
	w.write(forClusters(splice(st.sql, named.replace(pgsql.Identifier(keeper)))))
	if owner == w.handover.owner {
		w.handover.objects = append(w.handover.objects, forClusters(splice(st.sql, named.replace("CURRENT_USER"))))
	}
}

func (w *dumper) lendRights(context.Context) error {
	for _, row := range w.early.lent {
		w.write(forClusters("GRANT " + row[1] + " TO " + row[0] + ";"))
	}
	return nil
}

func (w *dumper) recallRights(context.Context) error {
	for _, row := range w.early.lent {
		w.write(forClusters("REVOKE " + row[1] + " FROM " + row[0] + ";"))
	}
	return nil
}
