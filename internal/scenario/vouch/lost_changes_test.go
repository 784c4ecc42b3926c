package vouch

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/wal"
)

// followed is what a consumer has got of shard 0.
type followed struct {
	// keys are those inserted, as ranges.
	keys     []int
	text     string
	position string
}

// follow reads until the end of the transaction or snapshot that has a key, or an error that is not worth a retry.
func (c *cluster) follow(router int, after string, until int) (got followed, refusal error) {
	c.t.Helper()
	c.AwaitWritable(router, 0)
	conn := c.Connect(router)
	got.position = after
	c.eventually(func() error {
		for !strings.HasSuffix(got.text, `"last":true}`+"\n") || !strings.Contains(got.text, fmt.Sprintf(`"key":{"k":%d}`, until)) {
			var lines string
			if refusal = conn.QueryRow(c.t.Context(), "SELECT * FROM zoneproof.changes(0, $1)", got.position).Scan(&got.position, &lines); refusal != nil {
				if pgsql.State(refusal) == "40001" {
					return refusal
				}
				return nil
			}
			if got.take(lines); lines == "" {
				return fmt.Errorf("the stream has only %v", got.keys)
			}
		}
		return nil
	})
	return got, refusal
}

func (f *followed) take(lines string) {
	f.text += lines
	for line := range strings.Lines(lines) {
		var k int
		_, rest, _ := strings.Cut(line, `"op":"insert","key":`)
		if _, err := fmt.Sscanf(rest, `{"k":%d}`, &k); err != nil {
			continue
		}
		if len(f.keys) == 0 || f.keys[len(f.keys)-1] != k-1 {
			f.keys = append(f.keys, k, k)
		}
		f.keys[len(f.keys)-1] = k
	}
}

func (c *cluster) insert(first, last int) {
	c.await(fmt.Sprintf("INSERT INTO t SELECT generate_series(%d, %d) ON CONFLICT DO NOTHING", first, last))
}

// insertAndLog inserts the keys up to one, and returns the position of its line, once every seat's log has it.
func (c *cluster) insertAndLog(last int) (position string) {
	c.WaitWhole()
	c.insert(1, last)
	for _, p := range append(c.Replicas(0), c.Primary(0)) {
		c.eventually(func() error {
			files, _ := filepath.Glob(filepath.Join(p.DataDir, "changes", "*.log"))
			for _, file := range files {
				if text, _ := os.ReadFile(file); strings.Contains(string(text), fmt.Sprintf(`"key":{"k":%d}`, last)) {
					return nil
				}
			}
			return fmt.Errorf("the log of %s lacks key %d", p.Name, last)
		})
	}
	got, err := c.follow(0, "", last)
	require.NoError(c.t, err)
	lines := slices.Collect(strings.Lines(got.text))
	return string(changes.Line(lines[len(lines)-1]).PositionText())
}

