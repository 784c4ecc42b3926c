package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/terse"
)

const (
	ordersEach, noteBytes = 8, 340
	// buyersPerMB counts the three indexes too.
	buyersPerMB = 270
	// One buyer in busyEvery gets busyShare of the requests. The rest go to any.
	busyEvery, busyShare = 50, 0.6
)

// oldOrders is a table of items whose pages are full, and whose notes compress about as text with codes does.
type oldOrders struct{ buyers []int }

func (o *oldOrders) count() int { return len(o.buyers) * ordersEach }

var noteWords = [...]string{"stalls", "balcony", "adult", "child", "member", "printed", "mobile", "card", "voucher", "refund", "matinee", "row"}

func appendNote(text []byte, buyer, order int) []byte {
	random, end := rand.New(rand.NewPCG(uint64(buyer), uint64(order))), len(text)+noteBytes
	for len(text) < end {
		text = append(append(text, noteWords[random.IntN(len(noteWords))]...), ':')
		text = append(strconv.AppendUint(text, uint64(random.Uint32()), 36), ';')
	}
	return text[:end]
}

// findBuyers takes only keys of shard 0, which has half of them.
func (o *oldOrders) findBuyers(ctx context.Context, url string, count int, sharded bool) error {
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	sql := fmt.Sprintf("SELECT key FROM generate_series(1::bigint, %d) key WHERE %s LIMIT %d", 3*count, terse.Choose(sharded, "zoneproof.shard_of(key) = 0", "true"), count)
	keys, _ := conn.Query(ctx, sql) // its rows have any error
	o.buyers, err = pgx.CollectRows(keys, pgx.RowTo[int])
	return err
}

func (o *oldOrders) stock(ctx context.Context, url string, buyers int, sharded bool) error {
	const loaders = 3
	statements := []string{"CREATE TABLE items (key bigint, id bigint, event bigint, code bigint, sold bigint DEFAULT 0, body text, PRIMARY KEY (key, id))"}
	if sharded {
		statements = append(statements, "SELECT zoneproof.shard_table('items', 'key')")
	}
	if err := errors.Join(execute(ctx, url, statements...), o.findBuyers(ctx, url, buyers, sharded)); err != nil {
		return err
	}
	var taken atomic.Int64
	group, loading := errgroup.WithContext(ctx)
	for range loaders {
		group.Go(func() error { return o.load(loading, url, &taken) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return execute(ctx, url, "CREATE INDEX ON items (event)", "CREATE INDEX ON items (code)", "VACUUM ANALYZE items")
}

// load repeats a batch that a failover has ended. If it was stored after all, its keys are taken.
func (o *oldOrders) load(ctx context.Context, url string, taken *atomic.Int64) error {
	const batch, events, uniqueViolation = 2000, 200_000, "23505"
	conn, err := pgconn.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	for first := int(taken.Add(batch)) - batch; first < len(o.buyers); first = int(taken.Add(batch)) - batch {
		var rows []byte
		for i := first * ordersEach; i < min(first+batch, len(o.buyers))*ordersEach; i++ {
			buyer, order := o.buyers[i/ordersEach], i%ordersEach
			rows = fmt.Appendf(rows, "%d\t%d\t%d\t%d\t", buyer, order, rand.N(events), rand.Int64())
			rows = append(appendNote(rows, buyer, order), '\n')
		}
		for tries := new(till); ; {
			_, err := conn.CopyFrom(ctx, bytes.NewReader(rows), "COPY items (key, id, event, code, body) FROM STDIN")
			if refusal, _ := errors.AsType[*pgconn.PgError](err); refusal != nil && refusal.Code == uniqueViolation || tries.ring(0, err) {
				break
			} else if tries.wrong.Load() != nil {
				return err
			}
		}
	}
	return nil
}

// choose makes a third of its requests writes. A quarter of those change an indexed column.
func (o *oldOrders) choose() try {
	at := rand.N(len(o.buyers))
	if rand.Float64() < busyShare {
		at -= at % busyEvery
	}
	buyer, order := o.buyers[at], rand.N(ordersEach)
	sql, args, sells := "SELECT body FROM items WHERE key = $1 AND id = $2", []any{buyer, order}, 0
	switch kind := rand.N(12); {
	case kind == 0:
		sql, args, sells = "UPDATE items SET sold = sold + 1, code = $3 WHERE key = $1 AND id = $2 RETURNING body", append(args, rand.Int64()), 1
	case kind < 4:
		sql, sells = "UPDATE items SET sold = sold + 1 WHERE key = $1 AND id = $2 RETURNING body", 1
	}
	return func(ctx context.Context, conn *pgx.Conn) (int, error) {
		var note []byte
		err := conn.QueryRow(ctx, sql, args...).Scan(&note)
		if err == nil && !bytes.Equal(note, appendNote(nil, buyer, order)) {
			err = fmt.Errorf("wrong answer: order %d of buyer %d has the note %.40q", order, buyer, note)
		}
		return sells, err
	}
}
