package merge

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// distinctOn follows the keys of ORDER BY. PostgreSQL has accepted the query, so either the
// items are the first of those, or all of those are among the items. Each may be spelled otherwise.
func (c *compiler) distinctOn(s *shape, body *pg.SelectStmt, fields []Field) error {
	items := body.GetDistinctClause()
	left, sorts := slices.Clone(items), body.GetSortClause()
	alike := slices.EqualFunc(items[:min(len(items), len(sorts))], sorts[:min(len(items), len(sorts))], isSpelledAs)
	for _, by := range sorts {
		if len(left) == 0 {
			return nil
		}
		value := by.GetSortBy().GetNode()
		column := s.columnFor(value, body, fields)
		s.peers = max(s.peers, 1+slices.IndexFunc(s.keys, func(k key) bool { return k.column == column }))
		var failure error
		left = slices.DeleteFunc(left, func(item *pg.Node) (same bool) {
			if same = isSpelledAs(item, by); !same && !alike && failure == nil {
				same, failure = c.isSortedBy(item, by, body)
			}
			return same
		})
		if failure != nil {
			return failure
		}
	}
	for _, item := range left {
		s.addKey(key{column: s.columnFor(item, body, fields)})
		s.peers = len(s.keys)
	}
	return nil
}

// nameOutput replaces a volatile item of ORDER BY with the position of an output that PostgreSQL takes it for, and so evaluates only once.
func (c *compiler) nameOutput(by *pg.Node, body *pg.SelectStmt, width int) error {
	varies := func(value *pg.Node) bool { return c.Planner.Varies(c.Scope, value) }
	if !varies(by.GetSortBy().GetNode()) || !slices.ContainsFunc(valuesOf(body.GetTargetList()), varies) {
		return nil
	}
	for i := range width {
		if same, err := c.isSortedBy(integer(i+1), by, body); err != nil || same {
			by.GetSortBy().Node = integer(i + 1)
			return err
		}
	}
	return nil
}

func isSpelledAs(item, by *pg.Node) bool { return proto.Equal(item, by.GetSortBy().GetNode()) }

// isSortedBy reports whether an item of DISTINCT ON and one of ORDER BY are the same to PostgreSQL.
func (c *compiler) isSortedBy(item, by *pg.Node, body *pg.SelectStmt) (bool, error) {
	const differs, unsortable = "42P10", "42883"
	trial := proto.CloneOf(body)
	trial.DistinctClause, trial.SortClause = []*pg.Node{item}, []*pg.Node{by}
	text, err := c.render(trial)
	if err != nil {
		return false, err
	}
	code, err := c.Shards.Objection(text.sql)
	if err == nil && code != "" && code != differs && code != unsortable {
		err = cannotMerge("an ORDER BY that spells an output or an item of DISTINCT ON otherwise")
	}
	return code == "", err
}
