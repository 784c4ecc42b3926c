package moves

import (
	"fmt"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/stop"
)

// lingers holds a statement up until its backend is canceled. Nothing that could wait for a lock may be in a search of all shards.
const lingers = `CREATE FUNCTION lingers(id int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
	BEGIN PERFORM pg_sleep(60); EXCEPTION WHEN query_canceled THEN NULL; END; RETURN true; END $$`

func TestAStatementKeepsToOneView(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Shards: 3}).Steady()
	s := stageOn(t, c.Shared, 0)
	s.exec(sale)
	s.exec("CREATE TABLE seats (event int, id int);\nSELECT zoneproof.shard_table('seats', 'event');\nCREATE INDEX ON seats (event)")
	_, err := s.conn.Exec(t.Context(), lingers)
	require.NoError(t, err)
	for _, scene := range []func(*stage, *devtest.Cluster){looksUpWhatOtherStepsSee, computesDefaultsOnce, findsMovedRows, skipsNoRowOfAStepThatWasGivenUp} {
		scene(s, c)
	}
}

// besideAStep returns the tag and the error of a statement that lingers while a key goes from shard 1 to 2, or back.
func (s *stage) besideAStep(key string, run func() string) string {
	const sleepers = "FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
	ended := make(chan string, 1)
	go func() { ended <- run() }()
	s.awaitBeneath("SELECT 1 " + sleepers)
	s.finish(s.start("isolate('orders', %s, %s, %s)", key, s.value("SELECT 3 - zoneproof.shard_of(%s)", key), patient))
	for {
		s.beneath("SELECT pg_cancel_backend(pid) " + sleepers)
		select {
		case tag := <-ended:
			return tag
		case <-time.After(200 * time.Millisecond):
		}
	}
}

func findsMovedRows(s *stage, _ *devtest.Cluster) {
	key := s.keysOn(1)[0]
	for sql, want := range devtest.InOrder(map[string]string{
		"SELECT id FROM seats WHERE lingers(id) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED":  "SELECT 1 <nil>",
		"DELETE FROM seats WHERE ctid IN (SELECT ctid FROM seats WHERE lingers(id) LIMIT 9)": "DELETE 1 <nil>",
	}) {
		s.t.Log(sql)
		for _, extended := range []bool{false, true} {
			s.exec("DELETE FROM seats;\nINSERT INTO seats VALUES (%s, 1)", key)
			require.Equal(s.t, want, s.besideAStep(key, func() string {
				if !extended {
					return s.later("%s", sql)()
				}
				result := s.Connect(1).PgConn().ExecParams(s.t.Context(), sql, nil, nil, nil, nil).Read()
				return fmt.Sprint(result.CommandTag, " ", result.Err)
			}), "extended: %t", extended)
		}
	}
}

// computesDefaultsOnce must come before any step, or its insert would keep the next one out.
func computesDefaultsOnce(s *stage, _ *devtest.Cluster) {
	s.t.Log("an insert that starts over for a step has kept nothing of its defaults")
	tenant, writer := s.keysOn(0)[0], stageOn(s.t, s.Shared, 1)
	s.exec(`CREATE FUNCTION issue() RETURNS uuid LANGUAGE plpgsql AS $$ DECLARE tenant int := current_setting('app.tenant'); BEGIN
		INSERT INTO visits SELECT tenant, 'issued' WHERE lingers(tenant); RETURN uuidv7(); END $$`)
	s.exec("CREATE TABLE tickets (event int, code uuid DEFAULT issue());\nSELECT zoneproof.shard_table('tickets', 'event')")
	writer.exec("SET app.tenant = %s;\nBEGIN;\nINSERT INTO visits VALUES (%[1]s, 'first')", tenant)
	s.besideAStep(s.keysOn(1)[0], func() string {
		return fmt.Sprint(writer.conn.Exec(s.t.Context(), "INSERT INTO tickets (event) SELECT generate_series(1, 3)"))
	})
	writer.exec("COMMIT")
	require.Equal(s.t, s.value("SELECT count(*) FROM tickets"), s.value("SELECT count(*) FROM visits WHERE page = 'issued'"))
}

func looksUpWhatOtherStepsSee(s *stage, c *devtest.Cluster) {
	s.t.Log("a lookup finds a commit that came after it read the index, if another step sees that")
	for shard := range s.Shards() {
		key := s.keysOn(shard)[1]
		for i, query := range []string{
			"SELECT (SELECT count(*) FROM seats WHERE event = %[1]s AND id = %[2]d) = (SELECT count(*) FROM orders WHERE buyer = 'late %[1]s/%[2]d')",
			"SELECT count(*) FILTER (WHERE buyer LIKE 'late%%') = count(*) FILTER (WHERE buyer LIKE 'buyer%%' AND id IS NOT NULL) FROM " +
				"(SELECT buyer, %[1]s AS wanted FROM orders WHERE buyer IN ('buyer 1/1', 'late %[1]s/%[2]d') LIMIT 9) AS o LEFT JOIN seats ON event = wanted AND id = %[2]d",
		} {
			stageOn(s.t, s.Shared, 1).exec("SELECT count(*) FROM orders") // or its router would read the index again, for want of the shards' counts
			looked, reader := c.StopAt(stop.AfterLookup), s.Connect(1)
			agree := make(chan string, 1)
			go func() {
				var same bool
				err := reader.QueryRow(s.t.Context(), fmt.Sprintf(query, key, i)).Scan(&same)
				agree <- fmt.Sprint(same, err)
			}()
			release := looked()
			s.exec("BEGIN;\nINSERT INTO orders (event, buyer) VALUES (%[1]s, 'late %[1]s/%[2]d');\nINSERT INTO seats VALUES (%[1]s, %[2]d);\nCOMMIT", key, i)
			release()
			require.Equal(s.t, "true <nil>", <-agree, query)
		}
	}
}

func skipsNoRowOfAStepThatWasGivenUp(s *stage, c *devtest.Cluster) {
	s.t.Log("SKIP LOCKED waits until the deletes of a step are undone")
	key := s.keysOn(0)[2]
	s.exec("INSERT INTO seats VALUES (%s, 7)", key)
	mended := c.StopAt(stop.AfterMend)
	moving := s.start("isolate('orders', %s, 1, %s)", key, patient)
	release := mended()
	pids := s.beneath("SELECT pid FROM pg_locks WHERE relation = 'zoneproof.holdings'::regclass AND mode = 'ExclusiveLock' AND zoneproof.this_shard() = 0")
	require.Len(s.t, pids, 1)
	pid, err := strconv.Atoi(pids[0])
	require.NoError(s.t, err)
	require.NoError(s.t, syscall.Kill(pid, syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }() // in case the test fails
	checkout := s.later("SELECT id FROM seats WHERE event = %s AND id = 7 FOR UPDATE SKIP LOCKED", key)
	s.exec("INSERT INTO visits VALUES (%s, 'late')", key) // which waits until the step is given up
	time.Sleep(200 * time.Millisecond)
	require.NoError(s.t, syscall.Kill(pid, syscall.SIGCONT))
	require.Equal(s.t, "SELECT 1 <nil>", checkout())
	release()
	s.finish(moving)
}
