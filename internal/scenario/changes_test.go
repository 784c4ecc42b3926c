package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/lab/changes/audit"
	"zoneproof/internal/lab/dev"
)

var bigRows = flag.Int("big-rows", 200_000, "rows in the large transaction that is streamed")

// noiseSQL is about that many bytes of text that doesn't compress.
func noiseSQL(bytes int) string {
	return fmt.Sprintf("(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, %d))", bytes/32)
}

func TestStreamCarriesALargeUnchangedValue(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.must("CREATE TABLE documents (k int PRIMARY KEY, n int, body text)")
	stream := s.caughtUp(s.a)
	require.Equal(t, changes.Schema, stream.next().Op)
	for _, sql := range []string{
		"INSERT INTO documents VALUES (1, 0, " + noiseSQL(1<<20) + ")",
		"UPDATE documents SET n = 1",
		"UPDATE documents SET body = NULL",
	} {
		s.near(s.p, sql)
		require.JSONEq(t, s.must("SELECT to_jsonb(d) FROM documents d"), string(stream.next().After), sql)
	}
}

func TestStreamPutsASchemaChangeBetweenItsRows(t *testing.T) {
	s := newStage(t, dev.Options{})
	stream, replay := s.caughtUp(s.a), s.audited()
	s.near(s.p, insertSQL(101), "ALTER TABLE t ADD c int DEFAULT 9", insertSQL(102))

	require.JSONEq(t, `{"k":101,"n":0}`, string(stream.next().After))
	schema := stream.next()
	require.Equal(t, changes.Schema, schema.Op)
	require.True(t, schema.Definition.RowsChanged)
	require.Equal(t, changes.Column{Name: "c", Type: "integer", Default: "9", Existing: json.RawMessage("9")}, schema.Definition.Columns[2])
	require.JSONEq(t, `{"k":102,"n":0,"c":9}`, string(stream.next().After))

	require.NoError(t, replay.Check(t.Context(), patience, nil))
	require.Equal(t, 2, replay.Totals().Snapshots)
}

func TestStreamResumesAfterItsSeatIsDestroyed(t *testing.T) {
	s := newStage(t, dev.Options{})
	state := filepath.Join(t.TempDir(), "state")
	stream := s.tail(s.p, "--state", state)
	require.Equal(t, changes.Schema, stream.next().Op)
	stream.requireInserts(1, 100)
	stream.stop()

	s.insert(100)
	s.Wipe(s.Kill(s.p.Name)...)
	s.insert(100)
	stream = s.tail(s.p, "--state", state)
	stream.requireInserts(101, 300)
	stream.requireQuiet()
}

func TestStreamOutlastsCatalogVacuumBehindItsStandby(t *testing.T) {
	s := newStage(t, dev.Options{})
	stream := s.caughtUp(s.a)
	stream.stop()
	s.leaveBehind(s.a, 50)
	s.near(s.b, "ALTER TABLE t ADD c int", "ALTER TABLE t DROP c")
	s.insert(50)
	s.beneath(s.p).must("VACUUM (FREEZE) pg_class, pg_attribute, pg_type")
	s.Heal(s.p.Name, s.a.Name)
	s.WaitWhole()

	// A must serve what it missed, and then decode from its own slot.
	s.switchover(0, s.a.Zone)
	s.insert(50)
	stream = s.tail(s.a, "--after", stream.position.String())
	stream.requireInserts(101, 150)
	require.Len(t, stream.next().Definition.Columns, 3)
	require.Len(t, stream.next().Definition.Columns, 2)
	stream.requireInserts(151, 250)
	s.requireSlotsFollow()
}

func TestStreamStartsAndIsCancelledBehindAnOpenWrite(t *testing.T) {
	s := newStage(t, dev.Options{})
	writer := s.near(s.p, "SET zoneproof.idle_lock_timeout = '1h'", "BEGIN", insertSQL(101))
	stream := s.caughtUp(s.a) // only a snapshot has to wait

	const logicalSlots = "SELECT string_agg(slot_name, ', ') FROM pg_replication_slots WHERE slot_type = 'logical'"
	waits := func() bool {
		status, err := s.operator().Status(t.Context())
		require.NoError(t, err)
		var text strings.Builder
		require.NoError(t, status.WriteTable(&text, true))
		return strings.Contains(text.String(), "snapshot waits")
	}
	first := s.tail(s.a, "--snapshot")
	s.await("status shows the wait", waits)
	first.stop()
	s.await("the wait has ended", func() bool { return !waits() })
	s.awaitBeneath(s.p, logicalSlots, "zoneproof_changes")

	second := s.tail(s.a, "--snapshot")
	s.await("status shows the wait", waits)
	writer.must("COMMIT")
	require.Equal(t, changes.Schema, second.next().Op)
	second.requireInserts(1, 101)
	stream.requireInserts(101, 101)
	for _, node := range []dev.Process{s.p, s.a, s.b} {
		s.awaitBeneath(node, logicalSlots, "zoneproof_changes")
	}
}

