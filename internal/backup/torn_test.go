package backup_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/backup"
	"zoneproof/internal/backup/restore"
	"zoneproof/internal/backup/store"
	"zoneproof/internal/control/controltest"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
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

	t.Run("with a commit of release 0.3.1, which logged no causes", func(t *testing.T) {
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

// Shard 0's second span has a transaction only in its base backup, and shard 1's clocks put its cut before that.
func TestARestoreAfterAGapIsWholeOrRefused(t *testing.T) {
	o := startSteady(t, backup.Source{}, 2)
	ids := o.idsOf(2, 3)
	o.write(int(ids[0][0]))
	early := o.kept(o.write(int(ids[1][0])))
	o.exec(fmt.Sprintf("INSERT INTO notes VALUES (%d), (%d)", ids[0][1], ids[1][1]))
	o.kept(time.Now())
	o.burnWAL()

	s, _, err := store.OpenCluster(t.Context(), o.to)
	require.NoError(t, err)
	first := o.head()
	o.Kill("router:0", "router:1", "router:2")
	var second backup.Head
	require.Eventually(t, func() bool {
		if second = o.head(); second.Span == first.Span { // the primary may overwrite this before it has read it
			second.System++
			assert.NoError(t, s.PutHead(t.Context(), second))
		}
		return second.Span != first.Span && second.Moments().To != 0
	}, controltest.Patience, 100*time.Millisecond)
	at := second.Moments().To.Time()
	require.Eventually(t, func() bool {
		_, other, err := s.Newest(t.Context(), 1)
		return err == nil && wire.MomentOf(at).In(other.Moments())
	}, controltest.Patience, 100*time.Millisecond)

	_, err = restore.NewPlan(t.Context(), o.to, at)
	require.ErrorContains(t, err, "no router has reached every shard")
	_, err = restore.PlanShard(t.Context(), o.to, 0, at)
	require.NoError(t, err)

	o.Start("router:0", "router:1", "router:2")
	o.kept(time.Now())
	require.NoError(t, o.Close())
	second = o.head()
	o.requireRestored(at, slices.Sorted(slices.Values([]int64{ids[0][0], ids[0][1], ids[1][0], ids[1][1]}))...)

	requireRefused := func(t *testing.T) {
		_, err := restore.NewPlan(t.Context(), o.to, at, 0, at.Sub(early))
		require.ErrorContains(t, err, "part of a transaction from before the backups begin")
	}
	t.Run("begun by release 0.4.0", func(t *testing.T) {
		old := second
		old.Anchor = nil
		require.NoError(t, s.PutHead(t.Context(), old))
		requireRefused(t)
	})
	t.Run("with no earlier span", func(t *testing.T) {
		require.NoError(t, s.PutHead(t.Context(), second))
		require.NoError(t, s.RemoveFolder(t.Context(), string(first.Span)))
		requireRefused(t)
	})
}
