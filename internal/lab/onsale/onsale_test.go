package onsale

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"zoneproof/internal/postgres/pgtest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// server is stock PostgreSQL, with a session for the test's own queries.
type server struct {
	*pgtest.Stock
	t       *testing.T
	scratch *pgtest.Scratch
	session *pgconn.PgConn
}

func serve(t *testing.T, scratch *pgtest.Scratch, dir string, settings ...string) *server {
	stock := scratch.Serve(dir, append(settings, "fsync=off")...)
	session, err := pgconn.Connect(t.Context(), stock.URL)
	require.NoError(t, err)
	t.Cleanup(func() { _ = session.Conn().Close() })
	return &server{Stock: stock, t: t, scratch: scratch, session: session}
}

func newPrimary(t *testing.T) *server {
	t.Parallel()
	scratch := pgtest.NewScratch(t)
	scratch.InitDB("primary")
	return serve(t, scratch, "primary")
}

// newStandby returns an asynchronous standby, and the link that it streams through.
func (s *server) newStandby() (*server, *proxy) {
	link := newProxy(s.t, s.Port)
	s.scratch.MustRun("pg_basebackup", "--dbname", link.url(), "--pgdata", s.scratch.ProgramPath("standby"),
		"--write-recovery-conf", "--checkpoint=fast", "--no-sync")
	return serve(s.t, s.scratch, "standby"), link
}

func (s *server) configure(settings ...string) {
	for _, setting := range settings {
		pgtest.Query(s.t, s.session, "ALTER SYSTEM SET "+setting)
	}
	pgtest.Query(s.t, s.session, "SELECT pg_reload_conf()")
}

func (s *server) count(from string) int {
	n, err := strconv.Atoi(pgtest.Value(s.t, s.session, "SELECT count(*) FROM "+from))
	require.NoError(s.t, err)
	return n
}

// await polls until from has at least n rows.
func (s *server) await(n int, from string) {
	for start := time.Now(); s.count(from) < n; time.Sleep(10 * ms) {
		require.Less(s.t, time.Since(start), time.Minute, "waiting for %d rows in %s", n, from)
	}
}

// awaitOrders waits for n more orders than there are now.
func (s *server) awaitOrders(n int) { s.await(s.count("onsale_orders")+n, "onsale_orders") }

// awaitFirstOrder works on a standby, where the tables appear late.
func (s *server) awaitFirstOrder() {
	s.await(1, "pg_tables WHERE tablename = 'onsale_orders'")
	s.await(1, "onsale_orders")
}

// lockCounter leaves a transaction open.
func (s *server) lockCounter(event int64) {
	pgtest.Query(s.t, s.session, fmt.Sprintf("BEGIN; SELECT FROM onsale_events WHERE event_id = %d FOR UPDATE", event))
}

const testConnections = 12

// runSale sells for as long as script runs.
func runSale(t *testing.T, cfg Config, script func(Sale)) (*Report, *History) {
	var (
		file          bytes.Buffer
		sale          Sale
		report        *Report
		err           error
		started, done = make(chan struct{}), make(chan struct{})
		stop          = make(chan struct{})
	)
	cfg.Duration, cfg.Events, cfg.Connections = time.Hour, 10, testConnections
	if cfg.Clients == 0 {
		cfg.Rate = 600
	}
	cfg.RouterTimeout = 2 * time.Second // a busy test machine is no outage
	cfg.Stop, cfg.History = stop, &file
	cfg.Started = func(s Sale) { sale = s; close(started) }
	go func() {
		defer close(done)
		report, err = Run(t.Context(), cfg)
	}()
	select {
	case <-started:
		script(sale)
		close(stop)
		<-done
	case <-done:
	}
	require.NoError(t, err)
	var text strings.Builder
	require.NoError(t, report.Print(&text))
	t.Log(text.String())
	history, err := ReadHistory(&file)
	require.NoError(t, err)
	return report, history
}

func anyAttempt(h *History, outcome Outcome) bool {
	return slices.ContainsFunc(h.Requests, func(r Request) bool {
		return slices.ContainsFunc(r.Attempts, func(a Attempt) bool { return a.Outcome == outcome })
	})
}

func TestHealthyPostgreSQLPassesSaleAfterSale(t *testing.T) {
	primary := newPrimary(t)
	standby, _ := primary.newStandby()
	cfg := Config{URLs: []string{primary.URL}, ReplicaURLs: []string{standby.URL}}
	orders := 0
	for range 2 {
		report, history := runSale(t, cfg, func(Sale) { primary.awaitOrders(250) })
		require.NoError(t, report.Err())
		assert.False(t, report.Sale.Zoneproof)
		assert.Empty(t, report.Errors)
		assert.Equal(t, report.Checkouts.Served, report.ReadBacks.Served)
		assert.True(t, anyAttempt(history, Taken), "buyers compete for seats")
		assert.True(t, slices.ContainsFunc(history.Requests, func(r Request) bool { return r.last().Router == 1 }), "the standby serves reads")
		assert.Equal(t, report.Checkouts, mustCheck(t, history).Checkouts, "the history file tells the same story")
		orders += report.Checkouts.Served
		assert.Equal(t, orders, primary.count("onsale_orders"))
	}
}

