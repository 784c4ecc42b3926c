package mark

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/election"
)

func TestAMarkOnADiskDoesNotOutliveItsBoot(t *testing.T) {
	dir, mark := t.TempDir(), election.Mark{Incarnation: 1, Epoch: 7, Vouch: 9}
	reopen := func(boot bootID) *Page {
		page, err := open(dir, "cluster", "node:0a", boot)
		require.NoError(t, err)
		return page
	}
	require.NotZero(t, currentBoot())
	reopen(bootID{}).Raise(mark)
	require.Equal(t, mark, reopen(bootID{1}).Get(), "an earlier release names no boot")
	require.Equal(t, mark, reopen(bootID{1}).Get())
	require.Zero(t, reopen(bootID{2}).Get())
}

func TestAnEarlierReleasesMarkHasNoVouch(t *testing.T) {
	page, err := Open(t.TempDir(), "cluster", "node:0a")
	require.NoError(t, err)
	page.Raise(election.Mark{Incarnation: 1, Epoch: 7, Vouch: 9})
	page.slots[page.inUse.Load()].epoch = 8
	require.Equal(t, election.Mark{Incarnation: 1, Epoch: 8}, page.Get())
}

func TestAnEarlierReleaseFindsNoMarkOfAPledgedSeat(t *testing.T) {
	page, err := Open(t.TempDir(), "cluster", "node:0a")
	require.NoError(t, err)
	mark := election.Mark{Incarnation: 1, Epoch: 7, Pledge: 42}
	page.Raise(mark)
	require.Equal(t, mark, page.Get())
	theirs := &page.slots[page.inUse.Load()]
	require.NotEqual(t, mark.Incarnation, theirs.incarnation)

	theirs.incarnation, mark.Pledge = mark.Incarnation, 0
	require.Equal(t, mark, page.Get(), "once that release is proven, the pledge is over")
}
