package ddl

import (
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// reindexNamed runs a REINDEX of one table or index, outside a block. DDL needs a transaction on each shard,
// in which PostgreSQL refuses a partitioned one. So that becomes a statement for each partition.
func (s Runner) reindexNamed(p *plan.Plan, at *txn.Place, steps []wire.Step) error {
	tree, err := s.QueryCatalogs(p.Reindex().Partitions())
	if err != nil {
		return err
	}
	if len(tree.Rows()) == 0 {
		return s.spread(p, at, steps)
	}
	for _, row := range tree.Rows() {
		if row[0] == nil {
			continue
		}
		sql, err := p.Reindex().Of(string(row[0]), string(row[1]))
		if err == nil {
			_, err = s.NestedValues(executor.Query{SQL: sql})
		}
		if err != nil {
			return err
		}
	}
	s.Out.Tag("REINDEX")
	return nil
}
