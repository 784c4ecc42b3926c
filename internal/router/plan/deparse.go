package plan

import pg "github.com/pganalyze/pg_query_go/v6"

// treeVersion is what the deparser demands of a tree. Even an empty one has it.
var treeVersion = func() int32 {
	tree, _ := pg.Parse("")
	return tree.GetVersion()
}()

// Deparse writes one statement as SQL.
func Deparse(node *pg.Node) (string, error) {
	sql, err := pg.Deparse(&pg.ParseResult{Version: treeVersion, Stmts: []*pg.RawStmt{{Stmt: node}}})
	if err != nil {
		return "", unsupported("this syntax, in a statement that the router must rewrite,", "Write it in a simpler form.")
	}
	return sql, nil
}
