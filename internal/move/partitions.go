package move

import (
	"context"
	"fmt"

	"zoneproof/internal/pgsql"
)

// entranceSQL names the table through which the rows of another must be loaded, or is null for itself.
// A hash may depend on OIDs, as an enum's does, so a restored row may belong in another partition.
const entranceSQL = `(
	SELECT pg_catalog.format('%%s.%%I', root.relnamespace::pg_catalog.regnamespace, root.relname) FROM pg_catalog.pg_class root
	WHERE root.oid = pg_catalog.pg_partition_root(%[1]s) AND EXISTS (
		SELECT FROM pg_catalog.pg_partition_ancestors(%[1]s) AS a (relid) JOIN pg_catalog.pg_partitioned_table ON partrelid = a.relid
		WHERE partstrat = 'h'))`

// copiedTable is an expression for a COPY's table. It needs no right to the schema, which a resumed load may have given up.
func (st *statement) copiedTable() string {
	table := relationOf(st.tree.GetCopyStmt().GetRelation())
	if table.schema == "" {
		return "pg_catalog.to_regclass(" + pgsql.Literal(pgsql.Identifier(table.name)) + ")"
	}
	return fmt.Sprintf(`(SELECT c.oid::pg_catalog.regclass FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
		WHERE n.nspname = %s AND c.relname = %s)`, pgsql.Literal(table.schema), pgsql.Literal(table.name))
}

// enter returns a COPY with its table's entrance. Earlier releases' dumps name the partition.
func (s *steps) enter(ctx context.Context, st *statement) (string, error) {
	name := st.tokens[1:].name()
	entrance, known := s.entrances[name.String()]
	if !known {
		err := s.insist(ctx, func() error {
			rows, err := s.rows(ctx, "SELECT "+fmt.Sprintf(entranceSQL, st.copiedTable()))
			if err == nil {
				entrance = rows[0][0]
			}
			return err
		})
		if err != nil {
			return "", err
		}
		s.entrances[name.String()] = entrance
	}
	// With no list of columns, the root could take them in another order.
	if entrance == "" || !st.tokens[1+len(name):].begin("(") {
		return st.sql, nil
	}
	return splice(st.sql, name.replace(entrance)), nil
}
