package backup_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/backup"
	"zoneproof/internal/backup/restore"
	"zoneproof/internal/backup/store"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/terse"
)

// One shard is cut so long before a transaction that a plan reads neither its prepare there, nor its commit on the other.
func TestARestoreIsWholeOrRefusedWhateverTheClocksSay(t *testing.T) {
	o := startSteady(t, backup.Source{}, 2)
	ids := o.idsOf(2, 6)
	onEach := func(i int) time.Time {
		o.write(int(ids[0][i]))
		return o.kept(o.write(int(ids[1][i])))
	}
	early := onEach(0)
	time.Sleep(time.Until(early.Add(21 * time.Second))) // a plan reads on for 20 s, and to the end of that chunk
	onEach(1)
	shortHead := o.head()
	o.exec(fmt.Sprintf("INSERT INTO notes VALUES (%d), (%d)", ids[0][2], ids[1][2]))
	soon := o.kept(time.Now())
	time.Sleep(time.Until(onEach(3).Add(31 * time.Second))) // it reads back for 30 s, and to the chunk before that
	late := onEach(4)
	require.NoError(t, o.Close())

	cuts := func(at time.Time, ahead ...time.Duration) *restore.Plan {
		plan, err := restore.NewPlan(t.Context(), o.to, at, ahead...)
		require.NoError(t, err)
		return plan
	}
	without := cuts(soon, soon.Sub(early), 0).Orders[1].Cut
	for _, at := range []time.Time{soon, late} {
		require.Greater(t, cuts(at).Orders[1].Cut, without)
		require.Equal(t, without, cuts(at, at.Sub(early), 0).Orders[1].Cut)
		require.Less(t, cuts(at, 0, at.Sub(early)).Orders[0].Cut, cuts(soon).Orders[0].Cut)
	}
	conn := devtest.Start(t, dev.Options{Shards: 2, Routers: 1, Restore: cuts(late, 0, late.Sub(early))}).Connect(0)
	require.ElementsMatch(t, []int64{ids[0][0], ids[1][0], ids[0][1]}, readNotes(t, conn))

	t.Run("with a commit from before causes were kept", func(t *testing.T) {
		whole := cuts(late, 0, late.Sub(early)).Orders[0].Cut
		o.editPrefaces(time.Time{}, func(preface *backup.Preface) { preface.Causes = nil })
		torn := cuts(late, 0, late.Sub(early)).Orders[0].Cut > whole
		knownbug.Expect(t, "restore-depends-on-clocks", terse.Choose(torn, errors.New("only shard 0 has its part"), nil), "only shard 0")
	})

	// Shard 0's backups end before the transaction, at a time that its clocks put much later.
	s, _, err := store.OpenCluster(t.Context(), o.to)
	require.NoError(t, err)
	shortHead.Through = late
	require.NoError(t, s.PutHead(t.Context(), shortHead))
	_, err = restore.NewPlan(t.Context(), o.to, soon)
	require.ErrorContains(t, err, "whose part on shard 0 lies past that shard's backups")
}
