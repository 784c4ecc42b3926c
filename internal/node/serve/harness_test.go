package serve_test

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/footprint"
	"zoneproof/internal/link"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve"
	"zoneproof/internal/owners"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

const (
	owner    = "app"
	verifier = "SCRAM-SHA-256$4096:c2FsdHNhbHRzYWx0c2FsdA==$" +
		"AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=:AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="

	// patience only ends tests that have failed already.
	patience = 30 * time.Second
	// moment is how long a test watches for something that must not happen.
	moment = 150 * time.Millisecond
)

// node is shard 0 of two, with a table t(k, n) that holds (1, 0) and (2, 0).
type node struct {
	t      testing.TB
	pg     *pgtest.Primary
	admin  *pgconn.PgConn
	seat   *seat
	server *serve.Server
	ctx    context.Context
	work   sync.WaitGroup
	// router is the link that most tests use.
	*router
}

func twoShards() *topology.Topology {
	layout := &topology.Topology{Format: topology.Format, Cluster: "test", Version: 1, Zones: [3]string{"a", "b", "c"}}
	for i := range 2 {
		layout.Routers = append(layout.Routers, topology.Router{Zone: topology.Zone(i), Address: fmt.Sprintf("127.0.0.1:%d", 100+i)})
		shard := topology.Shard{Start: topology.EvenStart(i, 2)}
		for zone := range shard.Seats {
			shard.Seats[zone] = topology.Seat{Address: fmt.Sprintf("127.0.0.1:%d", 1+3*i+zone), Incarnation: 1}
		}
		layout.Shards = append(layout.Shards, shard)
	}
	return layout
}

func startNode(t testing.TB, maxBackends int, options ...func(*serve.Config)) *node {
	t.Helper()
	if test, ok := t.(*testing.T); ok {
		test.Parallel()
	}
	layout, dir := twoShards(), t.TempDir()
	require.NoError(t, layout.Write(filepath.Join(dir, topology.File)))
	store, err := topology.OpenStore(dir, dir, pgtest.Logger(t))
	require.NoError(t, err)
	n := &node{t: t}
	n.pg = pgtest.Start(t, pgtest.Options{Setup: func(ctx context.Context, conn *pgconn.PgConn) error {
		return schema.Install(ctx, conn, schema.Founding{Topology: layout, Owner: owner, Verifier: verifier})
	}})
	n.admin = n.pg.Conn(t, postgres.Superuser)
	n.seat = newSeat(t, n.pg)
	config := serve.Config{Seat: n.seat, Postgres: n.pg, Topology: store, MaxBackends: maxBackends, Log: pgtest.Logger(t)}
	for _, option := range options {
		option(&config)
	}
	config.DialLeader = n.dialOwnRepertoire
	n.server = serve.New(config)
	ctx, stop := context.WithCancel(context.Background())
	n.ctx = ctx
	n.work.Go(func() { n.server.Run(ctx) })
	t.Cleanup(func() {
		stop()
		n.work.Wait()
	})
	n.router = n.dial(wire.Hello{Run: mathrand.Uint64(), Attempt: 1})
	n.awaitStatus(func(s wire.Status) bool { return s.Catalog > 0 })
	n.ddl("CREATE TABLE t (k int PRIMARY KEY, n int NOT NULL)")
	n.must(query("INSERT INTO t VALUES (1, 0), (2, 0)"))
	n.awaitJudge()
	return n
}

// value asks PostgreSQL directly.
func (n *node) value(sql string) string {
	n.t.Helper()
	return pgtest.Value(n.t, n.admin, sql)
}

func (n *node) awaitValue(want, sql string) {
	n.t.Helper()
	for deadline := time.Now().Add(patience); n.value(sql) != want; time.Sleep(5 * time.Millisecond) {
		require.True(n.t, time.Now().Before(deadline), "%s never gave %s", sql, want)
	}
}

// awaitJudge returns once the node has read the catalog, and so takes its quicker paths.
func (n *node) awaitJudge() {
	n.t.Helper()
	version, err := strconv.ParseUint(n.value("SELECT version FROM zoneproof.ddl"), 10, 64) // which the status may not have yet
	require.NoError(n.t, err)
	require.Eventually(n.t, func() bool { return n.server.HasJudged(version) }, patience, time.Millisecond)
}

func (n *node) awaitLockWaiters(count int) {
	n.t.Helper()
	n.awaitValue(fmt.Sprint(count), "SELECT count(*) FROM pg_locks WHERE NOT granted")
}

