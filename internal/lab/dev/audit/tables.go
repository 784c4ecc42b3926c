package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
)

const (
	// Few shards and few accounts make transactions meet, which is where faults hide.
	mostShards       = 6
	accountsPerShard = 4
	columns          = "k, v, writer, balance"
)

// recorded are the tables whose rows the history accounts for.
var recorded = []string{"accounts", "guards", "guarded", "receipts", "parcels"}

const definitions = `
CREATE TABLE accounts (k bigint PRIMARY KEY, v bigint NOT NULL, writer bigint NOT NULL, balance bigint NOT NULL);
CREATE TABLE guards (LIKE accounts INCLUDING ALL);
CREATE TABLE guarded (LIKE accounts INCLUDING ALL);
CREATE TABLE receipts (LIKE accounts, number bigserial);
CREATE TABLE parcels (LIKE accounts);
CREATE INDEX ON parcels (writer);
CREATE TABLE claims (k bigint PRIMARY KEY);
CREATE TABLE markers (k bigint, id bigint);
CREATE TABLE orders (k bigserial PRIMARY KEY);
CREATE TABLE turnstile (k bigint);
CREATE SEQUENCE tickets;
CREATE FUNCTION touch(account bigint, who bigint) RETURNS SETOF accounts LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY UPDATE accounts SET v = v + 1, writer = who WHERE k = account RETURNING *;
END $$`

// tables says where a round's rows are. Each round has a schema of its own.
type tables struct {
	schema   string
	accounts []int64
	// spare has, for each shard in use, keys that no row has yet.
	spare [][]int64
	// anchors has a key on each shard in use, for receipts and markers.
	anchors []int64
	locks   []guardedCounter
}

// chooseKeys asks the cluster where keys belong, and gives each of them one use.
func chooseKeys(ctx context.Context, conn *pgx.Conn, schema string) (*tables, error) {
	var text []byte
	if err := conn.QueryRow(ctx, "SELECT zoneproof.streams()").Scan(&text); err != nil {
		return nil, err
	}
	var cluster struct{ Shards int }
	if err := json.Unmarshal(text, &cluster); err != nil {
		return nil, wrongAnswer("zoneproof.streams() gave %q", text)
	}
	shards := min(cluster.Shards, mostShards)
	t := &tables{schema: schema, spare: make([][]int64, shards)}
	rows, _ := conn.Query(ctx, "SELECT k, zoneproof.shard_of(k) FROM generate_series(1, $1::bigint) k", 200*cluster.Shards)
	var key int64
	var shard int
	_, err := pgx.ForEachRow(rows, []any{&key, &shard}, func() error {
		if shard < shards {
			t.spare[shard] = append(t.spare[shard], key)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for shard := range shards {
		t.anchors = append(t.anchors, t.take(shard))
		for range accountsPerShard {
			t.accounts = append(t.accounts, t.take(shard))
		}
	}
	slices.Sort(t.accounts)
	for i, kind := range lockKinds {
		home := i % shards
		if kind.onShardZero {
			home = 0
		}
		t.locks = append(t.locks, guardedCounter{kind, t.take(home), t.take((home + 1) % shards)})
	}
	return t, nil
}

func (t *tables) take(shard int) int64 {
	key := t.spare[shard][0]
	t.spare[shard] = t.spare[shard][1:]
	return key
}

// create makes the tables, and every counter at version 0.
func (t *tables) create(ctx context.Context, conn *pgx.Conn) error {
	statements := []string{"CREATE SCHEMA " + t.schema, definitions}
	for _, table := range slices.Concat(recorded, []string{"claims", "markers", "orders"}) {
		statements = append(statements, fmt.Sprintf("SELECT zoneproof.shard_table('%s.%s', 'k')", t.schema, table))
	}
	counter := func(table string, key int64) {
		statements = append(statements, fmt.Sprintf("INSERT INTO %s VALUES (%d, 0, 0, 0)", table, key))
	}
	for _, key := range t.accounts {
		counter("accounts", key)
	}
	for _, lock := range t.locks {
		counter("guards", lock.guard)
		counter("guarded", lock.counter)
	}
	for _, sql := range statements {
		if _, err := conn.Exec(ctx, sql); err != nil {
			return fmt.Errorf("%.40q: %w", sql, err)
		}
	}
	return indexParcels(ctx, conn)
}

// readStored returns the rows of the recorded tables, in an order that depends only on their content.
func readStored(ctx context.Context, conn *pgx.Conn) ([]Row, error) {
	var all []Row
	for _, table := range recorded {
		rows, _ := conn.Query(ctx, "SELECT "+columns+" FROM "+table)
		var err error
		if all, err = pgx.AppendRows(all, rows, pgx.RowToStructByPos[Row]); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(all, compareRows)
	return all, nil
}

func compareRows(a, b Row) int {
	return slices.Compare([]int64{a.Key, a.Writer, a.Version, a.Balance}, []int64{b.Key, b.Writer, b.Version, b.Balance})
}
