package serve

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/inert"
	"zoneproof/internal/sql/parser"
	"zoneproof/internal/wire"
)

// To decode one of [wal.Tangles] may crash PostgreSQL, and a function's body can hide its delete from any reader of SQL.
// So where an index runs users' code, the node reads the WAL of a transaction that may be one, before it lets that commit.

var tangledError = newError(featureNotSupported, "an index's function has deleted a row in the midst of INSERT ON CONFLICT",
	"PostgreSQL cannot decode that for the change stream. Keep writes out of the functions that indexes call.")

// codeIndexes knows of such an index where the judge may not: one that is built concurrently
// takes rows long before the catalog has a new version, and goes on doing so if the build fails.
type codeIndexes struct {
	mayExist atomic.Bool

	mu sync.Mutex
	// These count the builds that might make one.
	begun, ended int
}

// watchBuild comes before a request of maintenance, and done after it. A build first outlasts the writes
// that were taken for tame, and the commits that have gone unsuspected, since either could still come to use its index.
func (j *job) watchBuild() (done func()) {
	if !slices.ContainsFunc(j.Steps, func(step wire.Step) bool { return mayIndexByCode(step.SQL) }) {
		return func() {}
	}
	c := &j.server.catalogs.codeIndexes
	c.count(&c.begun)
	earlier := j.server.streams()
	if err := j.heeding(func(ctx context.Context) error {
		return pollWhile(ctx, func() bool {
			earlier = slices.DeleteFunc(earlier, func(st *stream) bool { return !st.trustsIndexes.Load() || st.peer.stream(st.id) == nil })
			return len(earlier) > 0
		})
	}); err != nil && j.ok() {
		j.refuse(wire.Aborted, reasonSilent)
	}
	return func() { c.count(&c.ended) }
}

func (c *codeIndexes) count(builds *int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*builds++
	c.mayExist.Store(true)
}

func mayIndexByCode(sql string) bool {
	parsed, _ := pg.Parse(parser.WithoutComments(sql)) // it has no statements if it fails
	return slices.ContainsFunc(parsed.GetStmts(), func(raw *pg.RawStmt) bool {
		index := raw.GetStmt().GetIndexStmt()
		return index != nil && (index.GetWhereClause() != nil || index.GetAccessMethod() != "btree" ||
			slices.ContainsFunc(index.GetIndexParams(), func(column *pg.Node) bool { return column.GetIndexElem().GetExpr() != nil }))
	})
}

// poll runs on replicas too, so that a new primary knows of what another has built.
func (c *codeIndexes) poll(s *Server, d *duty.Duty) (err error) {
	if endOf(d) == nil {
		return nil
	}
	c.mu.Lock()
	ended, found := c.ended, false
	c.mu.Unlock()
	if code, _ := s.judges.codeOf(s.version.Load()); code.Has(inert.Exists) {
		if found, err = withOwn(s.own, d, schema.HasCodeIndex); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mayExist.Store(found || c.begun > ended)
	return nil
}

// judgeTame holds back any build while a tame write runs.
func (j *job) judgeTame() bool {
	writes := flagsOf(j.Steps)&wire.Writes != 0 && !j.maintenance
	j.trustsIndexes.Store(writes) // so either a build sees this, or the judge sees the build
	tame := j.server.judges.isTame(j.Request)
	if !tame {
		j.trustsIndexes.Store(false)
	}
	return tame
}

// outliveJudgment follows a request, since the next is judged afresh.
func (j *job) outliveJudgment() {
	if j.End == wire.Stay {
		j.trustsIndexes.Store(false)
	}
}

// mayTangle is for a stream's last request.
func (j *job) mayTangle() bool {
	if j.onReplica() || j.maintenance {
		return false
	}
	if j.needsReset {
		j.trustsIndexes.Store(true) // so either a build sees this, or it sees the build
	}
	return (j.server.catalogs.codeIndexes.mayExist.Load() || j.needsReset && j.indexing().RunsCode) && j.server.migration.migrated(j.duty)
}

// suspectTangle follows the transaction's last step.
func (j *job) suspectTangle() {
	if j.ok() && j.mayTangle() {
		var defers bool
		j.suspect, defers = schema.ParseSuspect(j.askBackend(schema.SuspectTangle()))
		j.awaitsEntries = j.awaitsEntries || defers
	}
}

// refuseTangled comes before the commit, and again once its deferred triggers have run.
func (j *job) refuseTangled() {
	if j.suspect == 0 || !j.ok() {
		return
	}
	s, d, tangled := j.server, j.duty, false
	err := j.heeding(func(ctx context.Context) error {
		undecoded, err := withOwnUntil(ctx, s.own, d, schema.FlushUndecoded)
		if err == nil {
			tangled, err = d.Primary.Tangled(ctx, max(undecoded.From, j.walAtStart), undecoded.To, j.suspect)
		}
		return err
	})
	switch {
	case !j.ok():
	case err != nil:
		s.config.Log.Warn("refusing a transaction whose WAL cannot be read", "err", err)
		j.refuse(wire.Aborted, "the primary could not read the transaction's WAL")
	case tangled:
		j.fail(tangledError)
	}
}
