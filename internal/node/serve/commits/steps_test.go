package commits

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/footprint"
	"zoneproof/internal/owners"
	"zoneproof/internal/wire"
)

func TestInheritedStepHoldsOnlyItsSlice(t *testing.T) {
	gid := wire.WithSlice(wire.NewGID(0, &footprint.Everything), owners.Range{First: 10, Last: 20})
	o := New(2, []string{gid})
	waits := func(hash uint64) bool {
		var uses footprint.Footprint
		uses.AddKey(hash)
		reader := o.arrive(&uses, &owners.Rows{Use: owners.Named, Hashes: owners.Only(hash)}) != nil
		require.Equal(t, reader, o.StepAhead(owners.Only(hash)) != nil)
		return reader
	}
	require.Equal(t, []bool{false, true, true, false}, []bool{waits(9), waits(10), waits(20), waits(21)})
	require.NotNil(t, o.arrive(&footprint.Everything, anyRows))
	o.finished(gid)
	require.False(t, waits(10))
}
