package follow

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"

	"zoneproof/internal/chans"
)

// stampSQL changes with any DDL that matters, even if that is undone. It is cheap, and only says when to ask pg_dump.
// TRUNCATE changes a row of pg_class, so those count by their content.
const stampSQL = `
	WITH own AS (SELECT * FROM pg_class WHERE relnamespace IN ` + schemas + `)
	SELECT sum(hashtextextended(fact, 0)) FROM (
		SELECT ROW(oid::regclass, oid, relpersistence, relreplident, relrowsecurity, relforcerowsecurity, reloptions)::text FROM own
		UNION ALL SELECT xmin::text FROM pg_attribute WHERE attrelid IN (SELECT oid FROM own) AND attnum > 0
		UNION ALL SELECT xmin::text FROM pg_attrdef WHERE adrelid IN (SELECT oid FROM own)
		UNION ALL SELECT xmin::text FROM pg_inherits WHERE inhrelid IN (SELECT oid FROM own)
		UNION ALL SELECT xmin::text FROM pg_trigger WHERE tgrelid IN (SELECT oid FROM own)
		UNION ALL SELECT xmin::text FROM pg_rewrite WHERE ev_class IN (SELECT oid FROM own)
		UNION ALL SELECT xmin::text FROM pg_policy WHERE polrelid IN (SELECT oid FROM own)
		UNION ALL SELECT s::text FROM pg_sequence s WHERE seqrelid IN (SELECT oid FROM own)
		UNION ALL SELECT xmin::text FROM pg_constraint WHERE connamespace IN ` + schemas + `
		UNION ALL SELECT xmin::text FROM pg_proc WHERE pronamespace IN ` + schemas + `
		UNION ALL SELECT xmin::text FROM pg_type WHERE typnamespace IN ` + schemas + `
		UNION ALL SELECT xmin::text FROM pg_namespace WHERE oid IN ` + schemas + `
		UNION ALL SELECT objid::text FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid IN ` + schemas + `
		UNION ALL SELECT xmin::text FROM pg_enum
		UNION ALL SELECT xmin::text FROM pg_cast
		UNION ALL SELECT xmin::text FROM pg_publication
		UNION ALL SELECT xmin::text FROM pg_publication_rel
		UNION ALL SELECT srrelid::text FROM pg_subscription_rel
		UNION ALL (SELECT 'large objects' FROM pg_largeobject_metadata LIMIT 1)) AS facts (fact)`

// inspect fails unless the source can still be followed, and has the plan's schema.
func (a *attempt) inspect(ctx context.Context, s source) (stamp string, tables []*table, err error) {
	if stamp, err = s.text(ctx, stampSQL); err != nil {
		return "", nil, err
	}
	now, _, err := readPlan(ctx, s, a.Source)
	if err != nil { // pg_dump gives no code, so ask whether it met DDL or lost the server
		if later, lost := s.text(ctx, stampSQL); lost != nil || later != stamp {
			err = passingError{err}
		}
		return "", nil, err
	}
	if err = a.cluster.plan.requireSame(now); err == nil {
		tables, err = s.fitTables(ctx)
	}
	return stamp, tables, err
}

// check is made each second, in a session of its own.
type check func(context.Context, source) error

func giveWay(ctx context.Context, s source) error {
	awaited, err := s.text(ctx, awaitedSQL)
	if awaited == "t" {
		return errTakenOver
	}
	return err
}

// watched loads what is left to load, and does some work. It stops that at DDL, or when a check fails.
func (a *attempt) watched(ctx context.Context, checks []check, work func(context.Context) error) error {
	if err := a.prepare(ctx); err != nil {
		return err
	}
	wanted, stop := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	checks = append(checks, a.requireSameStandbys, a.schemaCheck(a.stamp), a.report)
	watching.Go(func() { stop(a.watchSource(wanted, checks)) })
	err := inTurn(wanted, a.load, work)
	stop(err)
	watching.Wait()
	if err == nil {
		return nil
	}
	if err = context.Cause(wanted); !isPassing(err) { // DDL may have caused it before a check saw that
		if cause := a.schemaCheck(a.stamp)(ctx, a.source); errors.Is(cause, errSchemaChanged) {
			return cause
		}
	}
	return err
}

func (a *attempt) schemaCheck(known string) check {
	return func(ctx context.Context, s source) error {
		stamp, err := s.text(ctx, stampSQL)
		if err == nil && stamp != known {
			known, _, err = a.inspect(ctx, s)
		}
		return err
	}
}

func (a *attempt) watchSource(ctx context.Context, checks []check) error {
	s, err := connectSource(ctx, a.Source)
	if err != nil {
		return err
	}
	defer s.close()
	for chans.Sleep(ctx, time.Second) {
		for _, check := range checks {
			if err := check(ctx, s); err != nil {
				return err
			}
		}
	}
	return nil
}

// whileRouted notices a lost zone, which closes no connection. No deadline could, since a statement may take any time.
func (a *attempt) whileRouted(ctx context.Context, work func(context.Context) error) error {
	wanted, stop := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop(nil)
	watching.Go(func() { stop(a.watchRouter(wanted)) })
	err := work(wanted)
	if err != nil && wanted.Err() != nil && ctx.Err() == nil {
		return passingError{fmt.Errorf("the router is lost: %w\n%w", context.Cause(wanted), err)}
	}
	return err
}

func (a *attempt) watchRouter(ctx context.Context) error {
	c, err := connectCluster(ctx, a.URL)
	if err != nil {
		return err
	}
	defer c.close()
	for err == nil && chans.Sleep(ctx, time.Second) {
		soon, cancel := context.WithTimeout(ctx, silence)
		err = c.Ping(soon)
		cancel()
	}
	return err
}

// tally is what has been applied.
type tally struct {
	mu      sync.Mutex
	changes int
	lsn     pglogrepl.LSN
	// asOf is when, by the source's clock, it stood there.
	asOf time.Time
}

func (t *tally) add(changes int, lsn pglogrepl.LSN, asOf time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.changes, t.lsn, t.asOf = t.changes+changes, lsn, asOf
}

// line is empty until something has been applied.
func (t *tally) line(end pglogrepl.LSN, now time.Time) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.asOf.IsZero():
		return ""
	case end <= t.lsn:
		end, now = t.lsn, t.asOf
	}
	return fmt.Sprintf("applied %d changes, behind by %.1f s and %.1f MB of WAL", t.changes, now.Sub(t.asOf).Seconds(), float64(end-t.lsn)/1e6)
}

func (a *attempt) report(ctx context.Context, s source) error {
	var end pglogrepl.LSN
	var now time.Time
	err := s.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text, now()").Scan(&end, &now)
	if line := a.tally.line(end, now); err == nil && line != "" {
		a.say.Println(line)
	}
	return err
}
