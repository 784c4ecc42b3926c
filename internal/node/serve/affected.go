package serve

import (
	"time"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/commits"
)

// usualCommit is how long a part may be prepared before it is worth reading PostgreSQL's locks for it.
const usualCommit = 50 * time.Millisecond

// sitOutUsual reports whether a wait ends as soon as commits usually do. If not, the
// rest of it is only for the parts that affect the request's tables.
func (j *job) sitOutUsual(wait commits.Wait) bool {
	if j.Footprint.Tables.Any() {
		return false
	}
	if j.sitOut(wait, usualCommit-j.order.Age(&j.Footprint)) {
		return true
	}
	j.server.orders.examining.Lock()
	defer j.server.orders.examining.Unlock()
	if gids := j.order.Unexamined(&j.Footprint); len(gids) > 0 && j.mayWait() {
		found, err := withOwn(j.server.own, j.duty, schema.AffectedTables)
		if err != nil { // the parts then go on counting for every table
			j.server.config.Log.Warn("cannot tell which tables are in doubt", "err", err)
		}
		for _, gid := range gids {
			j.order.Narrow(gid, found[gid])
		}
	}
	return wait() == nil
}
