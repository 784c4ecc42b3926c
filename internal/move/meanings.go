package move

import (
	"context"
	"slices"
)

// The text that pg_dump writes doesn't hold all that a schema means.

// droppedDefaultsSQL undoes that a new domain takes its base's default.
const droppedDefaultsSQL = `SELECT format('ALTER DOMAIN %s DROP DEFAULT;', t.oid::regtype) FROM pg_type t JOIN pg_type base ON base.oid = t.typbasetype
	WHERE t.oid >= 16384 AND t.typdefaultbin IS NULL AND base.typtype = 'd' AND t.typnamespace <> 'zoneproof'::regnamespace
		AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_type'::regclass, t.oid, 'e')) ORDER BY 1`

func (w *dumper) keepDefaults(ctx context.Context) error {
	statements, err := w.rows(ctx, droppedDefaultsSQL)
	for _, statement := range statements {
		w.write(statement[0])
	}
	return err
}

// keyOrderSQL lists the foreign keys in the order in which they act. That is the order of their making, and pg_dump's is by name.
const keyOrderSQL = `SELECT nspname, relname, conname FROM pg_catalog.pg_constraint k JOIN pg_catalog.pg_trigger ON tgconstraint = k.oid
	JOIN pg_catalog.pg_class c ON c.oid = conrelid JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
	WHERE contype = 'f' GROUP BY 1, 2, 3 ORDER BY pg_catalog.min(tgname::pg_catalog.text COLLATE "C")`

// inKeysOrder gives a dump's foreign keys that order. All come where the first was, and so before their comments.
func (c *client) inKeysOrder(ctx context.Context, statements []*statement) ([]*statement, error) {
	first := slices.IndexFunc(statements, (*statement).addsForeignKey)
	if first < 0 {
		return statements, nil
	}
	listed, err := c.rows(ctx, keyOrderSQL)
	places := map[[3]string]int{}
	for place, name := range listed {
		places[[3]string(name)] = place
	}
	keys := slices.DeleteFunc(slices.Clone(statements), func(st *statement) bool { return !st.addsForeignKey() })
	slices.SortStableFunc(keys, func(a, b *statement) int { return places[a.foreignKey()] - places[b.foreignKey()] })
	return slices.Insert(slices.DeleteFunc(statements, (*statement).addsForeignKey), first, keys...), err
}

func (st *statement) addsForeignKey() bool { return st.foreignKey() != [3]string{} }

// foreignKey gives the schema, table and name of the one that a statement adds, if any.
func (st *statement) foreignKey() (name [3]string) {
	alter := st.tree.GetAlterTableStmt()
	for _, command := range alter.GetCmds() {
		if key := command.GetAlterTableCmd().GetDef().GetConstraint(); key.GetPktable() != nil {
			name = [3]string{alter.GetRelation().GetSchemaname(), alter.GetRelation().GetRelname(), key.GetConname()}
		}
	}
	return name
}
