package serve

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/node/duty"
)

// To load a judge takes a reading of the whole schema. So if that is large, a run of DDL doesn't
// have it loaded for each version, unless clients are waiting for the quick paths that it opens.
const (
	largeSchemaTables = 200
	restPerTable      = time.Millisecond
	// urgentMisses is how many transactions may take the slow path before the rest ends.
	urgentMisses = 32
)

// judgeRest is the time after a load in which the next one can wait.
type judgeRest struct {
	until  time.Time
	misses atomic.Int64
}

func restAfterLoad(tables int, now time.Time) *judgeRest {
	if tables < largeSchemaTables {
		return new(judgeRest)
	}
	return &judgeRest{until: now.Add(time.Duration(tables) * restPerTable)}
}

func (r *judgeRest) lasts(now time.Time) bool {
	return now.Before(r.until) && r.misses.Load() < urgentMisses
}

// miss notes a transaction that the judge was too old for, and reports whether it has ended the rest.
func (r *judgeRest) miss() bool { return r.misses.Add(1) == urgentMisses }

// keepJudge takes the old one, if DDL has overtaken a load.
func (js *judges) keepJudge(latest *judge, rest *judgeRest) {
	if latest == nil {
		return
	}
	resting := *latest
	resting.rest = rest
	if js.current.Store(&resting); rest.lasts(time.Now()) {
		time.AfterFunc(time.Until(rest.until), js.server.kick)
	}
}

// announceDDL follows DDL that has committed on this shard alone.
func (js *judges) announceDDL(d *duty.Duty) {
	var polling errgroup.Group
	polling.Go(func() error { return js.server.catalogs.pollVersion(d.Postgres, d) })
	if js.isQuick() {
		_ = js.loadJudgeDuring(d, polling.Wait) // as in awaitJudge
	}
	if polling.Wait() != nil {
		js.server.kick()
	}
}

// awaitJudge comes before DDL is acknowledged, and after its locks are freed. On a small
// schema, what its client sends next can then take the quick paths.
func (js *judges) awaitJudge(d *duty.Duty) {
	if js.isQuick() {
		_ = js.loadJudge(d) // upkeep tries again
	}
}

func (js *judges) isQuick() bool {
	old := js.current.Load()
	return old == nil || old.rest.until.IsZero()
}
