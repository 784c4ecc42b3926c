package capture_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes/decode"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/knownbug"
)

func (s *shard) onPrimary(sql string) string {
	s.t.Helper()
	value, err := s.beneath(s.Primary(0).Name, sql)
	require.NoError(s.t, err)
	return value
}

func TestAnOpenWriteGivesWayToASecondSlot(t *testing.T) {
	s := startShard(t, nil)
	s.write(10)
	s.awaitLogs(1, nodes...)
	old, replicas, job := s.Primary(0), s.Replicas(0), s.Connect(0)
	_, err := job.Exec(t.Context(), "BEGIN; INSERT INTO t VALUES (-1)")
	require.NoError(t, err)

	s.loseSlot(replicas[0].Name)
	s.write(10)
	s.awaitWhy(replicas[0].Name, "lacks the change stream's slot")
	require.Eventually(t, func() bool { return !s.Process(old.Name).Whole }, patience, poll)
	time.Sleep(3 * time.Second)
	_, err = job.Exec(t.Context(), "INSERT INTO t VALUES (-2)")
	require.NoError(t, err, "two seats can still decode")

	s.loseSlot(replicas[1].Name)
	s.write(10)
	s.WaitWhole()
	_, err = job.Exec(t.Context(), "COMMIT")
	require.ErrorContains(t, err, "40001")

	s.Kill(old.Name)
	s.PrimaryAfter(0, old.Epoch)
	s.AwaitWritable(0, 0)
	s.write(10)
	s.awaitLogs(1, replicas[0].Name, replicas[1].Name)
}

func TestTheLastSlotOutlastsItsSeatsRewind(t *testing.T) {
	s := startShard(t, nil)
	s.write(10)
	s.awaitLogs(1, nodes...)
	old, replicas := s.Primary(0), s.Replicas(0)
	// This keeps the replicas from making slots, and has a row for the stream.
	s.onPrimary("BEGIN; INSERT INTO public.t VALUES (31); PREPARE TRANSACTION 'job'")
	s.loseSlot(replicas[0].Name)
	s.loseSlot(replicas[1].Name)
	s.write(10)
	s.Cut(old.Name)
	_, err := s.beneath(old.Name, "SET synchronous_commit = local; INSERT INTO public.t VALUES (-1)")
	require.NoError(t, err)
	s.Kill(old.Name)
	heir := s.PrimaryAfter(0, old.Epoch)
	s.AwaitWritable(0, 0)
	s.write(10)
	s.onPrimary("COMMIT PREPARED 'job'")
	s.written++
	s.awaitWhy(heir.Name, "waits for a seat that is out of reach")

	s.Heal(old.Name)
	s.Start(old.Name)
	s.write(10)
	s.awaitLogs(1, nodes...)
	require.Contains(t, dev.LogTail(old.Log, 10000), "keeps its own slot through the rewind")
	s.WaitWhole()
	s.await(s.Primary(0).Name, decoding, "1")
}

// loseSlotsInTurn lets no seat make another meanwhile, and then writes ten rows.
func (s *shard) loseSlotsInTurn() (primary dev.Process) {
	release, primary := s.pin(), s.Primary(0)
	for _, p := range append(s.Replicas(0), primary) {
		s.loseSlot(p.Name)
	}
	s.write(10)
	release()
	return primary
}

func TestTheStreamOutlastsTheLossOfItsLastSlot(t *testing.T) {
	s := startShard(t, nil)
	s.write(10)
	s.awaitLogs(1, nodes...)
	primary := s.loseSlotsInTurn()
	var err error
	require.Eventually(t, func() bool {
		if why := s.Process(primary.Name).Why; strings.Contains(why, "has stopped") {
			err = errors.New(why)
		}
		return err != nil || s.keys(primary.DataDir) == "[1 20]"
	}, patience, poll)
	knownbug.Expect(t, "faults-in-turn-stop-the-stream", err, "no seat can decode")
}

// Nothing can end the part, so no slot can be made. Its row is in WAL that the replicas have dropped by then.
func TestTheStreamOutlastsFaultsInTurnBesideAPreparedPart(t *testing.T) {
	s := startShard(t, map[string]string{"wal_keep_size": "0", "max_wal_size": "32MB"})
	s.write(10)
	s.awaitLogs(1, nodes...)
	old, replicas := s.Primary(0), s.Replicas(0)
	s.onPrimary("BEGIN; INSERT INTO public.t VALUES (41); PREPARE TRANSACTION 'job'")
	for range 3 {
		s.onPrimary("SELECT pg_logical_emit_message(false, 'padding', ''), pg_switch_wal(); CHECKPOINT")
	}
	for _, replica := range replicas {
		s.dropSlot(replica.Name)
		s.write(10)
		require.Eventually(t, func() bool { return strings.Contains(dev.LogTail(replica.Log, 10000), "took the primary's slot") }, patience, poll)
		s.WaitWhole()
	}
	s.Kill(old.Name)
	s.Wipe(old.Name)
	s.PrimaryAfter(0, old.Epoch)
	s.AwaitWritable(0, 0)
	s.write(10)
	s.onPrimary("COMMIT PREPARED 'job'")
	s.written++
	s.awaitLogs(1, replicas[0].Name, replicas[1].Name)
}

