package overload

import (
	"cmp"
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/pgsql"
)

const (
	items = 20_000
	// answerLimit is the promised wait, and a second for a client that shares the cores.
	answerLimit = 11 * time.Second
	retryable   = "40001"
)

// crowd is buyers, each with a connection and no pause.
type crowd struct {
	t     *testing.T
	conns []*pgconn.PgConn
	// checkout gives the statements between BEGIN and COMMIT, of which one adds an order and one takes an item.
	checkout func() []string
	sold     int
}

func newCrowd(t *testing.T, c *devtest.Cluster, urls []string, size int, checkout func() []string) *crowd {
	for _, sql := range []string{
		"CREATE TABLE stock (k bigint PRIMARY KEY, taken int DEFAULT 0)", "SELECT zoneproof.shard_table('stock', 'k')",
		"CREATE TABLE orders (k bigint)", "SELECT zoneproof.shard_table('orders', 'k')",
	} {
		_, err := c.Connect(0).Exec(t.Context(), sql)
		require.NoError(t, err)
	}
	_, err := c.Connect(0).Exec(t.Context(), "INSERT INTO stock (k) SELECT generate_series(0, $1::int)", items)
	require.NoError(t, err)
	all := &crowd{t: t, conns: make([]*pgconn.PgConn, size), checkout: checkout}
	var logins errgroup.Group
	logins.SetLimit(8)
	for i := range size {
		logins.Go(func() (err error) {
			if all.conns[i], err = pgconn.Connect(t.Context(), urls[i%len(urls)]); err == nil {
				t.Cleanup(func() { _ = all.conns[i].Conn().Close() })
			}
			return err
		})
	}
	require.NoError(t, logins.Wait())
	return all
}

// sale is what some of a crowd got.
type sale struct {
	mu      sync.Mutex
	sold    int
	errors  map[string]int
	longest time.Duration
	// rate counts until the last buyer has had its answer.
	rate float64
}

// sell lets some buy until meanwhile returns.
func (c *crowd) sell(buyers int, meanwhile func()) *sale {
	s, began := &sale{errors: map[string]int{}}, time.Now()
	open, end := context.WithCancel(c.t.Context())
	var buying sync.WaitGroup
	defer buying.Wait()
	defer end()
	for _, conn := range c.conns[:buyers] {
		buying.Go(func() {
			for open.Err() == nil && !conn.IsClosed() {
				c.buy(conn, s)
			}
		})
	}
	meanwhile()
	end()
	buying.Wait()
	s.rate = float64(s.sold) / time.Since(began).Seconds()
	c.sold += s.sold
	c.t.Logf("%d buyers bought %.0f a second, waited %v at most, and got the errors %v", buyers, s.rate, s.longest.Round(time.Millisecond), s.errors)
	return s
}

func lasting(d time.Duration) func() { return func() { time.Sleep(d) } }

func (c *crowd) buy(conn *pgconn.PgConn, s *sale) {
	for _, sql := range append(append([]string{"BEGIN"}, c.checkout()...), "COMMIT") {
		if c.ask(conn, sql, s) != nil {
			if !conn.IsClosed() && conn.TxStatus() != 'I' {
				_ = c.ask(conn, "ROLLBACK", s) // which counts its error
			}
			return
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sold++
}

func (c *crowd) ask(conn *pgconn.PgConn, sql string, s *sale) error {
	began := time.Now()
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*answerLimit)
	defer cancel()
	_, err := conn.ExecParams(ctx, sql, nil, nil, nil, nil).Close()
	took := time.Since(began)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.longest = max(s.longest, took); err != nil {
		s.errors[cmp.Or(pgsql.State(err), "broken")]++
	}
	return err
}

// doubts counts the errors other than 40001.
func (s *sale) doubts() (count int) {
	for code, n := range s.errors {
		if code != retryable {
			count += n
		}
	}
	return count
}

// requireOrders checks that each sale took one item and left one order, and that nothing else did but a doubt.
func (c *crowd) requireOrders(doubts int) {
	result := c.conns[0].ExecParams(c.t.Context(), "SELECT count(*) FROM orders", nil, nil, nil, nil).Read()
	require.NoError(c.t, result.Err)
	taken := c.conns[0].ExecParams(c.t.Context(), "SELECT sum(taken) FROM stock", nil, nil, nil, nil).Read()
	require.NoError(c.t, taken.Err)
	require.Equal(c.t, result.Rows, taken.Rows)
	orders, err := strconv.Atoi(string(result.Rows[0][0]))
	require.NoError(c.t, err)
	require.GreaterOrEqual(c.t, orders, c.sold)
	require.LessOrEqual(c.t, orders, c.sold+doubts)
}
