package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// A checkout stays on one shard. So that two-phase commit meets the faults too,
// each router also sells bundles: one transaction that adds a row under each of
// two keys.
const (
	bundleKeys  = 16
	bundlePause = 30 * time.Millisecond
)

// bundles are those of one sale.
type bundles struct {
	urls     []string
	firstKey int

	mu    sync.Mutex
	told  []told // by id
	wrong error  // the first wrong answer
}

func createBundles(ctx context.Context, url string) error {
	_, err := ask(ctx, url,
		"CREATE TABLE chaos_bundles (event_id bigint, id bigint, PRIMARY KEY (event_id, id))",
		"SELECT zoneproof.shard_table('chaos_bundles', 'event_id')")
	return err
}

// sell returns when stop is closed and the last bundle has ended.
func (b *bundles) sell(ctx context.Context, seed uint64, stop <-chan struct{}) {
	var buyers sync.WaitGroup
	for i, url := range b.urls {
		buyers.Go(func() { b.buyThrough(ctx, url, rand.New(rand.NewPCG(seed, uint64(i))), stop) })
	}
	buyers.Wait()
}

func (b *bundles) buyThrough(ctx context.Context, url string, random *rand.Rand, stop <-chan struct{}) {
	var conn *pgconn.PgConn
	hangUp := func() {
		if conn != nil {
			_ = conn.Conn().Close()
			conn = nil
		}
	}
	defer hangUp()
	for {
		select {
		case <-stop:
			return
		case <-time.After(bundlePause):
		}
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		var err error
		if conn == nil {
			conn, err = pgconn.Connect(ctx, url)
		}
		if err == nil {
			keys := random.Perm(bundleKeys)
			err = b.buy(ctx, conn, b.firstKey+keys[0], b.firstKey+keys[1])
		}
		cancel()
		if err != nil {
			b.complain(unexpected(err))
			hangUp()
		}
	}
}

// buy reads both rows as soon as it is told that they are committed.
func (b *bundles) buy(ctx context.Context, conn *pgconn.PgConn, keys ...int) error {
	b.mu.Lock()
	id := len(b.told)
	b.told = append(b.told, refused)
	b.mu.Unlock()
	const insert = "INSERT INTO chaos_bundles VALUES (%d, %d)"
	if _, err := execute(ctx, conn, "BEGIN", fmt.Sprintf(insert, keys[0], id), fmt.Sprintf(insert, keys[1], id)); err != nil {
		return err
	}
	_, err := execute(ctx, conn, "COMMIT")
	b.mu.Lock()
	b.told[id] = toldBy(err)
	b.mu.Unlock()
	for i := 0; err == nil && i < len(keys); i++ {
		var rows [][][]byte
		rows, err = execute(ctx, conn, fmt.Sprintf("SELECT id FROM chaos_bundles WHERE event_id = %d AND id = %d", keys[i], id))
		if err == nil && len(rows) != 1 {
			b.complain(fmt.Errorf("bundle %d was committed, but a read at %s missed its row under key %d", id, time.Now().Format(stampLayout), keys[i]))
		}
	}
	return err
}

func (b *bundles) complain(err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.wrong == nil {
		b.wrong = err
	}
}

// check compares the table with what the buyers heard. Nothing may be prepared still.
func (b *bundles) check(ctx context.Context) error {
	rows, err := ask(ctx, b.urls[0], fmt.Sprintf("SELECT id FROM chaos_bundles WHERE event_id >= %d", b.firstKey))
	if err != nil {
		return fmt.Errorf("read the bundles: %w", err)
	}
	counts := map[string]int{}
	for _, row := range rows {
		counts[string(row[0])]++
	}
	return errors.Join(b.wrong, judge("bundle", b.told, counts, 2))
}