// Two seats return with old disks, and then the third with the change log of the lost writes.
func TestTheStreamHasNoGapAfterAVouch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.await("ALTER TABLE t ADD IF NOT EXISTS pad text")
	c.insert(1, 10)
	returned, err := c.follow(0, "", 10)
	require.NoError(t, err)
	kept := c.insertAndLog(10)
	away, old := c.Primary(0), c.Replicas(0)
	for _, p := range old {
		c.eventually(func() error { return c.beneath(p, "SELECT 1 / count(*) FROM public.t") })
		c.Kill(p.Name)
		c.SaveDisk(p.Name)
		c.Start(p.Name)
		c.WaitWhole()
	}
	c.insert(100_001, 110_000)
	lost, err := c.follow(strings.Index("abc", away.Zone), kept, 110_000)
	require.NoError(t, err)

	c.Kill(away.Name, old[0].Name, old[1].Name)
	c.vouchForOldDisks(old)
	c.insert(11, 20)
	c.Start(away.Name)
	c.WaitWhole()
	c.insert(21, 40_000) // the WAL passes the lost position
	c.await("INSERT INTO t VALUES (40001, repeat('x', 2000000)) ON CONFLICT DO NOTHING")

	var texts []string
	for router := range 3 {
		_, err := c.follow(router, lost.position, 40_001)
		assert.Equal(t, "72000", pgsql.State(err), "router %d", router)
		for _, after := range []string{returned.position, kept} { // as a call gives it, and as a line does
			got, err := c.follow(router, after, 40_001)
			require.NoError(t, err)
			require.Equal(t, []int{11, 40_001}, got.keys, "router %d after %s", router, after)
			texts = append(texts, got.text)
		}
	}
	require.True(t, len(slices.Compact(texts)) == 1, "the seats' lines differ")
	first := string(changes.Line(texts[0]).PositionText())
	require.Greater(t, first, lost.position, "a consumer would take new lines for repeats")

	snapshot, err := c.follow(0, "snapshot", 40_001)
	require.NoError(t, err)
	require.Greater(t, string(changes.Line(snapshot.text).PositionText()), first)
	c.Start(c.Kill("primary:0")...)
	c.WaitWhole()
	c.insert(40_002, 40_002)
	for after, keys := range map[string][]int{first: {12, 40_002}, snapshot.position: {40_002, 40_002}} {
		got, err := c.follow(0, after, 40_002)
		require.NoError(t, err)
		require.Equal(t, keys, got.keys)
	}
}

func (c *cluster) vouchForOldDisks(old []dev.Process) {
	c.RollBack(old[0].Name, old[1].Name)
	c.Start(old[0].Name, old[1].Name)
	c.vouchFor(old...)
}

func (c *cluster) vouchFor(seats ...dev.Process) {
	for _, p := range seats {
		c.eventually(func() error {
			_, err := c.operator.Vouch(c.t.Context(), 0, p.Zone)
			return err
		})
	}
}

// loseAnEpoch gives the primary a tail of WAL that no replica has, and takes it away. The other two elect, and write
// key 100. Then one is left dead, and the other with its disk from before, ready to start. Consumers had the positions.
// The operator's router forgets the epoch, so a vouch gives its number again.
func (c *cluster) loseAnEpoch(takeAway func(...string) []string) (deposed, old, away dev.Process, kept, lost string) {
	kept = c.insertAndLog(10)
	replicas := c.Replicas(0)
	deposed, old, away = c.Primary(0), replicas[0], replicas[1]
	c.Kill(old.Name, away.Name)
	c.SaveDisk(old.Name)
	require.NoError(c.t, c.beneath(deposed, "SELECT pg_logical_emit_message(false, 'tail', repeat('x', 4000000), true)"))
	takeAway(deposed.Name)
	c.Start(old.Name, away.Name)
	c.insert(100, 100)
	got, err := c.follow(strings.Index("abc", away.Zone), kept, 100)
	require.NoError(c.t, err)
	away.Epoch = c.Primary(0).Epoch
	c.awaitSavedCatalog()
	c.Kill(old.Name, away.Name)
	c.Start(c.Kill("router:0")...)
	c.RollBack(old.Name)
	c.LoseMark(old.Name)
	return deposed, old, away, kept, got.position
}

// checkStream writes key 11, brings the absent seat back, and writes key 12.
func (c *cluster) checkStream(away dev.Process, kept, lost string) error {
	c.insert(11, 11)
	c.Start(away.Name)
	c.WaitWhole()
	c.insert(12, 12)
	for router := range 3 {
		if got, err := c.follow(router, lost, 12); pgsql.State(err) != "72000" {
			return errors.Join(fmt.Errorf("router %d gives %v after a lost position", router, got.keys), err)
		}
		if got, err := c.follow(router, kept, 12); err != nil || !slices.Equal(got.keys, []int{11, 12}) {
			return errors.Join(fmt.Errorf("router %d gives %v", router, got.keys), err)
		}
	}
	return nil
}