func TestSavepointsKeepNoNewDiskFromTheStream(t *testing.T) {
	s := startShard(t, nil)
	s.write(10)
	replica, job, plain := s.Replicas(0)[0].Name, s.Connect(0), s.Connect(0)
	_, err := job.Exec(t.Context(), "BEGIN; INSERT INTO t VALUES (-1)"+strings.Repeat("; SAVEPOINT s; UPDATE t SET pad = '' WHERE k = -1; RELEASE s", 100))
	require.NoError(t, err)
	_, err = plain.Exec(t.Context(), "BEGIN; INSERT INTO t VALUES (21)")
	require.NoError(t, err)
	s.Kill(replica)
	s.Wipe(replica)
	s.Start(replica)
	s.write(10)
	s.awaitLogs(1, replica)
	s.WaitWhole()
	_, err = job.Exec(t.Context(), "COMMIT")
	require.ErrorContains(t, err, "40001")
	_, err = plain.Exec(t.Context(), "COMMIT")
	require.NoError(t, err, "it was in nobody's way")
}

func TestAReplicaReplacesASlotThatHasLostItsFile(t *testing.T) {
	s := startShard(t, nil)
	replica := s.Replicas(0)[0]
	// The slot comes to restart at the last landmark before the job, where another transaction was open.
	const landmark = "SELECT pg_log_standby_snapshot(), pg_logical_emit_message(false, 'flush', '', true)"
	release, marked := s.pin(), s.onPrimary("SELECT pg_current_wal_insert_lsn()")
	s.onPrimary(landmark)
	s.onPrimary("BEGIN; INSERT INTO public.t VALUES (1); PREPARE TRANSACTION 'job'")
	release()
	s.onPrimary(landmark)
	s.written++
	s.await(replica.Name, "SELECT pg_replication_slot_advance(slot_name, pg_last_wal_replay_lsn())"+ofSlot+"; SELECT restart_lsn >= '"+marked+"'"+ofSlot, "t")

	files, err := filepath.Glob(filepath.Join(replica.DataDir, "postgres/data/pg_logical/snapshots/*"))
	require.NoError(t, err)
	for _, file := range files {
		require.NoError(t, os.RemoveAll(file))
	}
	require.Eventually(t, func() bool {
		_, _ = s.client.Exec(t.Context(), "COMMENT ON TABLE t IS 'news'")
		return strings.Contains(dev.LogTail(replica.Log, 10000), decode.ErrUnsound.Error())
	}, patience, 10*poll)
	s.onPrimary("COMMIT PREPARED 'job'")
	s.write(10)
	s.WaitWhole()
	s.awaitLogs(1, nodes...)
}

func TestTheStreamOutlastsATransactionThatCrashesItsWalsender(t *testing.T) {
	s := startShard(t, nil)
	s.exec(`CREATE TABLE notes (id int PRIMARY KEY, v text); CREATE TABLE victims (id int);
		CREATE FUNCTION strike() RETURNS int LANGUAGE plpgsql AS 'BEGIN DELETE FROM public.victims; RETURN 1; END';
		CREATE FUNCTION rank(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.strike(); END';
		CREATE INDEX ON notes (public.rank(id))`)
	s.exec("INSERT INTO victims VALUES (1)")
	s.write(10)
	s.awaitLogs(1, nodes...)
	// The transaction goes around the node, which would refuse it, as that of release 0.4.0 did not.
	// The primary's heir is the first to decode it.
	old := s.Primary(0)
	s.stopWalsender()
	s.write(10)
	s.onPrimary("INSERT INTO public.notes SELECT 1, string_agg(md5(g::text), '') FROM generate_series(1, 500) g ON CONFLICT DO NOTHING")
	s.write(10)
	s.Kill(old.Name)
	heir := s.PrimaryAfter(0, old.Epoch)
	s.awaitLogs(1, heir.Name)
	s.Start(old.Name)
	s.WaitWhole()
	s.write(10)
	s.awaitLogs(1, nodes...)
}

func TestANewSlotMissesNoDDLFromWhileItWasMade(t *testing.T) {
	s := startShard(t, nil)
	s.write(1)
	s.awaitLogs(1, nodes...)
	primary := s.Primary(0).Name
	open := func(name, sql string) { s.onPrimary("BEGIN; " + sql + "; PREPARE TRANSACTION '" + name + "'") }
	awaitWaitFor := func(name string) {
		s.await(primary, "SELECT count(*) FROM pg_locks JOIN pg_prepared_xacts ON transaction = transactionid WHERE NOT granted AND gid = '"+name+"'", "1")
	}
	open("first", "SELECT pg_current_xact_id()")
	s.loseSlot(primary)
	awaitWaitFor("first")
	open("second", "SELECT pg_current_xact_id()")
	s.exec("VACUUM FULL t")
	s.onPrimary("COMMIT PREPARED 'first'")
	awaitWaitFor("second")
	open("third", "INSERT INTO public.t VALUES (2)")
	s.onPrimary("COMMIT PREPARED 'second'")
	s.await(primary, "SELECT count(confirmed_flush_lsn)"+ofSlot, "1")
	// This is time enough for the primary to take the stream back.
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(10 * poll) {
		s.exec("UPDATE t SET pad = ''")
	}
	s.onPrimary("COMMIT PREPARED 'third'")
	s.written++
	s.write(10)
	s.awaitLogs(1, nodes...)
	s.await(primary, decoding, "1")
}
