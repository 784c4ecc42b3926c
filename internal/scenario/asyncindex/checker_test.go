package asyncindex

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
)

// checker sells one row to each of many buyers, through all routers, and judges lookups of those. A request may fail, but no answer may be wrong.
type checker struct {
	t    *testing.T
	urls []string
	stop func()

	buyers atomic.Int64
	// judged counts each trade's answers.
	judged []atomic.Int64

	mu    sync.Mutex
	sales []sale
}

// sale was acknowledged at a time.
type sale struct {
	key, buyer int64
	token      string
	at         time.Time
}

// A trade returns a sale that a lookup in its session must then find, if it has one.
var trades = []struct {
	name, opening string
	ply           func(*checker, context.Context, *pgconn.PgConn) (sale, error)
}{
	{"its own write", fromReplica, (*checker).sell},
	{"a token's write", fromReplica, func(c *checker, ctx context.Context, conn *pgconn.PgConn) (sale, error) {
		s := c.lastBefore(0)
		_, err := ask(ctx, conn, "RESET zoneproof.token; SET zoneproof.token = '%s'", s.token)
		return s, err
	}},
	{"a row that it has read", fromReplica, func(c *checker, ctx context.Context, conn *pgconn.PgConn) (sale, error) {
		s := c.lastBefore(0)
		if seen, err := ask(ctx, conn, "SELECT k FROM sold WHERE k = %d AND buyer = %d", s.key, s.buyer); len(seen) == 0 {
			return sale{}, err
		}
		return s, nil
	}},
	{"an old write", fromReplica, func(c *checker, _ context.Context, _ *pgconn.PgConn) (sale, error) {
		return c.lastBefore(staleness), nil
	}},
	{"any write, on primaries", "SELECT 1", func(c *checker, _ context.Context, _ *pgconn.PgConn) (sale, error) { return c.lastBefore(0), nil }},
}

func (s *stage) check() *checker {
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	c := &checker{t: s.t, urls: s.URLs(), judged: make([]atomic.Int64, len(trades)), stop: func() { cancel(); running.Wait() }}
	s.t.Cleanup(c.stop)
	for trade := range trades {
		for _, url := range c.urls {
			running.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
					c.session(ctx, url, trade)
				}
			})
		}
	}
	return c
}

// session lasts until its first error.
func (c *checker) session(ctx context.Context, url string, trade int) {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	conn, err := pgconn.Connect(ctx, url)
	if err != nil {
		return
	}
	defer func() { _ = conn.Conn().Close() }()
	for _, err = ask(ctx, conn, "%s", trades[trade].opening); err == nil; time.Sleep(rand.N(80 * time.Millisecond)) {
		var s sale
		if s, err = trades[trade].ply(c, ctx, conn); err != nil || s.buyer == 0 {
			continue
		}
		var found []string
		if found, err = ask(ctx, conn, "SELECT k FROM sold WHERE buyer = %d%s", s.buyer, []string{"", " ORDER BY k"}[rand.N(2)]); err == nil {
			c.judged[trade].Add(1)
			if !assert.Equal(c.t, []string{fmt.Sprint(s.key)}, found, "a lookup of %s, %v after %+v", trades[trade].name, time.Since(s.at), s) {
				return
			}
		}
	}
}

func (c *checker) sell(ctx context.Context, conn *pgconn.PgConn) (sale, error) {
	s := sale{key: rand.Int64N(1 << 30), buyer: -c.buyers.Add(1)}
	if _, err := ask(ctx, conn, "INSERT INTO sold VALUES (%d, %d)", s.key, s.buyer); err != nil {
		return s, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s.token, s.at = conn.ParameterStatus("zoneproof.token"), time.Now()
	c.sales = append(c.sales, s)
	return s, nil
}

// lastBefore returns the latest sale that is so old, or none.
func (c *checker) lastBefore(age time.Duration) sale {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range slices.Backward(c.sales) {
		if time.Since(s.at) >= age {
			return s
		}
	}
	return sale{}
}

// progress waits until each trade has had more answers.
func (c *checker) progress(s *stage) {
	for trade := range trades {
		before := c.judged[trade].Load()
		s.await("lookups of "+trades[trade].name+" are answered", func() bool { return c.judged[trade].Load() >= before+20 })
	}
}

// finish looks up every sale, once a session with no token must see it.
func (c *checker) finish(s *stage) {
	c.stop()
	time.Sleep(staleness)
	reader := s.connect(0, fromReplica)
	for _, sold := range c.sales {
		assert.Equal(c.t, fmt.Sprint(sold.key), reader.must("SELECT k FROM sold WHERE buyer = %d", sold.buyer), "%+v", sold)
	}
	for trade := range trades {
		c.t.Logf("%d lookups of %s", c.judged[trade].Load(), trades[trade].name)
	}
}
