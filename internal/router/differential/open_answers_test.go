package differential

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/terse"
)

// Each part is expected to fail.
func TestOpenBugsOfPlainSQL(t *testing.T) {
	t.Parallel()
	startServers(t, 2).runEach(t, map[string]func(*testing.T, servers){
		"a batch's timeout":                testTimeoutInABatch,
		"a history of old values":          testHistoryOfOldValues,
		"a snapshot that begins with COPY": testCopyBeginsASnapshot,
		"the most parameters":              testTheMostParameters,
		"pg-boss's options":                testOptionsOfPGBoss,
	})
}

func (c client) try(sql string) error { return c.conn.Exec(c.t.Context(), sql).Close() }

// A client's statement gets statement_timeout once, so it can't be canceled later than twice that.
func testTimeoutInABatch(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must("CREATE TABLE naps (k bigint PRIMARY KEY, v int DEFAULT 0) WITH (autovacuum_enabled = off); SELECT zoneproof.shard_table('naps', 'k'); INSERT INTO naps SELECT generate_series(1, 99)")
	keys := slices.Concat(c.must(`SELECT k FROM (SELECT k, zoneproof.shard_of(k) AS shard, rank() OVER (PARTITION BY zoneproof.shard_of(k) ORDER BY k)
		FROM generate_series(1::bigint, 99) k) AS ranked WHERE rank <= 4 ORDER BY rank, shard`)...)
	_, err := c.conn.Prepare(t.Context(), "nap", "UPDATE naps SET v = v + length(pg_sleep($1)::text) WHERE k = $2", []uint32{pgtype.Float8OID, pgtype.Int8OID})
	require.NoError(t, err)
	send := func(seconds string) error {
		var batch pgconn.Batch
		for i, key := range keys {
			batch.ExecPrepared("nap", [][]byte{[]byte(terse.Choose(i == 1, seconds, "0")), []byte(key)}, nil, nil)
		}
		return c.conn.ExecBatch(t.Context(), &batch).Close()
	}
	require.NoError(t, send("0"))
	const limit = 2 * time.Second
	c.must(fmt.Sprint("SET statement_timeout = ", limit.Milliseconds()))
	began := time.Now()
	require.ErrorContains(t, send("600"), "57014")
	took := time.Since(began)
	knownbug.Expect(t, "batch-outlasts-its-timeout", terse.Choose(took < limit*9/5, nil, fmt.Errorf("it was canceled only after %s", took)), "canceled only after")
}

func testHistoryOfOldValues(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must("CREATE TABLE fares (k int PRIMARY KEY, v int); SELECT zoneproof.shard_table('fares', 'k'); CREATE TABLE former_fares (k int, v int)")
	c.must(keys.Replace("INSERT INTO fares VALUES (KB, 5)"))
	change := func(returned string) error {
		return c.try(keys.Replace("WITH changed AS (UPDATE fares SET v = 6 WHERE k = KB RETURNING k, " + returned + ") INSERT INTO former_fares SELECT * FROM changed"))
	}
	require.NoError(t, change("v"))
	knownbug.Expect(t, "history-insert-cannot-return-old", change("old.v"), "42P01")
}

func testCopyBeginsASnapshot(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must("CREATE TABLE arrivals (k int); SELECT zoneproof.shard_table('arrivals', 'k')")
	rows := keysApart(c).Replace("KA\nKB\n")
	c.must("BEGIN ISOLATION LEVEL REPEATABLE READ")
	_, err := c.conn.CopyFrom(t.Context(), strings.NewReader(rows), "COPY arrivals FROM STDIN")
	c.must("ROLLBACK")
	knownbug.Expect(t, "repeatable-read-cannot-begin-with-copy", err, "0A000")
}

func testTheMostParameters(t *testing.T, s servers) {
	const most = 1<<16 - 1
	c := connect(t, s.URL(0))
	c.must("CREATE TABLE chores (k bigint PRIMARY KEY); SELECT zoneproof.shard_table('chores', 'k'); INSERT INTO chores SELECT generate_series(1, 10)")
	values := make([][]byte, most)
	for i := range values {
		values[i] = []byte(strconv.Itoa(i + 1))
	}
	_, err := c.conn.ExecParams(t.Context(), "SELECT k FROM chores WHERE k IN ($1, $2, $3, $4, $5, $65535) ORDER BY k LIMIT 5 FOR UPDATE SKIP LOCKED",
		values, slices.Repeat([]uint32{pgtype.Int8OID}, most), nil, nil).Close()
	knownbug.Expect(t, "most-parameters-give-a-protocol-error", err, "08P01")
}

// These stand for what pg-boss sends with its options transactional and useListenNotify.
func testOptionsOfPGBoss(t *testing.T, s servers) {
	t.Run("a job's transaction", func(t *testing.T) {
		_, err := connect(t, s.URL(0)).conn.ExecParams(t.Context(), "SELECT set_config($1, (SELECT '5s'), true)", [][]byte{[]byte("lock_timeout")}, nil, nil, nil).Close()
		knownbug.Expect(t, "pg-boss-options-are-refused", err, "0A000")
	})
	t.Run("a listener's heartbeat", func(t *testing.T) {
		c := connect(t, s.URL(0))
		c.must("LISTEN boss")
		knownbug.Expect(t, "pg-boss-options-are-refused", c.try("SELECT pg_listening_channels()"), "0A000")
	})
}
