package postgres_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/postgres/verify"
	"zoneproof/internal/wal"
)

// zero blanks a file, and returns a way to undo that.
func (s *seat) zero(name string) (undo func()) {
	path := s.dataPath(name)
	sound := s.read(path)
	s.overwrite(path, 0, make([]byte, len(sound)))
	return func() { s.overwrite(path, 0, sound) }
}

func TestRebuiltSeatWritesItsOwnConstantFiles(t *testing.T) {
	t.Parallel()
	for way, rebuild := range map[string]func(former, primary *seat){"rewind": rewind, "copy": copyReusing} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			former, primary := diverge(t)
			primary.zero("PG_VERSION")
			require.NoError(t, os.WriteFile(primary.dataPath("postgresql.auto.conf"), []byte("?"), 0o600))
			rebuild(former, primary)
			former.start()
			former.catchUp(primary)
			former.requireRows(30)
		})
	}
}

func TestCopyBlamesThePrimaryForADamagedSmallFile(t *testing.T) {
	t.Parallel()
	primary, _ := newShard(t, 0, quiet)
	primary.value("BEGIN; INSERT INTO public.t VALUES (1); PREPARE TRANSACTION 'p'")
	primary.value("CHECKPOINT")
	s := newSeat(t, quiet)
	for _, name := range []string{
		"pg_wal/" + wal.HistoryName(2), "pg_twophase/" + entries(t, primary.dataPath("pg_twophase"))[0], datadir.SlotPath(datadir.HorizonSlot),
	} {
		undo := primary.zero(name)
		require.ErrorIs(t, s.copy(s.ctx, primary.Dial), verify.ErrDamagedSource, name)
		undo()
	}
	s.copyFrom(primary)
}

// A seat that returns from an old epoch asks its leader for each later history.
func TestCopyHasTheHistoriesOfEarlierEpochs(t *testing.T) {
	t.Parallel()
	primary, _ := newShard(t, 0, quiet)
	for _, epoch := range []wal.Epoch{3, 5} {
		primary.crashAndStart()
		primary.promote(epoch)
	}
	s := newSeat(t, quiet)
	s.copyFrom(primary)
	for _, epoch := range []wal.Epoch{2, 3, 4, 5} {
		theirs, err := wal.Dir(primary.Data.WALDir()).History(epoch)
		require.NoError(t, err)
		require.Equal(t, theirs.Text(), string(s.read(filepath.Join(s.Data.WALDir(), wal.HistoryName(epoch)))))
	}
}

// A power cut in a checkpoint can leave the file empty. Once that checkpoint has ended, replay no longer prepares the transaction.
func TestATornFileOfAPreparedTransactionGoesOnlyIfReplayPreparesThatAgain(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, quiet)
	writer := p.session(postgres.Superuser)
	name := "pg_twophase/" + pgtest.Value(t, writer, "BEGIN; INSERT INTO public.t VALUES (1); SELECT upper(lpad(to_hex(txid_current()), 16, '0'))")
	p.value("CHECKPOINT")
	pgtest.Query(t, writer, "PREPARE TRANSACTION 'p'")
	tear := func() {
		p.server.Kill()
		require.NoError(t, os.WriteFile(p.dataPath(name), nil, 0o644))
	}
	tear()
	p.start()
	p.promote(3)
	require.Equal(t, "p", p.value("SELECT gid FROM pg_prepared_xacts"))

	p.value("CHECKPOINT")
	tear()
	require.NoError(t, p.Data.PrepareRecovery(p.ctx))
	require.FileExists(t, p.dataPath(name))
}
