package serve

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/inert"
	"zoneproof/internal/wire"
)

// checkReadSQL is schema.Check, except that it fails if the transaction wrote.
// So even a misjudged read can't commit without a tag.
const checkReadSQL = "SELECT CASE WHEN zoneproof.check_request($1) THEN zoneproof.refuse_stranger() ELSE false END"

// judge is an inert.Judge with the catalog version that it knows.
type judge struct {
	*inert.Judge
	code     inert.Code
	indexing schema.Indexing
	drawing  inert.Drawing
	linked   map[uint32]bool
	catalog  uint64
	rest     *judgeRest
}

// judges has the judge of the latest catalog that it has read, and puts requests to it.
type judges struct {
	server  *Server
	current atomic.Pointer[judge]
	loading sync.Mutex
}

// loadJudge brings the judge up to the durable catalog. Until then, reads take
// the path of all other requests.
func (js *judges) loadJudge(d *duty.Duty) error { return js.loadJudgeDuring(d, nil) }

// loadJudgeDuring may begin on a catalog that is still to pass the gate, if it is given what waits for that.
func (js *judges) loadJudgeDuring(d *duty.Duty, awaitDurable func() error) error {
	js.loading.Lock()
	defer js.loading.Unlock()
	durable, current := js.server.version.Load(), js.current.Load()
	wanted := func(version uint64) bool {
		return (version == durable || awaitDurable != nil) && (current == nil || current.catalog != version)
	}
	if endOf(d) == nil || durable == 0 || awaitDurable == nil && !wanted(durable) || current != nil && current.rest.lasts(time.Now()) {
		return nil
	}
	read, err := withOwn(js.server.own, d, func(ctx context.Context, conn *pgconn.PgConn) (*judge, error) { return readJudge(ctx, conn, wanted) })
	if err == nil && awaitDurable != nil {
		err = awaitDurable()
		durable = js.server.version.Load()
	}
	if err != nil || read == nil {
		return err
	}
	if read.catalog == durable {
		current = read
	}
	js.keepJudge(current, read.rest)
	return nil
}

// readJudge returns nil unless PostgreSQL has a version that is wanted. The judge has none if DDL has overtaken the reading.
func readJudge(ctx context.Context, conn *pgconn.PgConn, wanted func(version uint64) bool) (*judge, error) {
	before, tables, err := schema.CountTables(ctx, conn)
	if err != nil || !wanted(before) {
		return nil, err
	}
	if err := schema.ReplanIfGrown(ctx, conn, tables); err != nil {
		return nil, err
	}
	read := new(judge)
	if read.Judge, err = inert.Load(ctx, conn); err != nil {
		return nil, err
	}
	if read.code, err = inert.LoadCode(ctx, conn); err != nil {
		return nil, err
	}
	if read.indexing, err = schema.ReadIndexing(ctx, conn); err != nil {
		return nil, err
	}
	if read.drawing, err = inert.LoadDrawing(ctx, conn); err != nil {
		return nil, err
	}
	if read.linked, err = schema.LinkedTables(ctx, conn); err != nil {
		return nil, err
	}
	after, err := schema.ReadVersion(ctx, conn)
	if after == before {
		read.catalog = before
	}
	read.rest = restAfterLoad(tables, time.Now())
	return read, err
}

// isInert reports whether a stream's first request is a whole transaction of inert reads.
func (js *judges) isInert(r *wire.Request) bool {
	whole := r.Open.Begin == "" && (r.End == wire.Commit || r.End == wire.Rollback)
	return whole && flagsOf(r.Steps)&^wire.NoShardedRows == 0 && js.allSteps(r, (*inert.Judge).Inert)
}

// isTimeless reports whether the one statement of an inert request reads no clock.
func (js *judges) isTimeless(r *wire.Request) bool {
	return js.allSteps(r, func(j *inert.Judge, sql string) bool { return j.Timeless(sql, r.Steps[0].Values) })
}

// isTame reports whether a request can leave nothing in its session.
func (js *judges) isTame(r *wire.Request) bool {
	code, _ := js.codeOf(r.Catalog)
	if js.server.catalogs.codeIndexes.mayExist.Load() && code.Has(inert.Exists) && flagsOf(r.Steps)&wire.Writes != 0 {
		return false // the judge may not know of that index
	}
	tame := func(j *inert.Judge, sql string) bool {
		return setsHarmlessly(code, sql) || j.Tame(sql) || lockStep.MatchString(sql)
	}
	return len(r.Steps) == 0 || (flagsOf(r.Steps)&^(wire.PlainWrite|wire.NoSnapshot) == 0 && js.allSteps(r, tame))
}

func (js *judges) allSteps(r *wire.Request, pass func(*inert.Judge, string) bool) bool {
	judge := js.current.Load()
	if judge == nil || judge.catalog != r.Catalog {
		if judge != nil && r.Open != nil && judge.rest.miss() {
			js.server.kick()
		}
		return false
	}
	for i := range r.Steps {
		step := &r.Steps[i]
		hasSQL := step.Op == wire.Query || step.Op == wire.Describe || step.Op == wire.Bind
		if hasSQL && !pass(judge.Judge, step.SQL) {
			return false
		}
	}
	return true
}

// read runs inert steps, whose transaction the Sync ends.
func (j *job) read() {
	j.queuing().queueSnapshot()
	j.queuing().queueSteps()
	check := schema.Check(j.Catalog)
	check.SQL = checkReadSQL
	j.queueOwn(readPart, "", j.askingTenure(check))
	began := time.Now()
	j.exchange(stepPart)
	j.clean = j.ok()
	if j.peer != nil {
		j.server.groups.learn(j, time.Since(began))
	}
}
