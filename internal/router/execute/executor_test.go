package execute

import (
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
	"zoneproof/internal/footprint"
	"zoneproof/internal/router/emulate/clock"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/router/txn/txntest"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

// fakeTx has shards that answer at once, with one row each, and logs what they were asked.
type fakeTx struct {
	executor.Tx
	executor.Client
	*txn.State
	view *txntest.View
	log  []string
	// racing fails each trial, and failure each request of Run.
	racing  bool
	failure error
}

func (f *fakeTx) SyncsNext() bool              { return true }
func (f *fakeTx) OthersMayPrecede(string) bool { return false }
func (f *fakeTx) RunsWhole(string) bool        { return true }
func (f *fakeTx) ExecutesNext(string) bool     { return false }
func (f *fakeTx) Flush() error                 { return nil }

func (f *fakeTx) NoteInput() {}

func (f *fakeTx) AnnounceResets(*plan.Plan) error { return nil }

func (f *fakeTx) Confirm(*catalog.Catalog) error { return nil }

func (f *fakeTx) Ask(txn.Question) (pgmsg.Answers, error) { return nil, nil }

func (f *fakeTx) OnOneClock(p *plan.Plan, _ clock.Site, sql string) (string, error) {
	if p.Has(effect.Clock) {
		f.log = append(f.log, "clock")
	}
	return sql, nil
}

func (f *fakeTx) Isolate(p *plan.Plan, at *txn.Place) error { return f.CheckIsolation(p, at) }

func (f *fakeTx) Apply(p *plan.Plan, _ string) error {
	f.log = append(f.log, p.Tag)
	return nil
}

func (f *fakeTx) answer(shard int, steps ...wire.Step) []byte {
	names := map[wire.Op]string{wire.Query: "Q", wire.Bind: "B", wire.DescribePortal: "D", wire.Execute: "E", wire.ClosePortal: "C"}
	line := []byte(strconv.Itoa(shard) + ":")
	for _, step := range steps {
		line = append(line, names[step.Op]...)
	}
	f.log = append(f.log, string(line))
	return txntest.Answer(steps)
}

func (f *fakeTx) Enqueue(at *txn.Place, step wire.Step, _ int) error {
	f.Out.Pass(f.answer(at.Shard, step))
	return nil
}

func (f *fakeTx) Run(fan txn.Fan) error {
	for _, shard := range fan.Shards {
		if f.failure != nil {
			return f.failure
		}
		r := fan.Request(shard)
		if fan.Before != nil {
			fan.Before(shard)
		}
		for m := range pgmsg.Messages(f.answer(shard, r.Steps...)) {
			r.Sink.Take(m, false)
		}
		if fan.After == nil {
			continue
		}
		if err := fan.After(shard); err != nil {
			return err
		}
	}
	return nil
}

func (f *fakeTx) Trial(_ []int, _, _ bool, run func() error) (bool, error) {
	err := run()
	return err == nil && !f.racing, err
}

func (f *fakeTx) Cut([]int, *footprint.Footprint, bool, func(int) txn.Request) error {
	f.log = append(f.log, "cut")
	return nil
}

func onFakeTx(t *testing.T) (*Session, *fakeTx) {
	f := &fakeTx{view: txntest.NewView(2)}
	f.State = txn.NewState(t.Context(), f.view, catalog.Role{Name: "app"}, nil)
	f.Use(new(txn.Work), nil)
	s := NewServer(nil, plan.New(1<<20)).NewSession(f.State, f, false, func(txn.Portals) executor.Tx { return f })
	s.Use(new(Scratch))
	return s, f
}

func split(t *testing.T, s *Session, f *fakeTx, sql string) []plan.Statement {
	t.Helper()
	statements, err := s.Planner.Split(nil, strings.NewReplacer("K0", fmt.Sprint(f.view.KeyOn(0)), "K1", fmt.Sprint(f.view.KeyOn(1))).Replace(sql))
	require.NoError(t, err)
	return statements
}

func TestBothProtocolsChooseOneExecutor(t *testing.T) {
	for sql, want := range map[string]runner{
		"BEGIN":                                 local{},
		"SELECT v FROM t WHERE k = K1":          oneShard{},
		"SELECT v FROM t":                       new(scattered),
		"SELECT count(*) FROM t":                new(merging),
		"COPY t FROM STDIN":                     bulk(nil),
		"INSERT INTO t VALUES (K0, 1), (K1, 1)": bulk(nil),
	} {
		s, f := onFakeTx(t)
		q := &split(t, s, f, sql)[0]
		for _, simple := range []*plan.Statement{q, nil} {
			p := &portal{statement: &statement{sql: q.SQL, simple: simple}, values: noValues}
			require.NoError(t, s.choose(p), sql)
			require.IsType(t, want, p.executor, sql)
		}
	}
}

func TestExecutorsInBothProtocols(t *testing.T) {
	for _, c := range []struct {
		sql                      string
		racing                   bool
		simple, extended, output string
	}{
		{"BEGIN", false, "BEGIN", "BEGIN", "C:BEGIN"},
		{"SELECT v FROM t WHERE k = K1", false, "1:Q", "1:B 1:E", "T D C:SELECT 1"},
		{"SELECT v FROM t", false, "0:Q 1:Q", "0:BE 1:BE", "T D D C:SELECT 2"},
		// The rows of a trial that failed never reach the client.
		{"SELECT v FROM t", true, "0:Q 1:Q cut 0:DE 1:DE", "0:BE 1:BE cut 0:E 1:E", "T D D C:SELECT 2"},
	} {
		s, f := onFakeTx(t)
		f.racing = c.racing
		q := &split(t, s, f, c.sql)[0]
		require.NoError(t, s.Query(q))
		require.Equal(t, c.simple, strings.Join(f.log, " "))
		require.Equal(t, c.output, txntest.Brief(s.Out.Buffer))

		f.log, s.Out.Buffer = nil, nil
		require.NoError(t, s.Parse("", q.SQL, nil, true))
		require.NoError(t, s.Bind("", nil, noValues))
		require.NoError(t, s.Execute(nil, 0))
		require.Equal(t, c.extended, strings.Join(f.log, " "))
		require.Equal(t, "1 2 "+strings.TrimPrefix(c.output, "T "), txntest.Brief(s.Out.Buffer))
	}
}

func TestErrorIsPlacedInTheWholeQuery(t *testing.T) {
	s, f := onFakeTx(t)
	f.failure = &pgconn.PgError{Code: "42703", Position: 8}
	err := s.Query(&split(t, s, f, "BEGIN;SELECT x FROM t")[1])
	require.EqualValues(t, len("BEGIN;SELECT x"), pgmsg.AsPgError(err).Position)
}

func TestPortalRunsOnce(t *testing.T) {
	s, f := onFakeTx(t)
	require.NoError(t, s.Parse("", "SELECT v FROM t", nil, true))
	require.NoError(t, s.Bind("p", nil, noValues))
	require.NoError(t, s.Execute([]byte("p"), 0))
	require.NoError(t, s.Execute([]byte("p"), 0))
	require.Len(t, f.log, 2)
	require.Equal(t, "1 2 D D C:SELECT 2 C:SELECT 0", txntest.Brief(s.Out.Buffer))
}

// bareCluster can be sent nothing.
type bareCluster struct {
	*txntest.View
	unreachable
}

type unreachable struct{ txn.Cluster }

func TestFailedTransactionAdmitsOnlyItsEnd(t *testing.T) {
	s, f := onFakeTx(t)
	co := txn.NewShared(bareCluster{View: f.view}).NewCoordinator(f.State, portals{s}, netip.Addr{})
	require.NoError(t, co.Apply(&plan.Plan{Kind: plan.Begin}, ""))
	require.Error(t, co.Fail(pgmsg.ErrCanceled))
	require.Equal(t, pgmsg.ErrFailed, s.Query(&split(t, s, f, "SELECT v FROM t")[0]))
	require.Empty(t, f.log)
}
