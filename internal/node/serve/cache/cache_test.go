package cache_test

import (
	"context"
	"encoding/hex"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/cache"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/topology"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// The keys follow columns that are dropped, null, short, long, compressed or out of line.
const tables = `
	CREATE TABLE events (k bigint PRIMARY KEY, n int);
	SELECT zoneproof.shard_table('events', 'k');
	CREATE TABLE seats (note text, gone float8, flag bool, more text, k int, n int);
	SELECT zoneproof.shard_table('seats', 'k');
	ALTER TABLE seats DROP gone, ADD FOREIGN KEY (k) REFERENCES events ON DELETE CASCADE ON UPDATE CASCADE;
	CREATE TABLE "My Names" (n int, note text, k text);
	SELECT zoneproof.shard_table('"My Names"', 'k');
	CREATE TABLE tickets (note text, k uuid, n int);
	SELECT zoneproof.shard_table('tickets', 'k');
	CREATE TABLE parts (note text, k smallint, n int) PARTITION BY RANGE (n);
	SELECT zoneproof.shard_table('parts', 'k');
	CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (50);
	CREATE TABLE high PARTITION OF parts DEFAULT;
	CREATE TABLE prices (n int);
	CREATE SEQUENCE numbers;
	CREATE FUNCTION spread() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.parts VALUES (NULL, -NEW.k, NEW.n); RETURN NEW; END';
	CREATE TRIGGER spread AFTER UPDATE ON events FOR EACH ROW WHEN (NEW.n < 20) EXECUTE FUNCTION spread()`

// shard is a primary with a cache, which sees the WAL only when it is told to.
type shard struct {
	t        *testing.T
	pg       *pgtest.Primary
	conn     *pgconn.PgConn
	follower *wal.Follower
	log      wal.Tap
	cache    *cache.Cache
	catalog  uint64
	// replica has it fill the cache by positions, and not by snapshots.
	replica bool
}

func start(t *testing.T) *shard {
	t.Parallel()
	const verifier = "SCRAM-SHA-256$4096:c2FsdHNhbHRzYWx0c2FsdA==$AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=:AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="
	s := &shard{t: t}
	s.pg = pgtest.Start(t, pgtest.Options{
		Settings: map[string]string{"autovacuum": "off"},
		Setup: func(ctx context.Context, conn *pgconn.PgConn) error {
			return schema.Install(ctx, conn, schema.Founding{Topology: &topology.Topology{Shards: make([]topology.Shard, 1)}, Owner: "app", Verifier: verifier})
		},
	})
	s.conn = s.connect()
	s.ddl(tables)
	s.follower = wal.Dir(s.pg.Data.WALDir()).Follow(s.flush())
	t.Cleanup(s.follower.Close)
	s.renew()
	return s
}

func (s *shard) connect() *pgconn.PgConn {
	conn := s.pg.Conn(s.t, postgres.Superuser)
	require.NoError(s.t, conn.Exec(s.t.Context(), "SET search_path = public").Close())
	return conn
}

func (s *shard) must(sql string) {
	s.t.Helper()
	require.NoError(s.t, s.conn.Exec(s.t.Context(), sql).Close(), sql)
}

func (s *shard) value(sql string) string { return pgtest.Value(s.t, s.conn, sql) }

func (s *shard) ddl(sql string) {
	s.must(`BEGIN; SELECT zoneproof.begin_ddl(version, convert_to(secret, 'UTF8')) FROM zoneproof.ddl, zoneproof.installation; SET ROLE app; ` + sql +
		`; RESET ROLE; SELECT zoneproof.end_ddl(convert_to(secret, 'UTF8')) FROM zoneproof.installation; COMMIT`)
}

func (s *shard) flush() wal.Position {
	end, err := wal.ParseLSN(s.value("SELECT pg_logical_emit_message(false, 'test', '', true)"))
	require.NoError(s.t, err)
	return wal.Position{Epoch: pgtest.Epoch, LSN: end}
}

// pass is a round of the gate.
func (s *shard) pass() wal.LSN { return s.read(s.log.Show) }

func (s *shard) read(visit func(*wal.Record)) wal.LSN {
	end := s.flush()
	for s.follower.Behind(end) {
		require.NoError(s.t, s.follower.Step(end, func(r *wal.Record, _ wal.Epoch) { visit(r) }))
	}
	return end.LSN
}

func (s *shard) renew() {
	s.pass()
	s.cache, _, _ = cache.Follow(&s.log, !s.replica)
	require.NoError(s.t, s.cache.Load(s.t.Context(), s.conn))
	s.catalog, _ = strconv.ParseUint(s.value("SELECT version FROM zoneproof.ddl"), 10, 64)
}

func (s *shard) settled() bool {
	settled, err := s.cache.Settled(s.t.Context(), s.conn)
	require.NoError(s.t, err)
	return settled
}

// hits runs a read as a node does. If the cache answers, it requires PostgreSQL to say the same.
func (s *shard) hits(sql string, hash uint64) bool {
	s.t.Helper()
	r := &wire.Request{Open: &wire.Open{Key: hash, Scope: wire.OneKey}, Catalog: s.catalog, Steps: []wire.Step{{SQL: sql}}}
	r.Footprint.AddKey(hash)
	entry, wanted := s.cache.Get(r)
	if entry != nil && entry.Stands(s.pass()) {
		require.Equal(s.t, s.value(sql), string(entry.Data), sql)
		return true
	}
	if wanted && s.replica {
		s.cache.Fill(s.follower.At().LSN).Put(r, []byte(s.value(sql)))
	} else if wanted {
		filling := s.cache.Fill(0)
		filling.Show(s.value("SELECT pg_current_snapshot()"))
		filling.Put(r, []byte(s.value(sql)))
	}
	return false
}

const counter = "SELECT sum(n) FROM events WHERE k = 1"

var one = topology.HashInteger(1)

// keeps reports whether a read of key 1 hits once it has been repeated.
func (s *shard) keeps(sql string) bool {
	s.pass()
	return s.hits(sql, one) || s.hits(sql, one) || s.hits(sql, one) //nolint:staticcheck // each call has an effect
}

// keyOf returns one of a few keys of a table, as SQL.
func keyOf(table string, random *rand.Rand) (key string, hash uint64) {
	number := random.IntN(5) - 2
	switch table {
	case `"My Names"`:
		text := strings.Repeat("é", []int{0, 1, 63, 64, 3000}[number+2])
		return "'" + text + "'", topology.HashKey([]byte(text))
	case "tickets":
		id := [16]byte{3: byte(number)}
		return "'" + hex.EncodeToString(id[:]) + "'", topology.HashKey(id[:])
	}
	return strconv.Itoa(number), topology.HashInteger(int64(number))
}

var seed = flag.Uint64("seed", 1, "of the random writes and reads")

func TestEveryHitIsWhatPostgresSays(t *testing.T) {
	s, random := start(t), rand.New(rand.NewPCG(*seed, 0))
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	writers := []*pgconn.PgConn{s.connect(), s.connect(), s.connect()}
	for _, writer := range writers {
		require.NoError(t, writer.Exec(t.Context(), "SET lock_timeout = 1").Close())
	}
	var hits, applied int
	for hits < 2000 {
		if s.cache.Lost() || random.IntN(300) == 0 {
			s.replica = random.IntN(2) == 0
			s.renew()
		}
		table := pick("seats", `"My Names"`, "tickets", "parts", "low")
		key, _ := keyOf(table, random)
		other, _ := keyOf(table, random)
		event, _ := keyOf("events", random)
		fill := strings.NewReplacer("$table", table, "$key", key, "$other", other, "$event", event, "$number", strconv.Itoa(random.IntN(100)), "$gid", pick("'a'", "'b'"), "$note",
			pick("NULL", "''", "'abc'", "repeat('x', 201)", "repeat('x', 9000)", "(SELECT string_agg(md5(g::text), '') FROM generate_series(1, 200) AS g)"))
		sql := fill.Replace(pick(
			"INSERT INTO $table (note, k, n) VALUES ($note, $key, $number)", "INSERT INTO $table (note, k, n) VALUES ($note, $key, 1), ($note, $other, $number)",
			"UPDATE $table SET n = $number WHERE k = $key", "UPDATE $table SET k = $other, note = $note WHERE k = $key AND n < $number",
			"DELETE FROM $table WHERE k = $key AND n < $number", "UPDATE seats SET flag = true, more = $note, n = $number WHERE k = $event",
			"INSERT INTO events VALUES ($event, 0) ON CONFLICT (k) DO UPDATE SET n = $number", "INSERT INTO events VALUES ($event, 0)",
			"BEGIN", "COMMIT", "COMMIT PREPARED $gid", pick("SAVEPOINT s", "RELEASE s", "ROLLBACK TO s", "BEGIN; SAVEPOINT s", "PREPARE TRANSACTION $gid"),
			pick("ROLLBACK", "ROLLBACK PREPARED $gid", "DELETE FROM events WHERE k = $event", "UPDATE events SET k = -k WHERE k = $event", "INSERT INTO prices VALUES ($number)",
				"COPY parts (k, n) FROM PROGRAM 'echo $event,$number' CSV", pick("ANALYZE $table", "VACUUM $table", "TRUNCATE $table", "VACUUM FULL $table"))))
		writer := writers[random.IntN(len(writers))]
		if writer.TxStatus() != 'I' && strings.HasPrefix(sql, "TRUNCATE") { // whose lock would stop the reads
			continue
		}
		if writer.Exec(t.Context(), sql).Close() == nil {
			applied++
		} else if writer.TxStatus() == 'E' && writer.Exec(t.Context(), "ROLLBACK TO s").Close() != nil {
			require.NoError(t, writer.Exec(t.Context(), "ROLLBACK").Close())
		}
		for range 6 {
			table := pick(table, table, "events", "seats", `"My Names"`, "tickets", "parts", "high")
			key, hash := keyOf(table, random)
			if s.hits(fmt.Sprintf("SELECT (count(*), sum(n), %s) FROM %s WHERE k = %s", pick("0", "0", "(SELECT sum(n) FROM prices)"), table, key), hash) {
				hits++
			}
		}
		require.Less(t, applied, 20_000, "only %d reads hit", hits)
	}
}

func TestOnlyWhatMayChangeAnAnswerDropsIt(t *testing.T) {
	s := start(t)
	s.must("INSERT INTO events VALUES (1, 50), (2, 50)")
	require.True(t, s.keeps(counter))
	other := s.connect()
	for _, sql := range []string{
		"UPDATE events SET n = 1 WHERE k = 2", "INSERT INTO seats (note, k) VALUES (repeat('x', 1000000), 1)", "INSERT INTO prices VALUES (nextval('numbers'))",
		"SELECT FROM events FOR UPDATE", "BEGIN; UPDATE events SET n = 51", "ROLLBACK", "BEGIN; SAVEPOINT s; DELETE FROM events; ROLLBACK TO s; COMMIT",
		"BEGIN; UPDATE events SET n = 52; PREPARE TRANSACTION 'p'",
	} {
		require.NoError(t, other.Exec(t.Context(), sql).Close())
		require.True(t, s.hits(counter, one), sql)
	}
	for _, sql := range []string{"COMMIT PREPARED 'p'", "ANALYZE seats", "SELECT lo_create(0)", "BEGIN; LOCK events; ROLLBACK"} {
		require.True(t, s.keeps(counter), sql)
		s.must(sql)
		require.False(t, s.hits(counter, one), sql)
	}
	for _, list := range []string{
		"max(xmax::text)", "(SELECT last_value FROM numbers)", "(SELECT count(*) FROM pg_class)", "count('(1,2)'::events)", "count(CAST('(1,2)' AS public.events))",
		"count(_timestamptz('{}'))", "count('no'\n'w')", "count('(1,2)'::SETOF events)",
	} {
		require.False(t, s.keeps("SELECT "+list+", count(*) FROM events WHERE k = 1"), list)
	}
	require.True(t, s.keeps("SELECT sum(events.n::bigint) FROM events AS events WHERE k = 1"))

	const seats = "SELECT count(*) FROM seats WHERE k = 1"
	require.True(t, s.keeps(seats))
	s.must(`WITH notes (note) AS (VALUES (NULL), ('ab'), (repeat('x', 201)), (repeat('x', 9000)), (repeat('x', 1000000)))
		INSERT INTO seats SELECT a.note, true, b.note, 2 FROM notes a, notes b; UPDATE seats SET n = 1 WHERE k = 2; DELETE FROM seats WHERE k = 2`)
	require.True(t, s.hits(seats, one), "a key is found after any columns")

	s.ddl("ALTER TABLE prices RENAME TO fees")
	s.pass()
	require.True(t, s.cache.Lost())
}

func TestWhatTheCacheHasNotSeenCountsAsAChange(t *testing.T) {
	s := start(t)
	early := s.connect()
	require.NoError(t, early.Exec(t.Context(), "BEGIN; INSERT INTO events VALUES (1, 1)").Close())
	s.renew()
	require.False(t, s.settled())
	require.True(t, s.keeps(counter))
	require.NoError(t, early.Exec(t.Context(), "COMMIT").Close())
	require.False(t, s.hits(counter, one))
	require.True(t, s.settled())

	require.True(t, s.keeps(counter))
	s.must("UPDATE events SET n = 30")
	s.read(func(*wal.Record) {})
	require.False(t, s.keeps(counter), "its WAL has a gap")
}

// A commit that waits for a standby is in the WAL, and in no snapshot.
func TestAnAnswerThatMissesALoggedCommitIsNotKept(t *testing.T) {
	s := start(t)
	s.must("ALTER SYSTEM SET synchronous_standby_names = 'nobody'")
	s.must("SELECT pg_reload_conf()")
	writer := s.connect()
	waits := func() bool {
		return s.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'") == "1"
	}
	committed := make(chan error, 1)
	for committed <- nil; !waits(); time.Sleep(time.Millisecond) {
		if len(committed) > 0 { // the setting had not come yet
			require.NoError(t, <-committed)
			go func() {
				committed <- writer.Exec(t.Context(), "SET synchronous_commit = on; INSERT INTO events VALUES (1, 30) ON CONFLICT (k) DO UPDATE SET n = events.n + 1").Close()
			}()
		}
	}
	require.False(t, s.keeps(counter))
	s.must(fmt.Sprintf("SELECT pg_cancel_backend(%d)", writer.PID()))
	require.NoError(t, <-committed)
	require.True(t, s.keeps(counter))
}
