package serve

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/inert"
	"zoneproof/internal/wire"
)

// checkReadSQL is schema.Check, except that it fails if the transaction wrote.
// So even a misjudged read can't commit without a tag.
const checkReadSQL = "SELECT zoneproof.refuse_stranger() WHERE zoneproof.check_request($1)"

// judge is an inert.Judge with the catalog version that it knows.
type judge struct {
	*inert.Judge
	catalog uint64
}

// loadJudge brings the judge up to the durable catalog. Until then, reads take
// the path of all other requests.
func (s *Server) loadJudge(d *duty.Duty) error {
	durable := s.version.Load()
	if current := s.judge.Load(); endOf(d) == nil || durable == 0 || (current != nil && current.catalog == durable) {
		return nil
	}
	_, err := withOwn(s.own, d, func(ctx context.Context, conn *pgconn.PgConn) (struct{}, error) {
		before, err := schema.ReadVersion(ctx, conn)
		if err != nil || before != durable {
			return struct{}{}, err
		}
		loaded, err := inert.Load(ctx, conn)
		if err != nil {
			return struct{}{}, err
		}
		after, err := schema.ReadVersion(ctx, conn)
		if err == nil && after == durable {
			s.judge.Store(&judge{loaded, durable})
		}
		return struct{}{}, err
	})
	return err
}

// isInert reports whether a stream's first request is a whole transaction of inert reads.
func (j *job) isInert() bool {
	judge := j.server.judge.Load()
	if judge == nil || judge.catalog != j.Catalog || j.open.Begin != "" || j.End == wire.Stay || j.End == wire.Prepare {
		return false
	}
	for i := range j.Steps {
		step := &j.Steps[i]
		hasSQL := step.Op == wire.Query || step.Op == wire.Describe || step.Op == wire.Bind
		if hasSQL && !judge.Inert(step.SQL) {
			return false
		}
	}
	return flagsOf(j.Steps) == 0
}

// read runs inert steps, whose transaction the Sync ends.
func (j *job) read() {
	j.queueSteps()
	check := schema.Check(j.Catalog)
	check.SQL = checkReadSQL
	j.queueOwn(readPart, "", check)
	j.exchange(stepPart)
	j.clean = j.ok()
}
