package move

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
)

// Code may call that of other owners, which then has the same rights.

// borrowedSQL takes the names of some routines, operators and types, a list of tables, and a use of those.
// It follows dependencies, and the words of bodies, which leave none. A foreign key's check runs as its table's owner, so it leads nowhere.
var borrowedSQL = activeSQL + `,
	used (class, id, use) AS (
		SELECT class, id, use FROM (
			SELECT tableoid, oid, 2 FROM pg_catalog.pg_proc WHERE proname IN (%[1]s)
			UNION ALL SELECT tableoid, oid, 2 FROM pg_catalog.pg_operator WHERE oprname IN (%[2]s)
			UNION ALL SELECT tableoid, oid, 2 FROM pg_catalog.pg_type WHERE typname IN (%[3]s)
			UNION ALL SELECT c.tableoid, c.oid, %[5]d FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE (nspname, relname) IN (%[4]s)
		) AS given (class, id, use) WHERE id >= 16384
		UNION SELECT next.* FROM used, LATERAL (
			SELECT refclassid, refobjid, CASE WHEN class <> 'pg_catalog.pg_class'::pg_catalog.regclass THEN 2 ELSE use END
			FROM pg_catalog.pg_depend d WHERE (classid, objid) = (class, id) AND deptype = 'n' AND (use = 2 OR objsubid = 0)
				AND refclassid::pg_catalog.regclass::text ~ 'pg_(proc|operator|type|class)$' AND (refclassid <> classid OR class <> 'pg_catalog.pg_class'::pg_catalog.regclass)
				AND NOT EXISTS (SELECT FROM pg_catalog.pg_depend WHERE (classid, objid, refclassid, refobjid) = (class, id, d.refclassid, d.refobjid) AND deptype <> 'n')
			UNION ALL SELECT refclassid, refobjid, use FROM pg_catalog.pg_depend
			WHERE (classid, objid, refclassid) = (class, id, class) AND class = 'pg_catalog.pg_type'::pg_catalog.regclass
			UNION ALL SELECT class, atttypid, use FROM pg_catalog.pg_type t JOIN pg_catalog.pg_attribute ON attrelid = typrelid WHERE (t.tableoid, t.oid) = (class, id)
			UNION ALL SELECT 'pg_catalog.pg_proc'::pg_catalog.regclass, castfunc, use FROM pg_catalog.pg_cast
			WHERE class = 'pg_catalog.pg_type'::pg_catalog.regclass AND id IN (castsource, casttarget)
			UNION ALL SELECT classid, objid, use FROM pg_catalog.pg_depend WHERE (refclassid, refobjid) = (class, id) AND deptype IN ('a', 'i') AND
				CASE pg_catalog.regexp_substr(classid::pg_catalog.regclass::text, 'pg_[a-z_]+$')
					WHEN 'pg_constraint' THEN use > 0 AND (SELECT contype = 'c' OR contype = 'x' FROM pg_catalog.pg_constraint WHERE oid = objid)
					WHEN 'pg_class' THEN use > 0 AND objid IN (SELECT indexrelid FROM pg_catalog.pg_index)
					WHEN 'pg_attrdef' THEN use = 2 OR use = 1 AND (SELECT attgenerated <> '' FROM pg_catalog.pg_attribute WHERE (attrelid, attnum) = (refobjid, refobjsubid))
					WHEN 'pg_statistic_ext' THEN use > 0
					WHEN 'pg_type' THEN false
					ELSE use = 2 END
			UNION ALL SELECT named.tableoid, named.oid, 2 FROM pg_catalog.pg_proc p, LATERAL (
				SELECT tableoid, oid, proname, pronamespace FROM pg_catalog.pg_proc WHERE oid >= 16384
				UNION ALL SELECT tableoid, oid, relname, relnamespace FROM pg_catalog.pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v')
				UNION ALL SELECT tableoid, oid, typname, typnamespace FROM pg_catalog.pg_type WHERE oid >= 16384
				UNION ALL SELECT tableoid, oid, oprname, oprnamespace FROM pg_catalog.pg_operator WHERE oid >= 16384) AS named
			WHERE (p.tableoid, p.oid) = (class, id) AND p.probin IS NULL AND p.pronamespace <> 'zoneproof'::pg_catalog.regnamespace
				AND CASE WHEN pg_catalog.strpos(pg_catalog.lower(p.prosrc), pg_catalog.lower(named.proname)) > 0
					THEN named.proname !~ '^\w+$' OR p.prosrc ~* ('\m' || named.proname || '\M') END
		) AS next (class, id, use) WHERE next.id >= 16384)
	SELECT DISTINCT nspname, name, pg_catalog.pg_get_userbyid(owner), is_table FROM used JOIN (
		SELECT tableoid, oid, pronamespace, proname, proowner, false FROM pg_catalog.pg_proc WHERE oid IN (SELECT id FROM routines WHERE active AND NOT own)
		UNION ALL SELECT tableoid, oid, typnamespace, typname, typowner, false FROM pg_catalog.pg_type WHERE typtype = 'd' AND oid IN (TABLE types)
		UNION ALL SELECT tableoid, oid, relnamespace, relname, relowner, true FROM pg_catalog.pg_class WHERE relkind IN ('r', 'p', 'v')
	) AS o (class, id, space, name, owner, is_table) USING (class, id) JOIN pg_catalog.pg_namespace n ON n.oid = space ORDER BY 1, 2`

// definesAndUses is true of a text of several statements, if one that may bring code comes before one that may run it.
func (st *statement) definesAndUses() bool {
	defined := false
	return st.has(func(tree *pg.Node) bool {
		if named, _ := reaches(tree); defined && len(named) > 0 {
			return true
		}
		defined = defined || (&statement{tree: tree}).subject().name != "" || tree.GetCreateFunctionStmt() != nil
		return false
	})
}

var possibleName = regexp.MustCompile(`[\pL_][\pL\d_$]*|"[^"]+"|[-+*/<>=~!@#%^&|?]+`)

func everyNameIn(sql string) computedNames {
	names := []string{""}
	for _, word := range possibleName.FindAllString(sql, -1) {
		names = append(names, strings.Trim(word, `"`), strings.ToLower(word))
	}
	slices.Sort(names)
	names = slices.Compact(names)
	return computedNames{names, names, names}
}

// borrowedCode finds what has code, and may be used by that of some tables, or by a definition.
func borrowedCode(ctx context.Context, ask asker, tables []relation, how use, names computedNames) (found []suspect, _ error) {
	list := listed(append(tables, relation{}), func(r relation) string { return "(" + pgsql.Literal(r.schema) + ", " + pgsql.Literal(r.name) + ")" })
	rows, err := ask(ctx, fmt.Sprintf(borrowedSQL, append(names.lists(), list, how)...))
	if err != nil {
		return nil, err
	}
	var others []reach
	for _, row := range rows {
		if name := (relation{row[0], row[1]}); row[3] == "f" {
			found = append(found, suspect{object: object{relation: name}, owner: row[2]})
		} else if !slices.Contains(tables, name) {
			others = append(others, reach{name, "heirs"})
		}
	}
	reached, err := tablesCode(ctx, ask, others, writing)
	for _, table := range reached {
		if table.hasCode {
			found = append(found, suspect{object{table.relation, true}, table.owner, table.isChild})
		}
	}
	return found, err
}
