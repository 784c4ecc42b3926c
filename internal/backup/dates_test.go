package backup_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/backup"
	"zoneproof/internal/backup/restore"
	"zoneproof/internal/backup/store"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/terse"
)

// redate gives another Latest to the first chunk that has a commit from after some time.
func (o *original) redate(after, latest time.Time) {
	s, _, err := store.OpenCluster(o.t.Context(), o.to)
	require.NoError(o.t, err)
	for _, file := range o.files("wal/*") {
		if chunk, _ := backup.ParseChunk(filepath.Base(file)); chunk.Latest > after.UnixMicro() {
			content, err := s.Get(o.t.Context(), o.head().Span.WAL(chunk.Name()))
			require.NoError(o.t, err)
			chunk.Latest = latest.UnixMicro()
			require.NoError(o.t, s.Put(o.t.Context(), o.head().Span.WAL(chunk.Name()), content, 0))
			require.NoError(o.t, os.Remove(file))
			return
		}
	}
	o.t.Fatal("there is no such chunk")
}

func TestNoRestoreStopsAtACommitThatWasDatedInTheFuture(t *testing.T) {
	t.Parallel()
	o := start(t, backup.Source{}, dev.Options{})
	o.kept(o.write(1))
	began := time.Now()
	o.write(2)
	o.kept(time.Now())
	o.write(3)
	time.Sleep(21 * time.Second) // more than clocks may differ by
	last := o.kept(time.Now())
	require.NoError(t, o.Close())
	cut := func(at time.Time) any {
		plan, err := restore.NewPlan(t.Context(), o.to, at)
		require.NoError(t, err)
		return plan.Orders[0].Cut
	}
	without := cut(began)

	o.redate(began, began.Add(time.Hour))
	_, err := restore.NewPlan(t.Context(), o.to, last)
	require.ErrorContains(t, err, "a clock of shard 0 was set back", "nothing tells which date is wrong")

	o.redate(began, began)
	require.Greater(t, cut(began), without, "the seats agreed that the second note was written by then")
}

// datePrefaces gives an After to each chunk that has a commit from after some time. Release 0.3.0 wrote none.
func (o *original) datePrefaces(since, after time.Time) {
	o.editPrefaces(since, func(preface *backup.Preface) { preface.After = after })
}

func (o *original) editPrefaces(since time.Time, edit func(*backup.Preface)) {
	s, _, err := store.OpenCluster(o.t.Context(), o.to)
	require.NoError(o.t, err)
	for _, file := range o.files("wal/*") {
		chunk, whole := backup.ParseChunk(filepath.Base(file))
		if !whole || chunk.Latest <= since.UnixMicro() {
			continue
		}
		name := o.head().Span.WAL(chunk.Name())
		content, err := s.Get(o.t.Context(), name)
		require.NoError(o.t, err)
		preface, data, err := backup.Split(content)
		require.NoError(o.t, err)
		edit(&preface)
		content, err = preface.Join(data)
		require.NoError(o.t, err)
		require.NoError(o.t, s.Put(o.t.Context(), name, content, 0))
	}
}

func TestACommitThatWasDatedInThePastBarsNoEarlierMoment(t *testing.T) {
	t.Parallel()
	o := start(t, backup.Source{}, dev.Options{})
	o.kept(o.write(1))
	quiet := time.Now()
	time.Sleep(21 * time.Second) // more than clocks may differ by
	at := time.Now()
	o.write(2)
	later := o.kept(time.Now())
	o.write(3)
	o.kept(time.Now())
	require.NoError(t, o.Close())
	right, err := restore.NewPlan(t.Context(), o.to, at)
	require.NoError(t, err)

	o.redate(later, quiet)
	plan, err := restore.NewPlan(t.Context(), o.to, at)
	require.NoError(t, err)
	require.Equal(t, right.Orders[0].Cut, plan.Orders[0].Cut)

	o.datePrefaces(time.Time{}, time.Time{})
	t.Run("in backups of 0.3.0", func(t *testing.T) {
		_, err := restore.NewPlan(t.Context(), o.to, at)
		knownbug.Limit(t, "slow-clock-barred-earlier-moments", err, "a clock of shard 0 was set back")
	})
}

func TestACommitCountsAsNoEarlierThanTheSeatsAgreed(t *testing.T) {
	o := startSteady(t, backup.Source{}, 1)
	o.kept(o.write(1))
	began := time.Now()
	o.write(2)
	at := o.kept(time.Now())
	require.NoError(t, o.Close())
	// As if the primary's clock had been an hour behind.
	o.datePrefaces(began, began.Add(time.Hour))
	for _, file := range slices.Backward(o.files("wal/*")) {
		if chunk, _ := backup.ParseChunk(filepath.Base(file)); chunk.Latest > began.UnixMicro() {
			o.redate(time.UnixMicro(chunk.Latest-1), began.Add(time.Hour))
		}
	}
	o.requireRestored(at, 1)
}

func TestWALIsDatedWhileTheStorageIsAway(t *testing.T) {
	o := startSteady(t, backup.Source{}, 1)
	o.kept(o.write(1))
	var first, second time.Time
	o.inAnOutage(func() {
		first = o.write(2)
		time.Sleep(20 * time.Second) // as much as clocks may differ by
		second = time.Now()
		o.write(3)
		o.Unsteady()
		o.switchOver()
	})
	o.kept(time.Now())
	s, _, err := store.OpenCluster(t.Context(), o.to)
	require.NoError(t, err)
	names, err := s.Names(t.Context(), o.head().Span.WAL(""))
	require.NoError(t, err)
	name := names[slices.IndexFunc(names, func(name string) bool {
		chunk, _ := backup.ParseChunk(name)
		return chunk.Latest > second.UnixMicro()
	})]
	content, err := s.Get(t.Context(), o.head().Span.WAL(name))
	require.NoError(t, err)
	preface, _, err := backup.Split(content)
	require.NoError(t, err)
	require.WithinRange(t, preface.After, first, time.Now())
}

func TestARestoreHasNoCommitWithoutAnEarlierOne(t *testing.T) {
	o := startSteady(t, backup.Source{}, 2)
	ids, before := o.idsOf(2, 1), time.Now()
	o.write(int(ids[0][0]))
	at := o.kept(o.write(int(ids[1][0])))
	plan, err := restore.NewPlan(t.Context(), o.to, at, at.Sub(before), 0)
	require.NoError(t, err)
	exact, err := restore.NewPlan(t.Context(), o.to, at)
	require.NoError(t, err)
	skipped := plan.Orders[0].Cut < exact.Orders[0].Cut && plan.Orders[1].Cut == exact.Orders[1].Cut
	knownbug.Expect(t, "restore-depends-on-clocks", terse.Choose(skipped, errors.New("it has only the later"), nil), "only the later")
}
