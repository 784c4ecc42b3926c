package executor

import (
	"fmt"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

// LockTable takes a statement's lock on its table before the first of several steps reads, as PostgreSQL does before its snapshot.
// One shard will do, since a LOCK needs them all. A Bind takes the lock, and checks no privilege of a write.
func (s *Env) LockTable(scope plan.Scope, p *plan.Plan, table string) error {
	const portal = "zoneproof table"
	sql := fmt.Sprintf(terse.Choose(p.Tag == "SELECT", "SELECT FROM %s WHERE false FOR SHARE", "DELETE FROM %s WHERE false"), table)
	bind := wire.Step{Op: wire.Bind, SQL: sql, Portal: portal, Values: pgmsg.BindValues(nil, nil)}
	shard := terse.Choose(p.Has(effect.Unsharded), 0, s.AvailableShard(0)) // where a LOCK begins, or the two could deadlock
	// If a failover dropped the lock unseen, a LOCK could pass between the query and the write.
	s.Tx.KeepLocks(shard)
	return s.RunOn(shard, txn.Request{Steps: []wire.Step{bind, CloseStep(portal)}, Catalog: scope.Catalog, Sink: new(pgmsg.Answers)})
}