func (n *node) counter(k int) string {
	n.t.Helper()
	return n.value(fmt.Sprintf("SELECT n FROM public.t WHERE k = %d", k))
}

// router is the far end of one link.
type router struct {
	tb   testing.TB
	conn *link.Conn
	// frozen stops it from reading, and so from answering pings.
	frozen sync.RWMutex
	// reminders keeps the first that is unread.
	reminders chan wire.Reminder

	mu       sync.Mutex
	status   wire.Status
	holdings []owners.Holding
	lastID   uint64
	replies  map[wire.StreamID]chan wire.Reply
	answers  map[uint64]chan wire.Answer
}

func (n *node) dial(hello wire.Hello) *router { return n.dialAs("router:0", hello) }

func (n *node) dialAs(name string, hello wire.Hello) *router {
	near, far := net.Pipe()
	n.work.Go(func() { _ = n.server.Handle(n.ctx, far, name) })
	return n.greet(near, hello)
}

func (n *node) greet(near net.Conn, hello wire.Hello) *router {
	r := &router{tb: n.t, conn: link.New(near), replies: map[wire.StreamID]chan wire.Reply{}, answers: map[uint64]chan wire.Answer{}}
	r.reminders = make(chan wire.Reminder, 1)
	n.work.Go(r.receive)
	r.conn.Send(wire.KindHello, hello)
	return r
}

func (n *node) anotherRouter() *router {
	r := n.dial(wire.Hello{Run: mathrand.Uint64(), Attempt: 1})
	r.awaitStatus(func(s wire.Status) bool { return s.Catalog > 0 })
	return r
}

func (r *router) receive() {
	for {
		frame, err := r.conn.Receive()
		if err != nil {
			return
		}
		r.mu.Lock()
		switch frame.Kind {
		case wire.KindStatus:
			r.status = wire.Status{}
			err = frame.Decode(&r.status)
		case wire.KindMap:
			r.holdings = nil
			err = frame.Decode(&r.holdings)
		case wire.KindReminder:
			var reminder wire.Reminder
			err = frame.Decode(&reminder)
			select {
			case r.reminders <- reminder:
			default:
			}
		case wire.KindReply:
			var reply wire.Reply
			err = frame.Decode(&reply)
			r.replies[reply.Stream] <- reply
		case wire.KindAnswer:
			var answer wire.Answer
			err = frame.Decode(&answer)
			r.answers[answer.ID] <- answer
		}
		r.mu.Unlock()
		if err != nil {
			r.tb.Error(err)
		}
		r.frozen.RLock()
		r.frozen.RUnlock() //nolint:staticcheck // it only waits for the thaw
	}
}

func (r *router) currentStatus() wire.Status {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.status
}

func (r *router) heardMap() []owners.Holding {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.holdings
}

func (r *router) awaitStatus(want func(wire.Status) bool) {
	r.tb.Helper()
	require.Eventually(r.tb, func() bool { return want(r.currentStatus()) }, patience, time.Millisecond)
}

func (r *router) startCall(call wire.Call) <-chan wire.Answer {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lastID++
	call.ID = r.lastID
	r.answers[call.ID] = make(chan wire.Answer, 1)
	r.conn.Send(wire.KindCall, call)
	return r.answers[call.ID]
}

func (r *router) call(call wire.Call) wire.Answer {
	r.tb.Helper()
	return within(r.tb, r.startCall(call))
}

func within[T any](t testing.TB, c <-chan T) T {
	t.Helper()
	select {
	case value := <-c:
		return value
	case <-time.After(patience):
		require.FailNow(t, "nothing came")
		panic("unreachable")
	}
}

func requireSilence[T any](t testing.TB, channels ...<-chan T) {
	t.Helper()
	time.Sleep(moment)
	for i, c := range channels {
		select {
		case value := <-c:
			require.FailNow(t, "it came too soon", "%d: %+v", i, value)
		default:
		}
	}
}

// txn is one stream.
type txn struct {
	*router
	id      wire.StreamID
	open    *wire.Open
	catalog uint64
	tag     wire.Tag
	gid     string
	routing owners.Routing
	rows    footprint.Footprint
	inbox   chan wire.Reply
}

func (r *router) begin(options ...func(*wire.Open)) *txn {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lastID++
	x := &txn{router: r, id: wire.StreamID(r.lastID), catalog: r.status.Catalog, gid: rand.Text(), inbox: make(chan wire.Reply, 64)}
	x.open = &wire.Open{Epoch: pgtest.Epoch, Role: owner, Patience: patience}
	for _, option := range options {
		option(x.open)
	}
	_, _ = rand.Read(x.tag[:])
	r.replies[x.id] = x.inbox
	return x
}

