package asyncindex

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
)

const (
	fromReplica = "SET zoneproof.read_from = 'replica'"
	// staleness is what a read on replicas may have.
	staleness = 5 * time.Second
	patience  = time.Minute
)

// ask returns the first column of the last result.
func ask(ctx context.Context, conn *pgconn.PgConn, sql string, args ...any) (values []string, _ error) {
	results, err := conn.Exec(ctx, fmt.Sprintf(sql, args...)).ReadAll()
	if err != nil {
		return nil, err
	}
	for _, row := range results[len(results)-1].Rows {
		values = append(values, string(row[0]))
	}
	return values, nil
}

type client struct {
	t    *testing.T
	conn *pgconn.PgConn
}

func (c client) must(sql string, args ...any) string {
	c.t.Helper()
	values, err := ask(c.t.Context(), c.conn, sql, args...)
	require.NoError(c.t, err, sql)
	return strings.Join(values, "\n")
}

// stage is a cluster with the table sold, whose buyer has such an index.
type stage struct {
	*devtest.Cluster
	client
	// last is the highest number that pick has given.
	last int
}

func (s *stage) connect(router int, statements ...string) client {
	c := client{s.t, s.Connect(router).PgConn()}
	for _, sql := range statements {
		c.must("%s", sql)
	}
	return c
}

func (s *stage) beneath(shard int) client {
	conn, err := devtest.ConnectBeneath(s.t.Context(), s.Primary(shard))
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Conn().Close() })
	return client{s.t, conn}
}

// pick returns a new number whose hash a shard owns, as a key or as a buyer.
func (s *stage) pick(shard int) int {
	picked, err := strconv.Atoi(s.must("SELECT min(n) FROM generate_series(%d + 1, %[1]d + 500) n WHERE zoneproof.shard_of(n) = %d", s.last, shard))
	require.NoError(s.t, err)
	s.last = picked
	return picked
}

// route is the first line of a lookup's plan.
func (c client) route(buyer int) string {
	line, _, _ := strings.Cut(c.must("EXPLAIN SELECT * FROM sold WHERE buyer = %d", buyer), "\n")
	return line
}

func (s *stage) await(what string, condition func() bool) {
	s.t.Helper()
	for began := time.Now(); !condition(); time.Sleep(20 * time.Millisecond) {
		require.Less(s.t, time.Since(began), patience, "waiting until %s", what)
	}
}

// awaitNarrow sells a row, and waits until a lookup on replicas asks only that row's shard.
func (s *stage) awaitNarrow(router, shard, keeper int) (key, buyer int) {
	s.t.Helper()
	key, buyer = s.pick(shard), s.pick(keeper)
	s.must("INSERT INTO sold VALUES (%d, %d)", key, buyer)
	reader := s.connect(router, fromReplica)
	s.await("a lookup asks one shard", func() bool { return reader.route(buyer) == fmt.Sprint("Route: shard ", shard) })
	return key, buyer
}

func (s *stage) awaitEmptyOutboxes() {
	s.t.Helper()
	for shard := range s.Shards() {
		primary := s.beneath(shard)
		s.await("an outbox is empty", func() bool { return primary.must("SELECT count(*) FROM zoneproof.outbox") == "0" })
		require.NoError(s.t, primary.conn.Close(s.t.Context()))
	}
}
