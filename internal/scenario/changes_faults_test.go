package scenario

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/lab/changes/audit"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/onsale"
)

// backUp writes more of a new table's rows than all the buffers between a node
// and a consumer hold. The kernel alone may take 32 MiB for each connection.
func (s *stage) backUp() (rows int) {
	rows = 160
	writer := s.near(s.p, "CREATE TABLE filler (k int PRIMARY KEY, body text)")
	for key := 1; key <= rows; key++ {
		writer.must(fmt.Sprintf("INSERT INTO filler VALUES (%d, repeat('x', 1 << 20))", key))
	}
	return rows
}

func TestStreamStalledHoldsBackNoSwitchoverAndNoSlot(t *testing.T) {
	s := newStage(t, dev.Options{})
	streams := []*tail{s.caughtUp(s.p), s.caughtUp(s.a)}
	filled := s.backUp()
	s.switchover(0, s.a.Zone)
	s.insert(100)
	s.requireSlotsFollow()
	for _, stream := range streams {
		require.Equal(t, changes.Schema, stream.next().Op)
		stream.requireInserts(1, filled)
		stream.requireInserts(101, 200)
	}
}

func (s *stage) changeLogBytes(node dev.Process) (total int64) {
	require.NoError(s.t, filepath.Walk(filepath.Join(node.DataDir, "changes"), func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += info.Size()
		}
		if errors.Is(err, fs.ErrNotExist) && total > 0 { // trimmed meanwhile
			return nil
		}
		return err
	}))
	return total
}

func TestStreamStalledPastTheSizeLimitIsTold(t *testing.T) {
	const limit = 4 << 20
	s := newStage(t, dev.Options{ChangesMaxBytes: limit})
	stream := s.caughtUp(s.a)
	filled := s.backUp()
	s.requireSlotsFollow()
	for _, node := range []dev.Process{s.p, s.a, s.b} {
		s.await("the log is trimmed on "+node.Name, func() bool { return s.changeLogBytes(node) < 2*limit })
	}
	s.tail(s.b, "--after", stream.position.String()).requireExit("no longer retained")

	// What was on its way still arrives, with no gap before the error.
	require.Equal(t, changes.Schema, stream.next().Op)
	for key := 1; ; key++ {
		if _, err := stream.lines.Peek(1); errors.Is(err, io.EOF) {
			break
		}
		require.Less(t, key, filled)
		stream.requireChange(changes.Insert, key)
	}
	stream.requireExit("SQLSTATE 72000")
}

func TestStreamRetentionEndsByAgeButSparesAQuietConsumer(t *testing.T) {
	s := newStage(t, dev.Options{ChangesRetention: several})
	stream := s.tail(s.a, "--snapshot")
	require.Equal(t, changes.Schema, stream.next().Op)
	stream.requireInserts(1, 100)
	s.insert(2)
	stream.requireInserts(101, 101)
	old := stream.position
	stream.requireInserts(102, 102)
	ask := fmt.Sprintf("SELECT * FROM zoneproof.changes(0, '%s')", old)
	s.await("the position is gone", func() bool { return once(t.Context(), s.URL(0), ask).code() == "72000" })

	s.insert(1)
	stream.requireInserts(103, 103)
}

func TestStreamNeverShowsAFormerPrimarysLastCommit(t *testing.T) {
	s := newStage(t, dev.Options{})
	streams := []*tail{s.caughtUp(s.p), s.caughtUp(s.a)}
	committing := s.strand(s.near(s.a))
	streams[0].requireQuiet()
	s.KillPostgres(s.p.Name)
	s.failOver()
	s.awaitBeneath(s.p, countSQL(strayKey)+" AND pg_is_in_recovery()", "1")
	streams = append(streams, s.caughtUp(s.p))
	streams[2].requireQuiet()

	s.Heal(s.p.Name)
	s.requireRecovery()
	s.requireFailure(<-committing)
	s.switchover(0, s.p.Zone)
	s.insert(1)
	for _, stream := range append(streams, s.tail(s.p, "--after", streams[0].position.String())) {
		stream.requireInserts(101, 101)
	}
}

