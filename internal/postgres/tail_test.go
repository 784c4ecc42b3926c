package postgres_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wal"
)

func (s *seat) dataPath(name string) string { return filepath.Join(s.config.Dir, "data", name) }

func (s *seat) segmentPath(at wal.Position) string {
	return filepath.Join(s.Data.WALDir(), wal.SegmentName(at.Epoch, at.LSN))
}

func (s *seat) overwrite(path string, at int64, data []byte) {
	s.t.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(s.t, err)
	_, err = file.WriteAt(data, at)
	require.NoError(s.t, err)
	require.NoError(s.t, file.Close())
}

func (s *seat) overwriteWAL(at wal.Position, data []byte) {
	s.overwrite(s.segmentPath(at), int64(at.LSN%wal.SegmentBytes), data)
}

func (s *seat) read(path string) []byte {
	s.t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(s.t, err)
	return content
}

// lastAside is a file in the folder that was set aside last.
func (s *seat) lastAside(name string) string {
	s.t.Helper()
	aside := s.Quarantine.List()
	require.NotEmpty(s.t, aside)
	return filepath.Join(s.config.Dir, aside[len(aside)-1], name)
}

// A power cut loses one block of WAL that was not yet synced, and keeps a DELETE beyond it.
func TestStandbyReplaysNothingFromBeyondAHole(t *testing.T) {
	t.Parallel()
	p, replicas := newShard(t, 2, map[string]string{"autovacuum": "off"})
	torn, other := replicas[0], replicas[1]
	p.value("SELECT pg_switch_wal()")
	p.insert(10)
	torn.await(p)
	torn.value("SELECT pg_wal_replay_pause()")
	torn.eventually(func() bool { return torn.value("SELECT pg_get_wal_replay_pause_state()") == "paused" })
	hole := p.position()
	hole.LSN += 3 * 8192
	p.insert(1000)
	other.await(p)
	other.settle()
	p.value("DELETE FROM public.t")
	torn.awaitReceived(p)
	p.server.Kill()
	torn.server.Kill()
	torn.overwriteWAL(hole, make([]byte, 4096))
	holed, end := torn.read(torn.segmentPath(hole)), torn.onDisk()

	other.promote(3)
	torn.start()
	require.True(t, wal.IsBlank(torn.read(torn.segmentPath(hole))[end.LSN%wal.SegmentBytes:]))
	require.Equal(t, holed, torn.read(torn.lastAside(filepath.Base(torn.segmentPath(hole)))), "it may have been acknowledged")
	torn.catchUp(other)
	torn.requireRows(1010)
}

// This standby takes no connections, so nobody can see that it waits for the rest of the record.
func TestStandbyFollowsPastATornRecordOfSeveralSegments(t *testing.T) {
	t.Parallel()
	p, replicas := newShard(t, 1, map[string]string{"autovacuum": "off"})
	replica := replicas[0]
	p.overflowSubtransactions()
	replica.await(p)
	require.NoError(t, replica.server.Checkpoint(replica.ctx))
	replica.value("SELECT pg_wal_replay_pause()")
	replica.eventually(func() bool { return replica.value("SELECT pg_get_wal_replay_pause_state()") == "paused" })
	p.value("SELECT pg_logical_emit_message(false, 'long', repeat('x', 3500000), true)")
	last := replica.awaitReceived(p)
	for _, s := range []*seat{p, replica} {
		s.server.Kill()
		require.NoError(t, os.Remove(s.segmentPath(last)))
		require.NoError(t, os.Remove(s.segmentPath(wal.Position{Epoch: last.Epoch, LSN: last.LSN - wal.SegmentBytes})))
	}
	torn, err := replica.Data.HasTail(replica.onDisk())
	require.NoError(t, err)
	require.True(t, torn)

	replica.start()
	torn, err = replica.Data.HasTail(replica.onDisk())
	require.NoError(t, err)
	require.False(t, torn)
	p.start()
	p.promote(3)
	p.insert(10)
	require.NoError(t, p.server.Checkpoint(p.ctx))
	replica.catchUp(p)
	replica.promote(4)
	replica.requireRows(10)
}

func TestWinnerWithAHoleInItsWALKeepsItsData(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, nil)
	p.overflowSubtransactions()
	hole := p.position()
	hole.LSN += 3 * 8192
	p.insert(25_000)
	p.server.Kill()
	p.overwriteWAL(hole, []byte("rot"))
	at := p.onDisk()
	require.Greater(t, at.LSN, hole.LSN+2*wal.SegmentBytes)

	p.start()
	_, err := p.server.Promote(p.ctx, 3, at)
	require.ErrorIs(t, err, wal.ErrInvalid)
	require.Equal(t, at, p.onDisk())
}

// A handover waits for as long as the log seems to go on.
func TestAPromotedLogGoesOnOnlyAsFarAsItWasWritten(t *testing.T) {
	t.Parallel()
	p, replicas := newShard(t, 1, map[string]string{"autovacuum": "off"})
	next := replicas[0]
	p.value("SELECT pg_switch_wal()")
	p.insert(10)
	next.await(p)
	next.promote(3)
	before := next.position()
	next.insert(1)
	next.server.Kill()

	log := wal.Dir(next.Data.WALDir())
	end := next.onDisk()
	for at, want := range map[wal.Position]bool{before: true, {Epoch: 3, LSN: before.LSN.PageStart()}: true, end: false, {Epoch: 3, LSN: end.LSN.PageStart() + 8192}: false} {
		goesOn, err := log.GoesOn(at)
		require.NoError(t, err)
		require.Equal(t, want, goesOn, "at %s of %s", at, end)
	}
}
