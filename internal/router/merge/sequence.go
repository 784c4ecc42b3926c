package merge

import (
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/pgsql"
)

// furthestSQL picks the shard's part of a sequence that has got furthest, or else the one that starts first.
const furthestSQL = `SELECT s.last_value, s.log_cnt, s.is_called FROM zoneproof.shards(), %s AS s
	ORDER BY s.is_called DESC, CASE WHEN s.is_called THEN s.last_value END %s, s.last_value %s LIMIT 1`

// joinSequences makes a query read each interleaved sequence as one.
func (c *compiler) joinSequences(query *pg.Node) (err error) {
	ctes := allWithNames(query)
	walk(query, func(m proto.Message) bool {
		item, _ := m.(*pg.Node)
		name := item.GetRangeVar()
		if name == nil || mentions(name, ctes) {
			return err == nil
		}
		sequence := c.Planner.Table(c.Scope, name)
		if sequence == nil || sequence.Stride == 0 {
			return false
		}
		forward, backward := "ASC", "DESC"
		if sequence.Stride < 0 {
			forward, backward = backward, forward
		}
		var furthest *pg.Node
		furthest, err = c.Planner.Parse(fmt.Sprintf(furthestSQL, pgsql.Qualified(sequence.Schema, sequence.Name), backward, forward))
		item.Node = subquery(furthest.GetSelectStmt(), aliasOf(name), name.GetAlias().GetColnames()...).GetNode()
		return false
	})
	forgetLocations(query)
	return err
}
