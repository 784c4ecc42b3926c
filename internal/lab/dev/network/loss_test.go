package network

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	tcp "zoneproof/internal/socket"
)

func TestLostPacketsAreSentAgainUntilTheHeal(t *testing.T) {
	if err := CanDrop(); err != nil {
		t.Skip(err)
	}
	r := newRig(t, 0)
	raw, callee := r.connect(0, 2)
	caller := tcp.WrapLink(raw)
	lostOf := func(packets int) int {
		_, before := caller.Packets()
		for range packets {
			_, err := caller.Write([]byte{1})
			require.NoError(t, err)
			_, err = io.ReadFull(callee, make([]byte, 1))
			require.NoError(t, err)
		}
		_, after := caller.Packets()
		return int(int32(after - before))
	}
	require.NoError(t, r.Enforce(Rules{}.Isolate([]int{2}, Fault{Loss: 0.1})))
	require.InDelta(t, 22, lostOf(200), 18)
	r.heal([]int{2})
	require.LessOrEqual(t, lostOf(200), 1, "one needless repeat may not have been reported yet")
}
