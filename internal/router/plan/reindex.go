package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/lexer"
)

// An interrupted concurrent build leaves an invalid index on shard 0 that other shards may lack.
// This file has the statements with which a client would drop or rebuild it.

// revivedBy returns the condition for Revives.
func revivedBy(node proto.Message, concurrently bool) string {
	stmt, _ := node.(*pg.ReindexStmt)
	switch kind := stmt.GetKind(); {
	case kind == pg.ReindexObjectType_REINDEX_OBJECT_INDEX:
		return isRelation("c.oid", stmt.GetRelation())
	case concurrently:
	case kind == pg.ReindexObjectType_REINDEX_OBJECT_SCHEMA:
		return "c.relnamespace OPERATOR(pg_catalog.=) pg_catalog.to_regnamespace(" + pgsql.Literal(ast.Name{Name: stmt.GetName()}.Quoted()) + ")"
	case kind == pg.ReindexObjectType_REINDEX_OBJECT_DATABASE:
		return "true"
	}
	return ""
}

// rebuiltBy returns the condition for Rebuilds.
func rebuiltBy(node proto.Message) string {
	stmt, _ := node.(*pg.ReindexStmt)
	if stmt.GetKind() != pg.ReindexObjectType_REINDEX_OBJECT_TABLE {
		return revivedBy(node, false)
	}
	return isRelation("i.indrelid", stmt.GetRelation())
}

func isRelation(oid string, relation *pg.RangeVar) string {
	name := ast.Name{Schema: relation.GetSchemaname(), Name: relation.GetRelname()}
	return oid + " OPERATOR(pg_catalog.=) pg_catalog.to_regclass(" + pgsql.Literal(name.Quoted()) + ")"
}

// Rebuilds returns the condition on pg_class c and pg_index i that picks the indexes of a REINDEX. It is empty for any other statement.
func (p *Plan) Rebuilds() string { return p.placement.rebuilds }

// Revives returns the condition on pg_class c under which a REINDEX that is Maintenance
// makes an invalid index valid. It is empty for any other statement.
func (p *Plan) Revives() string { return p.placement.revives }

// ReindexesConcurrently reports whether the statement is REINDEX CONCURRENTLY.
func (p *Plan) ReindexesConcurrently() bool { return p.placement.reindexes }

// needsIndex is true of a DROP INDEX that fails where there is none.
func needsIndex(node proto.Message) bool {
	stmt, _ := node.(*pg.DropStmt)
	return stmt.GetRemoveType() == pg.ObjectType_OBJECT_INDEX && !stmt.GetMissingOk()
}

// BeyondFirstShard returns the text that the shards other than 0 must run, if it is another.
func (p *Plan) BeyondFirstShard(sql string) (other string, differs bool) {
	if !p.placement.needsIndex {
		return sql, false
	}
	end := lexer.Tokenize(sql).Tokens[1].End
	return sql[:end] + " IF EXISTS " + sql[end:], true
}