func TestStreamOutlivesEverySeatsDisk(t *testing.T) {
	s := newStage(t, dev.Options{})
	early, replay := s.caughtUp(s.p), s.audited()
	s.insert(1)
	first := early.line()
	load := s.write(writersIn(3, "a", "b", "c")...)
	for _, node := range []dev.Process{s.p, s.a, s.b} {
		load.progress()
		s.Start(s.Wipe(s.Kill(node.Name)...)...)
		s.WaitWhole()
	}
	load.finish()
	require.NoError(t, replay.Check(t.Context(), patience, nil))
	for _, node := range []dev.Process{s.p, s.a, s.b} {
		require.Equal(t, string(first), string(s.tail(node, "--after", early.position.String()).line()))
	}
}

// mustThrough is must for when another router may be paused.
func (s *stage) mustThrough(router int, sql string) (value string) {
	s.await(sql, func() bool {
		got := once(s.t.Context(), s.URL(router), sql)
		value = got.value
		return got.err == nil
	})
	return value
}

// Each counter's updates count from 1, so a gap or a swap shows.
func TestStreamOfEveryShardSurvivesLostZonesAndItsOwnDeath(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2})
	args := []string{"--url", s.URL(0), "--url", s.URL(1), "--url", s.URL(2), "--shard", "all", "--state", filepath.Join(t.TempDir(), "state")}
	counts, seen := map[int]int{}, map[string]string{}
	take := func(line changes.Line) {
		change, err := line.Decode()
		require.NoError(t, err)
		name := fmt.Sprint(change.Shard, change.Position)
		if earlier, again := seen[name]; again {
			require.Equal(t, earlier, string(line))
			return
		}
		if seen[name] = string(line); change.Op == changes.Update {
			var row struct{ K, N int }
			require.NoError(t, json.Unmarshal(change.After, &row))
			counts[row.K]++
			require.Equal(t, counts[row.K], row.N, "%s", line)
		}
	}
	drain := func(stream *tail) {
		for key := 1; key <= 6; key++ {
			goal, err := strconv.Atoi(s.mustThrough(1, readSQL(key)))
			require.NoError(t, err)
			for counts[key] < goal {
				take(stream.line())
			}
		}
	}

	load := s.write(writersIn(6, "b", "c")...)
	for _, fault := range [][2]func(...string) []string{{s.Kill, s.Start}, {s.Pause, s.Resume}, {s.Cut, s.Heal}} {
		stream := s.command(args...)
		load.progress()
		drain(stream)
		fault[0]("zone:a")
		load.progress()
		drain(stream)
		stream.kill()
		for line, err := stream.read(patience); err == nil; line, err = stream.read(patience) {
			take(line)
		}
		fault[1]("zone:a")
		s.WaitWhole()
	}
	load.finish()
	drain(s.command(args...))
}

func TestStreamAuditOfASaleCanFail(t *testing.T) {
	s := newStage(t, dev.Options{})
	config := onsale.Config{URLs: s.URLs(), Rate: 300, Duration: 2 * time.Second, Events: 2, Connections: 4}
	report, totals, err := audit.RunSale(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, report.Err())
	require.Greater(t, totals.Changes, report.Checkouts.Served)

	// With event triggers off, a rewrite changes rows and the stream says nothing.
	superuser := s.beneath(s.Primary(0))
	config.RecoveryWait, config.Started = 2*several, func(onsale.Sale) {
		assert.NoError(t, superuser.do(`SET event_triggers = off;
			ALTER TABLE onsale_seats ALTER state TYPE text USING replace(state, 'free', 'open')`).err)
	}
	report, _, err = audit.RunSale(t.Context(), config)
	require.NoError(t, err)
	require.ErrorContains(t, report.Err(), string(onsale.WrongStream))
	require.Contains(t, report.Violations[onsale.WrongStream].Examples[0], "is in the replay, but not stored")
}

// No new slot can be made while the write is open, so only the first primary's,
// handed on with its data, can decode what was written just before it was lost.
func TestStreamOutlivesRebuildsBehindAnOpenWrite(t *testing.T) {
	s := newStage(t, dev.Options{})
	stream := s.caughtUp(s.a)
	stream.stop()
	s.beneath(s.p).must("BEGIN; SELECT pg_current_xact_id()")
	for _, node := range []dev.Process{s.a, s.b, s.p} {
		s.insert(10)
		s.Start(s.Wipe(s.Kill(node.Name)...)...)
		s.WaitWhole()
	}
	s.insert(10)
	stream = s.tail(s.a, "--after", stream.position.String())
	stream.requireInserts(101, 140)
	stream.requireQuiet()
}
