package election_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/election"
)

// condemn has the other seats take a verdict that this one's zone is lost, whatever the truth. Each hears it late, or not at all.
func (h *host) condemn() {
	for _, seat := range h.seat.Peers() {
		if n := h.seats[seat].node; n != nil && h.chance(90) {
			n.later(h.between(0, pick(h.world, []millis{2, tick, longestFault})), func() { n.heedVerdict(h.seat) })
		}
	}
}

// heedVerdict leaves out the seat's own check that the leader is late.
func (n *node) heedVerdict(seat election.Seat) {
	if n.machine.Follows(seat) {
		n.disconnected(seat)
	}
}

func TestFalseVerdictsLoseNothing(t *testing.T) {
	elections := 0
	for seed := range uint64(200) {
		w := newWorld(seed, int(seed%6), nil)
		require.Empty(t, catch(func() {
			w.serveClients()
			w.runUntil(recoveryLimit, w.whole)
			others := [][]func(*host){nil, {(*host).cutOneWay, (*host).cutLink, (*host).deafen}, {(*host).pause, (*host).stallDisk}, {(*host).isolate}}
			before := w.counts.Elections
			w.strike(append(others[seed%4], (*host).condemn, (*host).condemn), stormTime)
			if seed%4 == 0 {
				elections += w.counts.Elections - before
			}
			w.run(longestFault)
			w.heal()
			w.checkProgress()
		}), "seed %d", seed)
	}
	require.Greater(t, elections, 10, "verdicts alone must have deposed some living leaders")
}

func TestAVerdictBringsAnElectionAtOnceButOnlyIfBothSeatsTakeIt(t *testing.T) {
	for seed := range uint64(30) {
		w := newWorld(seed, int(seed%6), nil)
		w.serveClients()
		require.True(t, w.runUntil(recoveryLimit, w.whole))
		w.run(1000)
		old := w.leader()
		peers := old.seat.Peers()
		w.seats[peers[seed%2]].node.heedVerdict(old.seat)
		w.run(1000)
		require.Equal(t, old.Epoch, w.highestEpoch(), "seed %d", seed)

		old.isolateFor(longestFault)
		w.run(tick)
		for _, seat := range peers {
			w.seats[seat].node.heedVerdict(old.seat)
		}
		require.True(t, w.runUntil(tick, func() bool { return w.highestEpoch() > old.Epoch }), "seed %d", seed)
	}
}