// Nodes pin wal_sender_timeout to 0, and no consumer is ever a WAL sender's client.
func TestStreamOfALargeTransactionToASlowConsumer(t *testing.T) {
	s := newStage(t, dev.Options{})
	stream := s.caughtUp(s.a)
	s.Unsteady() // the load must cause no failover
	const chunk = 100_000
	for s.rows < *bigRows {
		s.insert(min(chunk, *bigRows-s.rows))
	}
	s.near(s.p, "DELETE FROM t", insertSQL(strayKey))
	for range s.rows - counters {
		stream.line()
	}
	for key := 1; key <= s.rows; key++ {
		if key == s.rows/2 {
			time.Sleep(several)
		}
		want := fmt.Appendf(nil, `"op":"delete","key":{"k":%d},"after":null,"last":%t}`+"\n", key, key == s.rows)
		if line := stream.line(); !bytes.HasSuffix(line, want) {
			require.FailNow(t, "a wrong line", "%s instead of %s", line, want)
		}
	}
	stream.requireChange(changes.Insert, strayKey)

	require.Equal(t, s.p.Epoch, s.Primary(0).Epoch)
	for name, pid := range map[string]int{
		"the primary": s.p.PID, "the replica": s.a.PID, "the router": s.Process(routerName(s.a.Zone)).PID, "the consumer": stream.cmd.Process.Pid,
	} {
		t.Logf("%s had at most %d MiB", name, s.peakBytes(pid)>>20)
		require.Less(t, s.peakBytes(pid), 256<<20, name)
	}
}

func TestStreamSnapshotJoinsConcurrentWrites(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2})
	writing, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for _, node := range []dev.Process{s.p, s.a, s.b} {
		writer := s.near(node)
		writers.Go(func() {
			for writing.Err() == nil {
				key := 2 + rand.IntN(2*counters)
				choices := []string{
					insertSQL(key), addSQL(key), fmt.Sprint("DELETE FROM t WHERE k = ", key),
					"BEGIN;" + addSQL(key) + ";" + addSQL(key+1) + "; ROLLBACK",
				}
				if got := writer.do(choices[rand.IntN(len(choices))]); got.err != nil {
					writer.do("ROLLBACK") // a key that exists, or a deadlock
				}
			}
		})
	}
	open := s.near(s.p, "SET zoneproof.idle_lock_timeout = '1h'", "BEGIN", addSQL(1), insertSQL(strayKey), insertSQL(strayKey-1))
	replay, err := audit.Start(t.Context(), s.URLs(), audit.Rules{})
	require.NoError(t, err)
	defer replay.Stop()
	time.Sleep(moment)
	open.must("COMMIT")
	s.await("consumers have been killed and resumed", func() bool { return replay.Totals().Repeats > 0 })
	stop()
	writers.Wait()
	require.NoError(t, replay.Check(t.Context(), patience, nil))
}

func TestStreamEndsOnASignalThoughItsReaderHasStalled(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.insert(5000)
	state := filepath.Join(t.TempDir(), "state")
	stream := s.tail(s.p, "--state", state)
	require.Equal(t, changes.Schema, stream.next().Op)
	stream.requireInserts(1, 101)
	time.Sleep(moment) // for the pipe to fill
	defer time.AfterFunc(patience, func() { _ = stream.cmd.Process.Kill() }).Stop()
	stream.stop()
	rest, err := io.ReadAll(stream.lines)
	require.NoError(t, err)
	last, err := changes.LastLine(rest).Decode()
	require.NoError(t, err, "it leaves whole lines")
	require.False(t, changes.Position{Commit: last.Position.Commit, Ordinal: last.Position.Ordinal + 1}.Before(s.tail(s.p, "--state", state).next().Position))
}