func TestTheStreamHasNoGapAfterAVouchForADeposedPrimary(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	deposed, old, away, kept, lost := c.loseAnEpoch(c.Kill)
	c.Start(deposed.Name, old.Name)
	c.vouchFor(old)
	require.NoError(t, c.checkStream(away, kept, lost))
}

// The primary never learns that it was deposed, and the old disk can follow it with no election.
func TestTheStreamHasNoGapAfterAVouchBesideADeposedPrimary(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	deposed, old, away, kept, lost := c.loseAnEpoch(c.Cut)
	c.Heal(deposed.Name)
	c.Start(old.Name)
	c.vouchFor(old)
	require.NoError(t, c.checkStream(away, kept, lost))
}

const awaitNoObstacle = "WHILE (pg_stat_file('obstacle', true)).size IS NOT NULL LOOP PERFORM pg_sleep(0.1); END LOOP;"

// beforeEachRecord has a winner run some PL/pgSQL before it records a vouch.
func (c *cluster) beforeEachRecord(code string) {
	require.NoError(c.t, c.beneath(c.Primary(0), `ALTER FUNCTION zoneproof.define_constant RENAME TO define_unhindered;
		CREATE FUNCTION zoneproof.define_constant(name text, value anyelement) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			`+code+`
			PERFORM zoneproof.define_unhindered(name, value);
		END $$`))
}

