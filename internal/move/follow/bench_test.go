package follow

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/chans"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/pgsql"
)

var idleTables = flag.Int("tables", 0, "how many further tables, each with a foreign key, a trigger and a sequence, BenchmarkCutOver has")

const (
	buyers     = 16
	buyerPause = 14 * time.Millisecond
	events     = 1000

	saleSQL = `CREATE TABLE events (id int PRIMARY KEY, sold int NOT NULL DEFAULT 0);
		CREATE TABLE seats (event_id int REFERENCES events, id int, sold bool NOT NULL DEFAULT false, PRIMARY KEY (event_id, id));
		CREATE TABLE orders (event_id int, id bigserial, seat_id int, PRIMARY KEY (event_id, id), FOREIGN KEY (event_id, seat_id) REFERENCES seats);
		CREATE FUNCTION count_sale() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE public.events SET sold = sold + 1 WHERE id = NEW.event_id; RETURN NULL; END';
		CREATE TRIGGER count_sale AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION count_sale();
		INSERT INTO events SELECT generate_series(0, 999);
		INSERT INTO seats SELECT id, generate_series(0, 499) FROM events;`
	idleSQL = `CREATE TABLE idle_%d (event_id int REFERENCES events, id bigserial, PRIMARY KEY (event_id, id));
		CREATE TRIGGER count_sale AFTER INSERT ON idle_%[1]d FOR EACH ROW EXECUTE FUNCTION count_sale();`
	checkoutSQL = "UPDATE seats SET sold = true WHERE event_id = %d AND id = %d; INSERT INTO orders (event_id, seat_id) VALUES (%[1]d, %[2]d)"
)

// sale sells one seat after another, on whichever side takes writes.
type sale struct {
	mu        sync.Mutex
	next      int
	confirmed []time.Time
}

func (s *sale) buy(ctx, selling context.Context, urls ...string) error {
	var sides []*pgconn.PgConn
	for _, url := range urls {
		conn, err := pgconn.Connect(ctx, url)
		if err != nil {
			return err
		}
		defer func() { _ = conn.Close(ctx) }()
		sides = append(sides, conn)
	}
	for chans.Sleep(selling, buyerPause) {
		s.mu.Lock()
		sql := fmt.Sprintf(checkoutSQL, s.next%events, s.next/events)
		s.next++
		s.mu.Unlock()
		for err := sides[0].Exec(ctx, sql).Close(); err != nil; err = sides[0].Exec(ctx, sql).Close() {
			if state := pgsql.State(err); state != readOnly && state != "40001" {
				return err
			}
			slices.Reverse(sides)
			time.Sleep(buyerPause)
		}
		s.mu.Lock()
		s.confirmed = append(s.confirmed, time.Now())
		s.mu.Unlock()
	}
	return nil
}

// BenchmarkCutOver reports the longest time in which no checkout was confirmed.
func BenchmarkCutOver(b *testing.B) {
	source, url := startStock(b).URL, devtest.Start(b, dev.Options{Shards: 4, Routers: 1}).Steady().URL(0)
	schema, keys := []string{saleSQL}, []string{"events=id", "seats=event_id", "orders=event_id"}
	for i := range *idleTables {
		schema, keys = append(schema, fmt.Sprintf(idleSQL, i)), append(keys, fmt.Sprintf("idle_%d=event_id", i))
	}
	psql(b, source, strings.Join(schema, "\n"))
	var s sale
	var buying errgroup.Group
	selling, stop := context.WithCancel(b.Context())
	defer stop()
	for range buyers {
		buying.Go(func() error { return s.buy(b.Context(), selling, source, url) })
	}
	f := newFollow(b, source, url, keys...)
	f.MaxPause = DefaultMaxPause
	require.NoError(b, f.CutOver(b.Context()))
	time.AfterFunc(2*time.Second, stop)
	require.NoError(b, buying.Wait())

	require.Equal(b, fmt.Sprintf("%d|%[1]d|%[1]d\n%[1]d\n%[1]d\n", s.next), psql(b, url,
		`SELECT count(*), count(DISTINCT id), count(DISTINCT seat_id * 1000 + event_id) FROM orders;
		SELECT count(*) FROM seats WHERE sold; SELECT sum(sold) FROM events`))
	var longest time.Duration
	for i, at := range s.confirmed[1:] {
		longest = max(longest, at.Sub(s.confirmed[i]))
	}
	b.ReportMetric(longest.Seconds(), "s-stopped")
	b.ReportMetric(float64(s.next)/s.confirmed[s.next-1].Sub(s.confirmed[0]).Seconds(), "checkouts/s")
}
