package move

import (
	"context"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// inertSQL says whether rows can go into a table, with so many columns listed, in any order and whatever other tables hold.
// Nothing may run users' code for them, draw a default, or compare them with other rows.
const inertSQL = `
	WITH tables (relid) AS (SELECT %[1]s UNION SELECT relid FROM pg_catalog.pg_partition_tree(%[1]s)),
	expressions (classid, objid) AS (
		SELECT tableoid, oid FROM pg_catalog.pg_constraint WHERE conrelid IN (TABLE tables) OR contypid <> 0
		UNION ALL SELECT d.tableoid, d.oid FROM pg_catalog.pg_attrdef d JOIN pg_catalog.pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
		WHERE adrelid IN (TABLE tables) AND attgenerated <> '')
	SELECT %[2]d IN (0, (SELECT pg_catalog.count(*) FROM pg_catalog.pg_attribute WHERE attrelid = %[1]s AND attnum > 0 AND NOT attisdropped AND attgenerated = ''))
		AND NOT EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid IN (TABLE tables) AND (relhasindex OR relrowsecurity))
		AND NOT EXISTS (SELECT FROM pg_catalog.pg_trigger JOIN pg_catalog.pg_proc p ON p.oid = tgfoid
			WHERE tgrelid IN (TABLE tables) AND pronamespace NOT IN (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname IN ('zoneproof', 'zoneproof_follow')))
		AND NOT EXISTS (SELECT FROM expressions JOIN pg_catalog.pg_depend USING (classid, objid)
			WHERE refclassid IN ('pg_catalog.pg_proc'::pg_catalog.regclass, 'pg_catalog.pg_operator'::pg_catalog.regclass)
			AND refobjid NOT IN (SELECT oid FROM pg_catalog.pg_proc WHERE pronamespace = 'zoneproof'::pg_catalog.regnamespace))`

// mayOverlap reports whether a COPY's batches may run before earlier ones have committed.
func (s *steps) mayOverlap(ctx context.Context, st *statement) (bool, error) {
	stmt := st.tree.GetCopyStmt()
	marksDefaults := slices.ContainsFunc(stmt.GetOptions(), func(o *pg.Node) bool { return o.GetDefElem().GetDefname() == "default" })
	if !s.bare || marksDefaults || stmt.GetWhereClause() != nil {
		return false, nil
	}
	if s.asked == st.sql {
		return s.inert, nil
	}
	err := s.insist(ctx, func() error {
		rows, err := s.rows(ctx, fmt.Sprintf(inertSQL, st.copiedTable(), len(stmt.GetAttlist())))
		if err == nil {
			s.asked, s.inert = st.sql, rows[0][0] == "t"
		}
		return err
	})
	return s.inert, err
}
