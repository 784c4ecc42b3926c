package merge

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/sql/ast"
	"zoneproof/internal/terse"
)

// keepCollations repeats a part's COLLATE wherever the final step uses that part. As a column's, it would lose to another column's.
func (s *splitter) keepCollations(final *pg.SelectStmt, columns []column) error {
	for i, part := range s.parts {
		collation, err := s.explicitCollation(part, columns[i])
		if err != nil {
			return err
		} else if collation == nil {
			continue
		}
		walk(final, func(m proto.Message) bool {
			node, ok := m.(*pg.Node)
			if ok = ok && bareName(node) == columnName(i); ok {
				node.Node = collate(columnRef(columnName(i)), collation).GetNode()
			}
			return !ok
		})
	}
	return nil
}

// keepBranchCollations does the same for a branch of a set operation, given it as it was, and as it now reads from an input.
func (c *compiler) keepBranchCollations(was, branch *pg.SelectStmt) error {
	values := valuesOf(was.GetTargetList())
	if !slices.ContainsFunc(values, func(value *pg.Node) bool { return has[*pg.CollateClause](value) }) {
		return nil
	}
	s := &splitter{compiler: c, body: was}
	values, err := s.expandStars()
	if s.unfit || err != nil {
		return cmp.Or[error](err, cannotMerge("a set operation's branch with both COLLATE and an expression's star"))
	}
	fields, columns, err := c.columnsOf(was)
	if err != nil {
		return err
	}
	if ast.IsStar(valuesOf(branch.GetTargetList())[0]) {
		numbered := make([]*pg.Node, len(fields))
		for i := range numbered {
			numbered[i] = columnRef(columnName(i))
		}
		selectFromInput(branch, fields, numbered)
	}
	for i, target := range branch.GetTargetList() {
		collation, err := s.explicitCollation(values[i], columns[i])
		if err != nil {
			return err
		}
		if output := target.GetResTarget(); collation != nil {
			output.Val = collate(output.GetVal(), collation)
		}
	}
	return nil
}

// explicitCollation returns the name of a value's, or nil. It asks PostgreSQL, which lets no two such collations meet.
func (s *splitter) explicitCollation(value *pg.Node, col column) ([]*pg.Node, error) {
	const mismatch = "42P21"
	if col.collation == "" || !has[*pg.CollateClause](value) {
		return nil, nil
	}
	other := dotted(systemSchema, terse.Choose(col.collation == `"C"`, "POSIX", "C"))
	trial := s.rows(coalesce(value, collate(value, other)))
	trial.WindowClause = s.body.GetWindowClause()
	text, err := s.render(trial)
	if err != nil {
		return nil, err
	}
	if code, err := s.Shards.Objection(text.sql); code != mismatch { // it finds that before it misses the GROUP BY
		return nil, err
	}
	parsed, err := pg.Parse("SELECT '' COLLATE " + col.collation)
	if err != nil {
		return nil, err
	}
	return valuesOf(parsed.GetStmts()[0].GetStmt().GetSelectStmt().GetTargetList())[0].GetCollateClause().GetCollname(), nil
}

func collate(value *pg.Node, name []*pg.Node) *pg.Node {
	return &pg.Node{Node: &pg.Node_CollateClause{CollateClause: &pg.CollateClause{Arg: value, Collname: name}}}
}
