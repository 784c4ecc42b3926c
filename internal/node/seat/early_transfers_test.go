package seat

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/election"
	"zoneproof/internal/wal"
)

func TestALogThatKeepsGrowingMakesOneTransferATick(t *testing.T) {
	var g transfers
	var sent []int
	began, end := time.Now(), wal.Position{Epoch: 2}
	for ms := range 200 {
		end.LSN++
		if g.admit(end, began.Add(time.Duration(ms)*time.Millisecond)) {
			sent = append(sent, ms)
		}
	}
	require.Equal(t, []int{0, 1, 2, 3, 50, 100, 150}, sent)
	require.True(t, g.admit(end, began.Add(4*election.TickInterval)), "the last was only put off")
	require.False(t, g.admit(end, began.Add(time.Hour)), "and goes once")
}
