package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/sql/deparser"
	"zoneproof/internal/terse"
)

// Reindex is a REINDEX of one table or index that is not concurrent.
type Reindex struct{ stmt *pg.ReindexStmt }

// Reindex returns nil for any other statement.
func (p *Plan) Reindex() *Reindex { return p.placement.reindex }

// Partitions returns a query with no rows unless the statement names a partitioned relation that the role may maintain.
// Its rows then have the schema and name of each partition to rebuild, and nulls for the rest of the tree.
func (r *Reindex) Partitions() string {
	kind := terse.Choose(r.stmt.GetKind() == pg.ReindexObjectType_REINDEX_OBJECT_TABLE, "p", "I")
	return `SELECT n.nspname, leaf.relname FROM pg_catalog.pg_class c
		LEFT JOIN pg_catalog.pg_index i ON i.indexrelid OPERATOR(pg_catalog.=) c.oid
		CROSS JOIN pg_catalog.pg_partition_tree(c.oid) tree
		LEFT JOIN pg_catalog.pg_class leaf ON leaf.oid OPERATOR(pg_catalog.=) tree.relid::pg_catalog.oid AND leaf.relkind OPERATOR(pg_catalog.=) ANY ('{r,i}')
		LEFT JOIN pg_catalog.pg_namespace n ON n.oid OPERATOR(pg_catalog.=) leaf.relnamespace
		WHERE pg_catalog.has_table_privilege(COALESCE(i.indrelid, c.oid), 'MAINTAIN')
			AND c.relkind OPERATOR(pg_catalog.=) ` + pgsql.Literal(kind) + " AND " + isRelation("c.oid", r.stmt.GetRelation())
}

// Of returns the same statement for one partition.
func (r *Reindex) Of(schema, name string) (string, error) {
	stmt := proto.CloneOf(r.stmt)
	stmt.Relation = &pg.RangeVar{Schemaname: schema, Relname: name, Inh: true, Relpersistence: r.stmt.GetRelation().GetRelpersistence()}
	return deparser.Deparse(&pg.Node{Node: &pg.Node_ReindexStmt{ReindexStmt: stmt}})
}
