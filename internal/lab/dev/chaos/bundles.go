package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/pgsql"
)

// A checkout stays on one shard. So that two-phase commit meets the faults too,
// each router also sells bundles: one transaction that adds a row under each of
// two keys, and transfers an amount from the one key's account to the other's.
const (
	bundleKeys  = 16
	bundlePause = 30 * time.Millisecond
	// One bundle in streamedEvery is padded, so that its COPY streams.
	streamedEvery = 16
	padding       = 600 << 10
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
		"CREATE TABLE chaos_bundles (event_id bigint, id bigint, amount bigint, PRIMARY KEY (event_id, id))",
		"CREATE TABLE chaos_accounts (event_id bigint PRIMARY KEY, balance bigint)",
		"SELECT zoneproof.shard_table('chaos_bundles', 'event_id')",
		"SELECT zoneproof.shard_table('chaos_accounts', 'event_id')")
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
	if err := writeBundle(ctx, conn, id, keys[0], keys[1]); pgsql.State(err) == deadlock {
		_, err = execute(ctx, conn, "ROLLBACK")
		return err
	} else if err != nil {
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

// writeBundle locks the accounts in any order, so bundles can deadlock. It adds the
// rows in each of the ways that there are.
func writeBundle(ctx context.Context, conn *pgconn.PgConn, id, from, to int) (err error) {
	const (
		pay    = "INSERT INTO chaos_accounts AS a VALUES (%d, %d) ON CONFLICT (event_id) DO UPDATE SET balance = a.balance + excluded.balance"
		insert = "INSERT INTO chaos_bundles "
	)
	amount := 1 + id%97
	if _, err := execute(ctx, conn, "BEGIN", fmt.Sprintf(pay, from, -amount), fmt.Sprintf(pay, to, amount)); err != nil {
		return err
	}
	debit, credit := fmt.Sprintf("%d,%d,%d", from, id, -amount), fmt.Sprintf("%d,%d,%d", to, id, amount)
	switch id % 4 {
	case 0:
		spaces := ""
		if id%streamedEvery == 0 {
			spaces = strings.Repeat(" ", padding)
		}
		_, err = conn.CopyFrom(ctx, strings.NewReader(debit+spaces+"\n"+credit+spaces+"\n"), "COPY chaos_bundles FROM STDIN CSV")
	case 1:
		_, err = execute(ctx, conn, insert+"VALUES ("+debit+"), ("+credit+")")
	case 2:
		_, err = execute(ctx, conn, insert+fmt.Sprintf("SELECT k, %d, n FROM unnest(ARRAY[%d, %d], ARRAY[%d, %d]) u (k, n)", id, from, to, -amount, amount))
	default:
		_, err = execute(ctx, conn, insert+"VALUES ("+debit+")", insert+"VALUES ("+credit+")")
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
	rows, err := ask(ctx, b.urls[0], fmt.Sprintf("SELECT id, event_id, amount FROM chaos_bundles WHERE event_id >= %d", b.firstKey))
	if err != nil {
		return fmt.Errorf("read the bundles: %w", err)
	}
	counts := map[string]int{}
	for _, row := range rows {
		counts[string(row[0])]++
	}
	accounts, err := ask(ctx, b.urls[0], fmt.Sprintf("SELECT event_id, balance FROM chaos_accounts WHERE event_id >= %d", b.firstKey))
	if err != nil {
		return fmt.Errorf("read the accounts: %w", err)
	}
	return errors.Join(b.wrong, judge("bundle", b.told, counts, 2), judgeAccounts(rows, accounts))
}

// judgeAccounts requires each balance to be the sum of its key's bundles. Both kinds of
// row end in a key and an amount.
func judgeAccounts(bundles, accounts [][][]byte) error {
	excess := map[string]int{}
	for sign, rows := range map[int][][][]byte{-1: bundles, 1: accounts} {
		for _, row := range rows {
			amount, err := strconv.Atoi(string(row[len(row)-1]))
			if err != nil {
				return err
			}
			excess[string(row[len(row)-2])] += sign * amount
		}
	}
	for key, amount := range excess {
		if amount != 0 {
			return fmt.Errorf("the balance of account %s differs by %d from its transfers", key, amount)
		}
	}
	return nil
}
