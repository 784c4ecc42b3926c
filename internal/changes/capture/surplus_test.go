package capture

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/wal"
)

func TestWhatTheStreamNeeds(t *testing.T) {
	slotAt := func(restart wal.LSN) state {
		return state{Epoch: 2, Restart: restart, Confirmed: restart, Flushed: changes.Position{Commit: 100}}
	}
	leading := func(s state) state { s.Leads = true; return s }
	needed := func(own state, peers ...state) wal.LSN { return view{own: own, peers: [2]state(peers)}.needed() }

	require.EqualValues(t, 30, needed(leading(slotAt(30)), slotAt(10), slotAt(20)))
	require.EqualValues(t, 30, needed(slotAt(10), slotAt(20), leading(slotAt(30))))
	require.EqualValues(t, 10, needed(slotAt(20), slotAt(10), leading(slotAt(200))), "either replica may decode for that primary")
	require.Zero(t, needed(leading(slotAt(200)), slotAt(200), state{Restart: 10}), "no seat in reach can decode")
	require.Zero(t, needed(slotAt(10), slotAt(20), state{}), "nobody leads")
	require.Zero(t, needed(state{}, leading(slotAt(30)), slotAt(20)), "between terms")
}

func TestAllowance(t *testing.T) {
	const limit = 100
	var a allowance
	require.False(t, a.spent(1000, 0, limit), "a seat that has just started")
	require.True(t, a.spent(1101, 1090, limit))
	require.False(t, a.spent(5000, 1090, limit), "the stream needs it all")
	require.False(t, a.spent(5100, 5090, limit), "the other slots have yet to follow")
	require.True(t, a.spent(5101, 5090, limit))
	require.False(t, a.spent(9000, 0, limit), "it may have come to need it all since the last look")
	require.True(t, a.spent(9101, 0, limit))
}