func TestEachStyleAndWorkloadPassesInAClosedLoop(t *testing.T) {
	primary := newPrimary(t)
	for _, style := range Styles() {
		for _, workload := range []Workload{Mixed, HotRow, Commits} {
			cfg := Config{URLs: []string{primary.URL}, Style: style, Workload: workload, Clients: 4}
			report, history := runSale(t, cfg, func(Sale) { primary.awaitOrders(400) })
			require.NoError(t, report.Err())
			assert.Empty(t, report.Errors)
			assert.Equal(t, workload == Mixed, anyAttempt(history, Taken))
			assert.Equal(t, workload == Mixed, report.All.Served > report.Checkouts.Served)
			assert.Equal(t, workload == HotRow, history.Final[0].Versions[admission] == int64(report.All.Served))
		}
	}
}

func TestPointReadsAreChecked(t *testing.T) {
	primary := newPrimary(t)
	cfg := Config{URLs: []string{primary.URL}, Workload: PointReads, Clients: 2}
	report, _ := runSale(t, cfg, func(Sale) { primary.await(2, "pg_stat_activity WHERE query LIKE 'SELECT CASE%'") })
	require.NoError(t, report.Err())
	assert.Equal(t, report.All, report.PrimaryReads)

	report, _ = runSale(t, cfg, func(Sale) {
		pgtest.Query(t, primary.session, "UPDATE onsale_seats SET state = 'held'")
		primary.await(1, "pg_stat_activity WHERE query LIKE 'SELECT CASE%' AND query_start > '"+pgtest.Value(t, primary.session, "SELECT now()")+"'")
	})
	assert.Contains(t, report.Violations, UncommittedRead)
}

func TestHottestEventCanOpenLate(t *testing.T) {
	primary := newPrimary(t)
	report, history := runSale(t, Config{URLs: []string{primary.URL}, HottestOpens: time.Hour}, func(Sale) { primary.awaitOrders(50) })
	require.NoError(t, report.Err())
	assert.Zero(t, history.Measure(func(r *Request) bool { return r.Event == history.Sale.HottestEvent }).All)
}

// Stock PostgreSQL accepts any setting with a dot in its name, so two functions make it look like a router.
func TestOnZoneproofOrdersAreReadBackThroughAnotherRouter(t *testing.T) {
	primary := newPrimary(t)
	pgtest.Query(t, primary.session, `CREATE SCHEMA zoneproof;
		CREATE TABLE sharded (name regclass, key text);
		CREATE FUNCTION zoneproof.shard_table(regclass, text) RETURNS void LANGUAGE sql AS 'INSERT INTO sharded VALUES ($1, $2)';
		CREATE FUNCTION zoneproof.shard_of(bigint) RETURNS int RETURN ($1 + 3) % 4`)
	report, history := runSale(t, Config{URLs: []string{primary.URL, primary.URL}}, func(Sale) { primary.awaitOrders(100) })
	require.NoError(t, report.Err())
	assert.True(t, report.Sale.Zoneproof)
	assert.Equal(t, 3, report.Sale.HottestShard)
	assert.Equal(t, len(tables), primary.count("sharded WHERE key = 'event_id'"))

	soldBy := map[int64]int{}
	for _, r := range history.Requests {
		if r.Kind.isCheckout() {
			soldBy[r.Order] = r.last().Router
		} else if r.Kind == ReadOrder {
			assert.True(t, r.Replica)
			assert.Equal(t, 1-soldBy[r.Order], r.last().Router)
		}
	}

	_, err := Run(t.Context(), Config{URLs: []string{primary.URL}, ReplicaURLs: []string{primary.URL}})
	assert.ErrorContains(t, err, "leave out the replica URLs")
}

func TestAsynchronousPromotionIsCaught(t *testing.T) {
	primary := newPrimary(t)
	standby, link := primary.newStandby()
	const lost = 100
	report, _ := runSale(t, Config{URLs: []string{primary.URL, standby.URL}}, func(Sale) {
		standby.awaitFirstOrder()
		link.silent.Store(true)
		primary.awaitOrders(2 * lost)
		primary.Crash()
		require.Equal(t, "t", pgtest.Value(t, standby.session, "SELECT pg_promote()"))
		standby.awaitOrders(lost)
	})
	assert.Equal(t, Fail, report.Verdict)
	assert.Greater(t, report.Violations[LostOrder].Count, lost)
	for _, rule := range []Rule{DoubleSold, NotLinearizable, WrongFinalState} {
		assert.Contains(t, report.Violations, rule)
	}
}

