package holds

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/chans"
	"zoneproof/internal/owners"
)

func TestHoldOutlastsOnlyTheSlicesWriters(t *testing.T) {
	var h Holds
	var inside, keyless, beside, late Writer
	require.Nil(t, h.Enter(&inside, owners.Only(10)))
	require.Nil(t, h.Enter(&keyless, owners.All))
	require.Nil(t, h.Enter(&beside, owners.Only(9)))

	hold := h.Begin(owners.Range{First: 10, Last: 20}, Everybody)
	require.Nil(t, h.Enter(&inside, owners.Only(20)), "it could never end")
	require.Nil(t, h.Enter(&beside, owners.Only(21), owners.Only(1)))
	require.NotNil(t, h.Enter(&beside, owners.Only(15)), "its hashes now surround the slice, but it is not awaited")
	lifted := h.Enter(&late, owners.All)
	require.Equal(t, lifted, h.Ahead(owners.Only(20)))

	h.Leave(&inside)
	h.Leave(&late)
	require.False(t, chans.Closed(hold.Outlasted()))
	h.Leave(&keyless)
	require.True(t, chans.Closed(hold.Outlasted()))
	require.NotNil(t, h.Enter(&inside, owners.Only(10)))

	require.False(t, chans.Closed(lifted))
	hold.Lift()
	require.True(t, chans.Closed(lifted))
	require.Nil(t, h.Enter(&late, owners.All))
}

func TestLesserHoldsLetSomePass(t *testing.T) {
	for keeps, kept := range map[Keeps][2]bool{Nobody: {false, false}, Newcomers: {true, false}, Everybody: {true, true}} {
		var h Holds
		var older Writer
		require.Nil(t, h.Enter(&older, owners.All))
		hold := h.Begin(owners.Only(1), keeps)
		require.Equal(t, kept, [2]bool{h.Enter(&Writer{}, owners.All) != nil, h.Enter(&Writer{Midway: true}, owners.All) != nil})
		require.False(t, chans.Closed(hold.Outlasted()))
		h.Leave(&older)
		require.True(t, chans.Closed(hold.Outlasted()))
	}
}
