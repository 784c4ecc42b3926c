package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/router/plan/naming"
)

// locksOwnTables reports whether maintenance may shut readers out of the system catalogs or a shard's own tables.
func locksOwnTables(n naming.Names, stmt proto.Message) bool {
	switch stmt := stmt.(type) {
	case *pg.ReindexStmt:
		return stmt.GetKind() != pg.ReindexObjectType_REINDEX_OBJECT_SCHEMA
	case *pg.VacuumStmt:
		return rewrites(stmt) && (len(stmt.GetRels()) == 0 || slices.ContainsFunc(stmt.GetRels(), func(rel *pg.Node) bool {
			table, err := n.Relation(rel.GetVacuumRelation().GetRelation())
			return err != nil || table == nil
		}))
	}
	return false
}

// LocksOwnTables reports whether Maintenance may shut a node's own statements out of the tables that they need.
func (p *Plan) LocksOwnTables() bool { return p.placement.ownTables }

func rewrites(stmt proto.Message) bool {
	vacuum, _ := stmt.(*pg.VacuumStmt)
	_, cluster := stmt.(*pg.ClusterStmt)
	return cluster || slices.ContainsFunc(vacuum.GetOptions(), func(option *pg.Node) bool { return option.GetDefElem().GetDefname() == "full" })
}

// Rewrites reports whether the statement is VACUUM FULL or CLUSTER.
func (p *Plan) Rewrites() bool { return p.placement.rewrites }
