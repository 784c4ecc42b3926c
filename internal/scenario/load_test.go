package scenario

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/onsale"
)

// style is a way to add 1 to a counter.
type style int

const (
	autocommit style = iota
	returning
	inBlock
	styles
)

// writer is the only one to add to its counter, so every answer can be checked.
type writer struct {
	zone  string // its router's
	key   int
	style style

	applied atomic.Int64
	// These are the test's to read once the load has finished.
	commits []commit
	codes   map[string]int
	longest time.Duration
}

// commit is a request that would end a transaction.
type commit struct {
	sql  string
	sent time.Time
	answer
}

// load is some writers at work.
type load struct {
	s       *stage
	writers []*writer
	stop    func()
}

// writersIn makes writers of every style, on the routers of the zones.
func writersIn(count int, zones ...string) []*writer {
	writers := make([]*writer, count)
	for i := range writers {
		writers[i] = &writer{zone: zones[i%len(zones)], key: i + 1, style: style(i / len(zones) % int(styles))}
	}
	return writers
}

func (s *stage) write(writers ...*writer) *load {
	s.t.Helper()
	stopping, stop := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	l := &load{s: s, writers: writers, stop: func() { stop(); running.Wait() }}
	s.t.Cleanup(l.stop)
	for _, w := range writers {
		w.codes = map[string]int{}
		running.Go(func() {
			for stopping.Err() == nil {
				w.session(s.t.Context(), stopping, s.URL(routerIn(w.zone)))
				time.Sleep(5 * tick)
			}
		})
	}
	l.progress()
	return l
}

func (w *writer) session(ctx, stopping context.Context, url string) {
	conn, err := pgconn.Connect(ctx, url)
	if err != nil {
		w.note(answer{err: err})
		return
	}
	defer hangUp(conn)
	for stopping.Err() == nil && !conn.IsClosed() {
		w.add(ctx, conn)
		if conn.TxStatus() != 'I' {
			w.note(ask(ctx, conn, "ROLLBACK"))
		}
		time.Sleep(tick / 2)
	}
}

func (w *writer) add(ctx context.Context, conn *pgconn.PgConn) {
	sql := addSQL(w.key)
	switch w.style {
	case returning:
		sql += " RETURNING n"
	case inBlock:
		if got := ask(ctx, conn, "BEGIN;"+sql); !w.note(got) {
			if got.code() == inDoubt {
				w.codes["08007 with no commit to doubt"]++
			}
			return
		}
		sql = "COMMIT"
	}
	sent := time.Now()
	got := ask(ctx, conn, sql)
	w.commits = append(w.commits, commit{sql, sent, got})
	if w.note(got) {
		w.applied.Add(1)
	}
}

func (w *writer) note(got answer) (ok bool) {
	if w.longest = max(w.longest, got.took); got.err != nil {
		w.codes[got.code()]++
	}
	return got.err == nil
}

// requireNoneAcknowledged checks the commits that were both sent and answered in a
// span of time, once the load has finished.
func (l *load) requireNoneAcknowledged(from, until time.Time) {
	l.s.t.Helper()
	for _, w := range l.writers {
		for _, c := range w.commits {
			if c.sent.After(from) && c.sent.Add(c.took).Before(until) {
				require.Error(l.s.t, c.err, "one zone acknowledged a commit of key %d", w.key)
			}
		}
	}
}

// progress waits until every writer has committed a few times more.
func (l *load) progress() {
	l.s.t.Helper()
	goals := make([]int64, len(l.writers))
	for i, w := range l.writers {
		goals[i] = w.applied.Load() + 3
	}
	for i, w := range l.writers {
		l.s.await(fmt.Sprint("key ", w.key, " is written"), func() bool { return w.applied.Load() >= goals[i] })
	}
}

// finish stops the writers, checks all that they were told against their
// counters, and counts their errors.
func (l *load) finish() map[string]int {
	t := l.s.t
	t.Helper()
	l.stop()
	codes := map[string]int{}
	for _, w := range l.writers {
		for code, count := range w.codes {
			assert.Contains(t, faultCodes, code)
			codes[code] += count
		}
		assert.Less(t, w.longest, answerLimit, "the longest wait of key %d", w.key)
		assert.NoError(t, w.check(l.s.must(readSQL(w.key))), "key %d", w.key)
	}
	return codes
}

// check follows the least and the most that the counter can be.
func (w *writer) check(final string) error {
	var least, most int
	within := func(value string) error {
		if n, err := strconv.Atoi(value); err != nil || n < least || n > most {
			return fmt.Errorf("the counter is %q, but the writer's answers put it between %d and %d", value, least, most)
		}
		return nil
	}
	for _, c := range w.commits {
		switch c.code() {
		case inDoubt, broken:
			most++
		case succeeded:
			least, most = least+1, most+1
			if want := map[bool]string{false: "UPDATE 1", true: "COMMIT"}[w.style == inBlock]; c.tag != want {
				return fmt.Errorf("a commit was answered %q, not %q", c.tag, want)
			}
			if err := within(c.value); err != nil && w.style == returning {
				return err
			}
		}
	}
	return within(final)
}

// inFlight returns the commits that were waiting for their answers at an instant.
func (l *load) inFlight(at time.Time) (caught []commit) {
	for _, w := range l.writers {
		if i := slices.IndexFunc(w.commits, func(c commit) bool { return c.sent.Before(at) && c.sent.Add(c.took).After(at) }); i >= 0 {
			caught = append(caught, w.commits[i])
		}
	}
	return caught
}

// duringSale runs faults under a checked on-sale, which must find nothing.
func (s *stage) duringSale(faults func(onsale.Sale)) *onsale.Report {
	s.t.Helper()
	started, stop, done := make(chan onsale.Sale, 1), make(chan struct{}), make(chan struct{})
	config := onsale.Config{
		URLs: s.URLs(), Rate: 200, Events: 20, Connections: 8, Duration: time.Hour, Patience: patience,
		Stop: stop, Started: func(sale onsale.Sale) { started <- sale },
	}
	var (
		report *onsale.Report
		err    error
	)
	go func() {
		defer close(done)
		report, err = onsale.Run(s.t.Context(), config)
	}()
	s.t.Cleanup(func() { <-done })
	select {
	case sale := <-started:
		time.Sleep(time.Second)
		faults(sale)
		s.WaitWhole()
		time.Sleep(time.Second)
		close(stop)
		<-done
	case <-done:
	}
	require.NoError(s.t, err)
	require.NoError(s.t, report.Err(), "%+v", report.Violations)
	require.Zero(s.t, report.Checkouts.GaveUp, "checkouts that were never served")
	return report
}

// watchForStray keeps reading through P's router, from replicas and from the
// primary. Its result stops that, and checks that strayKey was never seen.
func (s *stage) watchForStray() (finish func()) {
	stopping, stop := context.WithCancel(s.t.Context())
	var (
		reading sync.WaitGroup
		answers [2][]answer
	)
	for i, sql := range []string{countSQL(strayKey), fromReplica + "; COMMIT;" + countSQL(strayKey)} {
		reading.Go(func() {
			for stopping.Err() == nil {
				answers[i] = append(answers[i], once(s.t.Context(), s.URL(routerIn(s.p.Zone)), sql))
				time.Sleep(tick)
			}
		})
	}
	s.t.Cleanup(reading.Wait)
	return func() {
		s.t.Helper()
		stop()
		reading.Wait()
		for _, all := range answers {
			require.True(s.t, slices.ContainsFunc(all, func(got answer) bool { return got.err == nil }), "no read was served")
			for _, got := range all {
				s.requireUnseen(got)
			}
		}
	}
}
