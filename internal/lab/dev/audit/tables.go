package audit

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

const (
	// Few shards and few accounts make transactions meet, which is where faults hide.
	mostShards       = 6
	accountsPerShard = 4
	columns          = "k, v, writer, balance"
)

var (
	// recorded are the tables whose rows the history accounts for.
	recorded = []string{
		"accounts", "guards", "guarded", "pots", "wallets", "tills", "rates", "archive", "crates", "jobs", "forms", "posters",
		"receipts", "parcels", "events",
	}
	references = []string{"rates", "venues"}
	// rowsPerShard says how many counters a table has on each shard. A reference table has that many in all.
	rowsPerShard = map[string]int{
		"accounts": accountsPerShard, "pots": 4, "wallets": 1, "tills": 1, "rates": 1, "archive": 1, "crates": 1, "jobs": 2, "forms": 1, "posters": 1,
	}
)

//go:embed schema.sql
var definitions string

// tables says where a round's rows are. Each round has a schema of its own.
type tables struct {
	schema string
	// counters has the keys of each table of rowsPerShard, in rising order, and placed the same for each shard.
	counters map[string][]int64
	placed   map[string][][]int64
	accounts []int64
	// spare has, for each shard in use, keys that no row has yet.
	spare [][]int64
	// anchors has a key on each shard in use, for receipts and markers.
	anchors []int64
	locks   []guardedCounter
	// token covers the rows that the round starts with.
	token string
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
	t := &tables{schema: schema, spare: make([][]int64, shards), counters: map[string][]int64{}, placed: map[string][][]int64{}}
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
	t.deal()
	return t, nil
}

func (t *tables) deal() {
	shards := len(t.spare)
	for shard := range shards {
		t.anchors = append(t.anchors, t.take(shard))
	}
	for _, table := range slices.Sorted(maps.Keys(rowsPerShard)) {
		t.placed[table] = make([][]int64, shards)
		for shard := range shards {
			for range rowsPerShard[table] {
				t.placed[table][shard] = append(t.placed[table][shard], t.take(shard))
			}
		}
		t.counters[table] = slices.Sorted(slices.Values(slices.Concat(t.placed[table]...)))
	}
	t.accounts = t.counters["accounts"]
	for i, kind := range lockKinds {
		home := i % shards
		if kind.onShardZero {
			home = 0
		}
		t.locks = append(t.locks, guardedCounter{kind, t.take(home), t.take((home + 1) % shards)})
	}
}

func (t *tables) take(shard int) int64 {
	key := t.spare[shard][0]
	t.spare[shard] = t.spare[shard][1:]
	return key
}

// create makes the tables, and every counter at version 0.
func (t *tables) create(ctx context.Context, conn *pgx.Conn) error {
	statements := []string{"CREATE SCHEMA " + t.schema, "BEGIN", definitions}
	for _, table := range slices.Concat(recorded, []string{"claims", "holdings", "markers", "orders", "loads", "pledges"}) {
		if !slices.Contains(references, table) {
			statements = append(statements, fmt.Sprintf("SELECT zoneproof.shard_table('%s.%s', 'k')", t.schema, table))
		}
	}
	statements = append(statements, "COMMIT")
	// Release 0.1.0 has neither reference tables nor global indexes. There a lookup asks every shard.
	found, err := conn.Exec(ctx, "SELECT FROM pg_proc WHERE proname = 'global_index' AND pronamespace = 'zoneproof'::regnamespace")
	if err != nil {
		return err
	}
	if found.RowsAffected() > 0 {
		for _, table := range references {
			statements = append(statements, fmt.Sprintf("SELECT zoneproof.reference_table('%s')", table))
		}
		statements = append(statements,
			"ALTER TABLE events ADD FOREIGN KEY (venue) REFERENCES venues ON DELETE CASCADE", "SELECT zoneproof.global_index('parcels', 'writer')")
	}
	counters := maps.Clone(t.counters)
	for _, lock := range t.locks {
		counters["guards"], counters["guarded"] = append(counters["guards"], lock.guard), append(counters["guarded"], lock.counter)
	}
	for table, keys := range counters {
		var values []string
		for _, key := range keys {
			values = append(values, fmt.Sprintf("(%d, 0, 0, 0)", key))
		}
		statements = append(statements, "INSERT INTO "+table+" VALUES "+strings.Join(values, ", "))
	}
	for _, sql := range statements {
		if _, err := conn.Exec(ctx, sql); err != nil {
			return fmt.Errorf("%.60q: %w", sql, err)
		}
	}
	if _, err := conn.Exec(ctx, "INSERT INTO holdings SELECT * FROM unnest($1::bigint[]) k, unnest($2::bigint[]) account", t.anchors, t.accounts); err != nil {
		return err
	}
	err = t.copyLoad(ctx, conn, 0, 0)
	t.token = conn.PgConn().ParameterStatus("zoneproof.token")
	return err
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