func block(open *wire.Open)     { open.Begin = "BEGIN" }
func onReplica(open *wire.Open) { open.Epoch = 0 }

func settings(pairs ...string) func(*wire.Open) {
	return func(open *wire.Open) {
		for i := 0; i < len(pairs); i += 2 {
			open.Settings = append(open.Settings, wire.Setting{Name: pairs[i], Value: pairs[i+1]})
		}
	}
}

func (x *txn) send(end wire.End, steps ...[]wire.Step) *txn {
	request := wire.Request{Stream: x.id, Open: x.open, Catalog: x.catalog, End: end, Tag: x.tag, GID: x.gid, Routing: x.routing, Footprint: x.rows}
	for _, some := range steps {
		request.Steps = append(request.Steps, some...)
	}
	x.conn.Send(wire.KindRequest, request)
	x.open = nil
	return x
}

// result is all that a request returned.
type result struct {
	wire.Reply
	// kinds has the type of each message.
	kinds   string
	rows    []string
	changes []string
	err     pgproto3.ErrorResponse
}

func (x *txn) result() result {
	x.tb.Helper()
	var data []byte
	for {
		reply := within(x.tb, x.inbox)
		if data = append(data, reply.Data...); reply.Outcome != wire.More {
			reply.Data = data
			return parse(x.tb, reply)
		}
		x.conn.Send(wire.KindCredit, wire.Credit{Stream: x.id, Bytes: len(reply.Data)})
	}
}

func parse(t testing.TB, reply wire.Reply) result {
	r := result{Reply: reply}
	var kinds []byte
	for data := reply.Data; len(data) > 0; {
		size := 1 + int(binary.BigEndian.Uint32(data[1:]))
		kind, body := data[0], data[5:size]
		data, kinds = data[size:], append(kinds, kind)
		switch kind {
		case 'D':
			var row pgproto3.DataRow
			require.NoError(t, row.Decode(body))
			r.rows = append(r.rows, string(row.Values[0]))
		case 'S':
			r.changes = append(r.changes, strings.ReplaceAll(string(body[:len(body)-1]), "\x00", "="))
		case 'E':
			require.NoError(t, r.err.Decode(body))
		}
	}
	r.kinds = string(kinds)
	return r
}

// expect waits for the request's end.
func (x *txn) expect(outcome wire.Outcome) result {
	x.tb.Helper()
	r := x.result()
	require.Equal(x.tb, outcome, r.Outcome, "reason %q, error %+v", r.Reason, r.err)
	return r
}

func (x *txn) expectError(code string) result {
	x.tb.Helper()
	r := x.expect(wire.Failed)
	require.Equal(x.tb, code, r.err.Code, r.err.Message)
	return r
}

func (x *txn) do(end wire.End, steps ...[]wire.Step) result {
	x.tb.Helper()
	return x.send(end, steps...).expect(wire.Done)
}

// must runs steps as a transaction of their own.
func (r *router) must(steps ...[]wire.Step) result {
	r.tb.Helper()
	return r.begin().do(wire.Commit, steps...)
}

func (r *router) ddl(statements ...string) {
	r.tb.Helper()
	var steps [][]wire.Step
	for _, sql := range statements {
		steps = append(steps, flagged(wire.DDL, query(sql)))
	}
	r.must(steps...)
}

func query(sql string) []wire.Step { return []wire.Step{{Op: wire.Query, SQL: sql}} }

// prepared runs a statement as a driver does, with text parameters.
func prepared(sql string, args ...string) []wire.Step {
	var bind pgproto3.Bind
	for _, arg := range args {
		bind.Parameters = append(bind.Parameters, []byte(arg))
	}
	encoded, _ := bind.Encode(nil)
	const beforeValues = 7 // the header and two empty names
	return []wire.Step{{Op: wire.Bind, SQL: sql, Values: encoded[beforeValues:]}, {Op: wire.Execute}}
}

func flagged(flags wire.StepFlags, steps []wire.Step) []wire.Step {
	steps[0].Flags |= flags
	return steps
}

func increment(k int) []wire.Step {
	return flagged(wire.Writes, prepared("UPDATE t SET n = n + 1 WHERE k = $1 RETURNING n", fmt.Sprint(k)))
}