func TestStaleStandbyIsCaught(t *testing.T) {
	primary := newPrimary(t)
	standby, link := primary.newStandby()
	// A standby that still lacked the seats after maxStaleness would break another rule too.
	primary.configure("synchronous_commit = remote_apply", "synchronous_standby_names = '*'")
	primary.await(1, "pg_stat_replication WHERE sync_state = 'sync'")
	report, _ := runSale(t, Config{URLs: []string{primary.URL}, ReplicaURLs: []string{standby.URL}}, func(Sale) {
		primary.configure("synchronous_standby_names = ''")
		standby.awaitFirstOrder()
		link.silent.Store(true)
		primary.awaitOrders(50)
		time.Sleep(maxStaleness)
		primary.awaitOrders(50)
	})
	assert.Len(t, report.Violations, 1)
	assert.Contains(t, report.Violations, StaleReplica)
	assert.Greater(t, report.Staleness, maxStaleness)
}

func TestStandbyMayMissTheSetUpOnlyAtFirst(t *testing.T) {
	primary := newPrimary(t)
	standby, link := primary.newStandby()
	link.silent.Store(true)
	cfg := Config{URLs: []string{primary.URL}, ReplicaURLs: []string{standby.URL}, Patience: ms}
	report, history := runSale(t, cfg, func(Sale) {
		time.Sleep(maxStaleness)
		primary.awaitOrders(50)
	})
	assert.Contains(t, report.Violations, UnexpectedError)
	for _, r := range history.Requests {
		assert.Equal(t, r.Replica && r.last().Call > maxStaleness, r.last().Code == codeNoTable, "%+v", r)
	}
}

func TestBuyersLeaveAFrozenRouterAndOrderOnce(t *testing.T) {
	for _, style := range Styles() {
		t.Run(string(style), func(t *testing.T) { leaveAFrozenRouter(t, style) })
	}
}

func leaveAFrozenRouter(t *testing.T, style Style) {
	primary := newPrimary(t)
	frozen := newProxy(t, primary.Port)
	report, history := runSale(t, Config{URLs: []string{primary.URL, frozen.url()}, Style: style}, func(Sale) {
		frozen.dieAtCommit.Store(true)
		primary.awaitOrders(400)
	})
	require.NoError(t, report.Err())
	require.Len(t, report.Outages, 1)
	assert.Equal(t, 1, report.Outages[0].Router)
	assert.Positive(t, report.InDoubt)
	assert.True(t, anyAttempt(history, Duplicate), "the retry of the swallowed commit meets its key")
	assert.Positive(t, report.Stall.Lost.Checkouts)
	assert.Zero(t, report.Checkouts.GaveUp)
	assert.Equal(t, report.Checkouts.Served, primary.count("onsale_orders"))
}

// A lock stands for a router that buffers: it holds requests, yet passes its health checks.
func TestBlockedEventIsNoOutageAndStarvesNoOther(t *testing.T) {
	primary := newPrimary(t)
	const blocked = 3 * time.Second
	report, _ := runSale(t, Config{URLs: []string{primary.URL}}, func(sale Sale) {
		primary.lockCounter(sale.HottestEvent)
		primary.await(1, "pg_locks WHERE NOT granted")
		time.Sleep(blocked) // long enough for the hot event's buyers to outnumber the pool
		primary.awaitOrders(50)
		pgtest.Query(t, primary.session, "COMMIT")
	})
	require.NoError(t, report.Err())
	assert.Empty(t, report.Errors)
	assert.Empty(t, report.Outages)
	assert.Greater(t, report.Stall.Surviving.Wait, blocked)
	assert.Equal(t, report.Sale.HottestEvent, report.Stall.Surviving.Event)
}

func TestLiveServerThatNeverAnswersIsCaught(t *testing.T) {
	primary := newPrimary(t)
	report, _ := runSale(t, Config{URLs: []string{primary.URL}}, func(sale Sale) {
		primary.lockCounter(sale.HottestEvent)
		perCounter := poolLimits{connections: testConnections, shards: 1}.perCounter()
		primary.await(perCounter, "pg_locks WHERE NOT granted")
		time.Sleep(answerLimit)
		// Only buyers who have timed out make room for more than perCounter waiters.
		primary.await(perCounter+1, "pg_locks WHERE NOT granted")
		pgtest.Query(t, primary.session, "COMMIT")
	})
	assert.Len(t, report.Violations, 1)
	assert.Contains(t, report.Violations, Unanswered)
}

func TestBadConfigIsRefused(t *testing.T) {
	closed := []string{fmt.Sprintf("postgres://nobody@127.0.0.1:%d/db", pgtest.FreePort(t))}
	for want, cfg := range map[string]Config{
		"at least one URL": {},
		"must be positive": {URLs: closed, Rate: -1},
		"number of events": {URLs: closed, Events: maxEvents + 1},
		"no workload":      {URLs: closed, Workload: "idle"},
		"share of lookups": {URLs: closed, Lookups: 1.5},
		"no style":         {URLs: closed, Style: "baroque"},
		"not both":         {URLs: closed, Rate: 1, Clients: 1},
		"URL 1":            {URLs: []string{"postgres://127.0.0.1:port"}},
		"no URL accepts":   {URLs: closed},
	} {
		_, err := Run(t.Context(), cfg)
		assert.ErrorContains(t, err, want)
	}
}
