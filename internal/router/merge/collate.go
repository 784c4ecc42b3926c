package merge

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/terse"
)

// keepCollations repeats a part's COLLATE wherever the final step uses that part. As a column's, it would lose to another column's.
func (s *splitter) keepCollations(final *pg.SelectStmt, columns []column) error {
	for i, part := range s.parts {
		if columns[i].collation == "" || !has[*pg.CollateClause](part) {
			continue
		}
		if explicit, err := s.isExplicit(part, columns[i]); err != nil {
			return err
		} else if !explicit {
			continue
		}
		parsed, err := pg.Parse("SELECT " + columnName(i) + " COLLATE " + columns[i].collation)
		if err != nil {
			return err
		}
		collated := valuesOf(parsed.GetStmts()[0].GetStmt().GetSelectStmt().GetTargetList())[0]
		walk(final, func(m proto.Message) bool {
			node, ok := m.(*pg.Node)
			if ok = ok && bareName(node) == columnName(i); ok {
				node.Node = proto.CloneOf(collated).GetNode()
			}
			return !ok
		})
	}
	return nil
}

// isExplicit asks PostgreSQL, which lets no two such collations meet.
func (s *splitter) isExplicit(part *pg.Node, col column) (bool, error) {
	const mismatch = "42P21"
	other := &pg.CollateClause{Arg: part, Collname: dotted(systemSchema, terse.Choose(col.collation == `"C"`, "POSIX", "C"))}
	text, err := s.render(s.rows(coalesce(part, &pg.Node{Node: &pg.Node_CollateClause{CollateClause: other}})))
	if err != nil {
		return false, err
	}
	code, err := s.Shards.Objection(text.sql) // it finds that before it misses the GROUP BY
	return code == mismatch, err
}
