package commits_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/footprint"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/node/serve/commits"
	"zoneproof/internal/wire"
)

func ofTable(mark uint32) footprint.Footprint {
	return footprint.Footprint{Keys: footprint.Everything.Keys, Tables: footprint.TablesOf(1, []uint32{mark})}
}

func TestAHushHidesOnlyACommitThatItsSnapshotMayLack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s commits.Hushes
		var sent []string
		answer := func(name string) { s.Answer(func() { sent = append(sent, name) }) }
		orders := ofTable(1)

		h := s.Begin(&orders, time.Second)
		s.Write(ofTable(2))()
		answer("after another table's commit")
		require.Len(t, sent, 1)

		s.Write(orders)()
		answer("first")
		answer("second")
		later := s.Begin(&orders, time.Second)
		done := s.Write(orders)
		require.Len(t, sent, 1)
		require.True(t, h.End())
		require.Equal(t, []string{"first", "second"}, sent[1:], "a later hush doesn't add to their wait")
		require.True(t, later.End())

		h = s.Begin(&orders, time.Second)
		answer("beside a commit that began earlier")
		require.Len(t, sent, 3)
		time.Sleep(time.Second)
		synctest.Wait()
		require.Len(t, sent, 4)
		require.False(t, h.End())

		require.NotEqual(t, s.Changes(), s.Changes(), "a commit under way may become visible at any time")
		done()
		require.Equal(t, s.Changes(), s.Changes())
	})
}

// Such a part's transaction can be decided, and be seen on a shard that keeps no hush.
func TestAHushAllowsForAPartThatIsPreparedUnderIt(t *testing.T) {
	o, orders := commits.New(1, nil), ofTable(1)
	h := o.Hushes.Begin(&orders, time.Hour)
	o.Prepared(wire.NewGID(0, &footprint.Everything))
	told := false
	o.Hushes.Answer(func() { told = true })
	var err error
	if told && h.End() {
		err = errors.New("the part held no answer back, and broke no hush")
	}
	knownbug.Expect(t, "bug-order-seen-elsewhere", err)
}
