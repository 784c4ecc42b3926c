package follow

import (
	"context"
	"fmt"

	"zoneproof/internal/pgsql"
)

// foreignKey is one that a cut-over adds as not valid. Its table's name is quoted.
type foreignKey struct{ Table, Name string }

// forcedSQL lists the tables and partitions at either end of a foreign key whose row security is forced.
const forcedSQL = `SELECT DISTINCT t.oid::regclass::text FROM pg_constraint, unnest(ARRAY[conrelid, confrelid]) AS ends (id), pg_class t
	WHERE conrelid = to_regclass(%s) AND conname = %s AND relrowsecurity AND relforcerowsecurity
		AND (t.oid = id OR t.oid IN (SELECT relid FROM pg_partition_tree(id))) ORDER BY 1`

func (k foreignKey) validation() string {
	return fmt.Sprintf("ALTER TABLE %s VALIDATE CONSTRAINT %s;", k.Table, pgsql.Identifier(k.Name))
}

// validate lifts forced row security for each key's transaction, since policies would hide rows from it. No other session sees that.
func (a *attempt) validate(ctx context.Context) error {
	for _, k := range a.cluster.plan.ForeignKeys {
		forced, err := a.cluster.texts(ctx, fmt.Sprintf(forcedSQL, pgsql.Literal(k.Table), pgsql.Literal(k.Name)))
		if err != nil {
			return err
		}
		sql := k.validation()
		a.say.Println(sql)
		for _, table := range forced {
			sql = fmt.Sprintf("ALTER TABLE ONLY %[1]s NO FORCE ROW LEVEL SECURITY; %s ALTER TABLE ONLY %[1]s FORCE ROW LEVEL SECURITY;", table, sql)
		}
		if err := a.cluster.exec(ctx, sql); err != nil {
			return err
		}
	}
	return nil
}
