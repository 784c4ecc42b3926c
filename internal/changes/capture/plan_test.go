package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// seat has a log from floor to flushed, and a slot unless confirmed is zero.
func seat(floor, flushed, confirmed wal.LSN) state {
	s := state{Epoch: 5, Confirmed: confirmed, Xmin: relfile.XID(confirmed)}
	if flushed != 0 {
		s.Floor, s.Flushed = changes.Reached(floor), changes.Reached(flushed)
	}
	return s
}

func leading(s state) state {
	s.Leads = true
	return s
}

func absent(s state) state {
	s.Epoch = 0
	return s
}

func TestChoose(t *testing.T) {
	able, slotless, late, empty := seat(8, 800, 720), seat(8, 800, 0), seat(8, 800, 880), seat(0, 0, 880)
	for name, c := range map[string]struct {
		own, a, b state
		want      plan
	}{
		"a primary decodes":                   {leading(able), state{}, state{}, plan{source: ownSlot}},
		"a replica copies the primary's log":  {able, able, leading(able), plan{source: peerLog, peer: 1}},
		"it waits to hear from the primary":   {able, able, absent(leading(able)), plan{}},
		"it decodes for one with no slot":     {able, leading(slotless), able, plan{source: ownSlot}},
		"which copies its log":                {leading(late), absent(able), able, plan{source: peerLog, peer: 1}},
		"a longer log is worth copying":       {leading(late), seat(8, 840, 0), slotless, plan{source: peerLog}},
		"a new seat takes the primary's":      {empty, able, leading(able), plan{source: refill, peer: 1}},
		"or first one that goes further back": {empty, able, leading(seat(640, 800, 720)), plan{source: refill}},
		"unless that one ends too early":      {empty, able, leading(seat(960, 1600, 1200)), plan{source: refill, peer: 1}},
		"a seat left behind decodes":          {able, leading(seat(960, 1600, 1200)), state{}, plan{source: ownSlot}},
		"or uses the other replica's":         {late, leading(seat(960, 1600, 1200)), seat(8, 1600, 0), plan{source: peerLog, peer: 1}},
		"or gives up its own":                 {late, leading(seat(960, 1600, 1200)), state{}, plan{source: refill}},
		"an absent seat might still help":     {leading(late), slotless, absent(able), plan{source: stranded}},
		"no seat can":                         {leading(late), slotless, empty, plan{source: lost}},
		"only a primary gives up":             {late, leading(slotless), slotless, plan{}},
	} {
		require.Equal(t, c.want, view{own: c.own, peers: [2]state{c.a, c.b}}.choose(c.own.Flushed), name)
	}
}

func TestASlotAdvancesOnlyOverWhatTwoSeatsHold(t *testing.T) {
	releasable := func(own, a, b state) wal.LSN { return view{own: own, peers: [2]state{a, b}}.releasable() }
	require.Zero(t, releasable(seat(8, 800, 80), state{}, state{}))
	require.EqualValues(t, 640, releasable(seat(8, 800, 80), seat(8, 640, 160), seat(8, 320, 240)))
	require.EqualValues(t, 800, releasable(seat(8, 800, 80), seat(8, 960, 160), state{}))
}

func TestTheHorizonWaitsForAnAbsentSeatOnlySoLong(t *testing.T) {
	horizon := func(a, b state) relfile.XID { return view{own: state{Epoch: 5}, peers: [2]state{a, b}}.horizon() }
	old, recent, far := state{Epoch: 5, Xmin: 800}, state{Epoch: 5, Xmin: 900}, state{Epoch: 5, Xmin: 900 + relfile.HorizonPatience}
	require.Zero(t, horizon(state{}, state{}))
	require.Equal(t, old.Xmin, horizon(recent, old))
	require.Equal(t, old.Xmin, horizon(far, old))
	for _, unknown := range []state{{}, {Epoch: 5}, absent(old), absent(recent)} {
		require.EqualValues(t, 3, horizon(recent, unknown))
		require.Equal(t, recent.Xmin, horizon(far, unknown))
	}
}

func TestTheBrakeHardensWithTheLag(t *testing.T) {
	for lag, want := range map[wal.LSN]time.Duration{0: 0, 100: 0, 200: brakeStep, 400: 9 * brakeStep, 1500: hardestBrake} {
		require.Equal(t, want, brakeFor(lag, 1600), lag)
	}
}
