package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/jackc/pgx/v5"
)

// movesAfter is how many requests a connection serves on average, so that clients return to a router that was lost.
const movesAfter = 200

var protocols = []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeSimpleProtocol, pgx.QueryExecModeExec}

// client sends one request after another, and records each.
type client struct {
	*round
	random   *rand.Rand
	protocol pgx.QueryExecMode
	// Requests alternate between two connections to primaries, so that what one router shows is checked on another.
	primaries [2]connection
	replica   connection
	requests  []*Request
}

type connection struct {
	routers routers
	router  int
	conn    *pgx.Conn
}

func (c *connection) close() {
	if c.conn != nil {
		hangUp(c.conn)
		c.conn = nil
	}
}

// work is one kind of request.
type work struct {
	kind string
	run  func(*attempt) error
}

func (r *round) newClient(number int) *client {
	return &client{
		round:     r,
		random:    rand.New(rand.NewPCG(r.seed, uint64(number))),
		protocol:  protocols[number/len(trades)%len(protocols)],
		primaries: [2]connection{{routers: r.routers}, {routers: r.routers}},
		replica:   connection{routers: r.routers.with("zoneproof.read_from", "replica")},
	}
}

// run plies one trade until the context ends. The request that is under way then is finished.
func (c *client) run(ctx context.Context, trade func(context.Context, *client)) {
	defer c.primaries[0].close()
	defer c.primaries[1].close()
	defer c.replica.close()
	for ctx.Err() == nil {
		trade(ctx, c)
	}
}

func (c *client) primary() *connection { return &c.primaries[len(c.requests)%2] }

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

// send does the work as one request, and returns its record.
func (c *client) send(ctx context.Context, via *connection, w work) *Request {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	a := &attempt{client: c, ctx: ctx, onReplica: via == &c.replica, Request: &Request{ID: c.lastID.Add(1), Kind: w.kind, Outcome: Committed}}
	c.requests = append(c.requests, a.Request)
	err := c.open(ctx, via)
	a.Router, a.conn, a.Start = via.router, via.conn, c.now()
	if err == nil {
		err = w.run(a)
	} else {
		a.Kind, a.Expects = "connect", []string{codeFull, codeRefusing}
	}
	a.End = c.now()
	// A transfer in one statement locks in its own order, and any writer that waits meanwhile may be the victim.
	if len(a.Writes) > 0 && slices.Contains(c.accounts, a.Writes[0]) || a.undoes {
		a.Expects = append(a.Expects, codeDeadlock)
	}
	if err != nil {
		a.fail(err)
		a.recover(via)
		sleep(ctx, retryPause)
	}
	return a.Request
}

func (c *client) open(ctx context.Context, via *connection) (err error) {
	if via.conn != nil && !via.conn.IsClosed() && c.random.IntN(movesAfter) > 0 {
		return nil
	}
	via.close()
	via.router = c.random.IntN(len(via.routers))
	via.conn, err = via.routers.connect(ctx, via.router, c.protocol)
	return err
}

// attempt is a request that is under way.
type attempt struct {
	*client
	*Request
	ctx       context.Context
	conn      *pgx.Conn
	onReplica bool
	tokenOf   int64
	// inBlock means that nothing commits without a COMMIT, which has not been sent.
	inBlock bool
	// holdsLock means that the session may have an advisory lock.
	holdsLock bool
	// undoes means that it locks an account which it doesn't mean to change.
	undoes bool
}

func (a *attempt) fail(err error) {
	a.Code, a.Error, a.Outcome = codeOf(err), err.Error(), NotApplied
	if a.conn != nil && !a.inBlock && (a.Code == "" || a.Code == codeUnknown) {
		a.Outcome = Unknown
	}
}

// recover keeps the connection if it can, since the contract says that it stays usable.
func (a *attempt) recover(via *connection) {
	if a.conn == nil {
		return
	}
	if a.Code == "" || a.holdsLock || a.conn.PgConn().TxStatus() != 'I' && a.exec("ROLLBACK") != nil {
		via.close()
	}
}

func (a *attempt) exec(sql string, args ...any) error {
	_, err := a.conn.Exec(a.ctx, sql, args...)
	return err
}

// query records the rows of a statement, and returns them.
func (a *attempt) query(sql string, args ...any) ([]Row, error) {
	start := a.now()
	rows, _ := a.conn.Query(a.ctx, sql, args...)
	got, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Row])
	if err == nil {
		a.record(Result{Span: Span{Start: start}, Rows: got})
	}
	return got, err
}

// read records the rows of a statement, which must be those of these keys.
func (a *attempt) read(keys []int64, sql string, args ...any) error {
	rows, err := a.query(sql, args...)
	if err != nil {
		return err
	}
	return a.expectKeys(rows, keys)
}

// write runs a statement that changes the rows of these keys, and returns them.
func (a *attempt) write(keys []int64, sql string, args ...any) error {
	a.Writes = append(a.Writes, keys...)
	return a.read(keys, sql, args...)
}

func (a *attempt) expectKeys(rows []Row, keys []int64) error {
	var got []int64
	for _, row := range rows {
		got = append(got, row.Key)
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(keys))) {
		return wrongAnswer("got the rows of %v, and asked for %v", got, keys)
	}
	return nil
}

func (a *attempt) record(result Result) {
	result.End, result.Replica, result.TokenOf = a.now(), a.onReplica, a.tokenOf
	a.Results = append(a.Results, result)
}

var errRollBack = errors.New("roll back")

// block runs the body in a transaction, and commits unless it fails or returns errRollBack.
func (a *attempt) block(begin string, body func() error) error {
	a.inBlock = true
	if err := a.exec(begin); err != nil {
		return err
	}
	if err := body(); errors.Is(err, errRollBack) {
		a.Outcome = NotApplied
		return a.exec("ROLLBACK")
	} else if err != nil {
		return err
	}
	a.inBlock = false
	tag, err := a.conn.Exec(a.ctx, "COMMIT")
	if err == nil && tag.String() != "COMMIT" {
		return wrongAnswer("COMMIT answered %s, though no statement had failed", tag)
	}
	return err
}

// someAccounts returns n accounts in rising order, so that transfers don't deadlock.
func (a *attempt) someAccounts(n int) []int64 {
	var keys []int64
	for _, i := range a.random.Perm(len(a.accounts))[:n] {
		keys = append(keys, a.accounts[i])
	}
	slices.Sort(keys)
	return keys
}
