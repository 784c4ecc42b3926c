package seat

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/election"
)

func TestAMarkOnADiskDoesNotOutliveItsBoot(t *testing.T) {
	dir, mark := t.TempDir(), election.Mark{Incarnation: 1, Epoch: 7}
	open := func(boot bootID) *markPage {
		page, err := openMark(dir, "cluster", "node:0a", boot)
		require.NoError(t, err)
		return page
	}
	require.NotZero(t, currentBoot())
	open(bootID{}).raise(mark)
	require.Equal(t, mark, open(bootID{1}).get(), "an earlier release names no boot")
	require.Equal(t, mark, open(bootID{1}).get())
	require.Zero(t, open(bootID{2}).get())
}