// awaitObstructed returns the epoch in which a winner waits at the obstacle.
func (c *cluster) awaitObstructed(winner dev.Process) (epoch wal.Epoch) {
	c.eventually(func() error {
		return c.beneath(winner, "SELECT 1 / count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	})
	timelines, err := filepath.Glob(filepath.Join(winner.DataDir, "postgres/data/pg_wal/*.history"))
	require.NoError(c.t, err)
	_, err = fmt.Sscanf(filepath.Base(slices.Max(timelines)), "%08X", &epoch)
	require.NoError(c.t, err)
	return epoch
}

// Then all three seats elect, and the winner's WAL has the highest epoch.
func TestAVouchIsRecordedThoughItsWinnerRebootsFirst(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	obstacle := filepath.Join(c.Primary(0).DataDir, "postgres/data/obstacle")
	c.beforeEachRecord(awaitNoObstacle)
	deposed, old, away, kept, lost := c.loseAnEpoch(c.Kill)
	require.NoError(t, os.WriteFile(obstacle, nil, 0o600))
	for epoch := wal.Epoch(0); epoch <= away.Epoch; {
		c.Start(deposed.Name, old.Name)
		c.vouchFor(old)
		epoch = c.awaitObstructed(deposed)
		c.Kill(deposed.Name, old.Name)
	}
	c.LoseMark(deposed.Name, old.Name)
	require.NoError(t, os.Remove(obstacle))
	c.LoseMark(away.Name) // so the winner needs its vote, which speaks of another epoch with a number that the winner has used
	c.Start(deposed.Name, old.Name, away.Name)
	require.NoError(t, c.checkStream(away, kept, lost))
}

// The winner stalls at a segment of WAL before the record, which has become a pipe, so its replica gets only what is before that.
func TestAVouchIsRecordedThoughItsWinnerDiesWhileSendingIt(t *testing.T) {
	t.Parallel()
	t.Run("for a rebooted seat", func(t *testing.T) { loseTheWinner(t, false) })
	t.Run("for a disk that is known to be old", func(t *testing.T) { loseTheWinner(t, true) })
}

func loseTheWinner(t *testing.T, lossy bool) {
	c := startCluster(t, 1)
	c.await("CREATE SEQUENCE IF NOT EXISTS tickets")
	c.beforeEachRecord(`IF name = 'eras' AND (pg_stat_file('obstacle', true)).size IS NOT NULL THEN
		PERFORM pg_switch_wal();
		PERFORM pg_logical_emit_message(false, 'gap', '');
		PERFORM pg_switch_wal();
		` + awaitNoObstacle + `
	END IF;`)
	kept := c.insertAndLog(10)
	replicas := c.Replicas(0)
	away, winner, replica := c.Primary(0), replicas[0], replicas[1]
	c.Kill(replica.Name)
	c.insert(11, 11) // so the winner has more WAL
	c.Kill(winner.Name)
	c.SaveDisk(winner.Name)
	c.Start(winner.Name)
	c.insert(100, 100)
	lost, err := c.follow(strings.Index("abc", away.Zone), kept, 100)
	require.NoError(t, err)

	c.Kill(away.Name, winner.Name)
	c.RollBack(winner.Name)
	if !lossy {
		c.LoseMark(winner.Name)
		c.awaitSavedCatalog()
		c.Start(c.killWithSightings(everyRouter...)...) // which would show that the disk is old
	}
	obstacle := filepath.Join(winner.DataDir, "postgres/data/obstacle")
	require.NoError(t, os.WriteFile(obstacle, nil, 0o600))
	c.Start(winner.Name, replica.Name)
	c.vouchFor(winner)
	segments, err := filepath.Glob(filepath.Join(winner.DataDir, fmt.Sprintf("postgres/data/pg_wal/%08X[0-9A-F]*", uint32(c.awaitObstructed(winner)))))
	require.NoError(t, err)
	gap := segments[1]
	require.NoError(t, errors.Join(os.Remove(gap), syscall.Mkfifo(gap, 0o600), os.Remove(obstacle)))
	c.eventually(func() error {
		return c.beneath(replica, fmt.Sprintf(`SELECT 1 / count(*) FROM pg_split_walfile_name('%s')
			WHERE pg_last_wal_receive_lsn() - '0/0' >= segment_number * pg_size_bytes(current_setting('wal_segment_size'))`, filepath.Base(gap)))
	})
	c.Kill(winner.Name, replica.Name)

	c.Start(replica.Name, away.Name)
	c.insert(12, 12)
	require.Error(t, c.beneath(c.Primary(0), "SELECT 1 / count(*) FROM public.t WHERE k = 100"), "the write is lost")
	got, err := c.follow(strings.Index("abc", replica.Zone), lost.position, 12)
	require.Equal(t, "72000", pgsql.State(err), "the stream gives %v after a lost position", got.keys)
	err = c.beneath(c.Primary(0), "SELECT zoneproof.stopped_sequences()")
	require.Equal(t, lossy, err == nil, "whether the sequences are stopped: %v", err)

	for _, p := range []dev.Process{replica, away} { // or its next election would record the vouch again
		c.eventually(func() error {
			if _, err := os.Stat(filepath.Join(p.DataDir, "vouch.json")); err == nil {
				return fmt.Errorf("%s still keeps the vouch", p.Name)
			}
			return nil
		})
	}
}

func TestATrueVouchRefusesNoConsumer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.WaitWhole()
	c.vouchFor(c.Replicas(0)...)
	c.Start(c.Kill("primary:0")...)
	c.insert(1, 1)
	require.Error(t, c.beneath(c.Primary(0), "SELECT zoneproof.eras()"), "a vouch for seats on duty has decided nothing")

	c.WaitWhole()
	primary, replicas := c.Primary(0), c.Replicas(0)
	c.Kill(replicas[0].Name)
	c.insert(2, 2)
	got, err := c.follow(strings.Index("abc", primary.Zone), "snapshot", 2) // its position may be past every log
	require.NoError(t, err)
	c.Kill(primary.Name)
	c.LoseMark(primary.Name)
	c.Start(primary.Name)
	c.vouchFor(primary)
	c.insert(3, 3)
	got, err = c.follow(0, got.position, 3)
	require.NoError(t, err)
	require.Equal(t, []int{3, 3}, got.keys)
}

// asAnEarlierReleases takes from a disk what only this release writes. After a rollback, the file of eras stays as it was.
func (c *cluster) asAnEarlierReleases(p dev.Process, eras []byte) {
	var state map[string]json.RawMessage
	statePath, erasPath := filepath.Join(p.DataDir, "seat.json"), filepath.Join(p.DataDir, "changes-eras.json")
	text, err := os.ReadFile(statePath)
	require.NoError(c.t, errors.Join(err, json.Unmarshal(text, &state)))
	delete(state, "inherited")
	text, err = json.Marshal(state)
	require.NoError(c.t, errors.Join(err, os.WriteFile(statePath, text, 0o600), os.Remove(erasPath)))
	if eras != nil {
		require.NoError(c.t, os.WriteFile(erasPath, eras, 0o600))
	}
}

// Neither voter's log says of which epoch it is: first with no file of eras, and then with one from before a rollback.
func TestATrueVouchRefusesNoConsumerOfAnEarlierReleasesLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	var eras []byte
	for _, key := range []int{1, 3} {
		position := c.insertAndLog(key)
		primary, replicas := c.Primary(0), c.Replicas(0)
		c.Kill(replicas[1].Name) // or the other two might begin an election
		c.Kill(primary.Name, replicas[0].Name)
		for _, p := range []dev.Process{primary, replicas[0]} {
			c.asAnEarlierReleases(p, eras)
			c.LoseMark(p.Name)
			c.Start(p.Name)
		}
		c.vouchFor(primary, replicas[0])
		c.insert(key+1, key+1)
		got, err := c.follow(0, position, key+1)
		require.NoError(t, err)
		require.Equal(t, []int{key + 1, key + 1}, got.keys)

		if eras == nil {
			c.Start(replicas[1].Name)
			c.WaitWhole()
			eras, err = os.ReadFile(filepath.Join(primary.DataDir, "changes-eras.json"))
			require.NoError(t, err)
			c.Start(c.Kill("primary:0")...)
		}
	}
}

// The deposed primary's tail covers the lost position, and so does the log beside the old disk's WAL.
func TestAnEarlierReleasesLogProvesNoWALOfAnOlderEpoch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	deposed, old, away, _, lost := c.loseAnEpoch(c.Kill)
	c.asAnEarlierReleases(away, nil)
	c.asAnEarlierReleases(deposed, nil)
	require.NoError(t, os.RemoveAll(filepath.Join(old.DataDir, "changes")))
	require.NoError(t, os.CopyFS(filepath.Join(old.DataDir, "changes"), os.DirFS(filepath.Join(away.DataDir, "changes"))))
	require.NoError(t, errors.Join(os.Remove(filepath.Join(old.DataDir, "changes-eras.json")),
		os.Rename(filepath.Join(away.DataDir, "seat.json"), filepath.Join(old.DataDir, "seat.json"))))
	c.Start(deposed.Name, old.Name)
	c.vouchFor(old)
	c.insert(11, 11)
	got, err := c.follow(0, lost, 11)
	require.Equal(t, "72000", pgsql.State(err), "the stream gives %v after a lost position", got.keys)
}

// The vouch clears the disk's note that it is old, so it must outlive a reboot as that note would have.
func TestAVouchIsRecordedThoughItsSeatRebootsBeforeTheElection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.insertAndLog(1)
	wiped, replicas := c.Primary(0), c.Replicas(0)
	old, stale := replicas[0], replicas[1]
	c.Kill(old.Name)
	c.SaveDisk(old.Name)
	c.Start(old.Name)
	c.WaitWhole()
	c.Kill(stale.Name)
	c.insert(2, 2)
	c.Kill(wiped.Name, old.Name)
	c.Wipe(wiped.Name)
	c.RollBack(old.Name)
	c.Start(old.Name)
	c.vouchFor(old)
	c.eventually(func() error {
		var state struct{ Lost bool }
		text, err := os.ReadFile(filepath.Join(old.DataDir, "seat.json"))
		if err = errors.Join(err, json.Unmarshal(text, &state)); err == nil && state.Lost {
			return errors.New("the disk still counts as old")
		}
		return err
	})
	c.Kill(old.Name)
	c.LoseMark(old.Name)
	c.Start(old.Name, wiped.Name, stale.Name)
	c.insert(3, 3)
	require.NoError(t, c.beneath(c.Primary(0), "SELECT zoneproof.eras()"))
}
