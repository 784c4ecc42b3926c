package election_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/election"
	"zoneproof/internal/wal"
)

const self, voter, winner = 0, 1, 2

// settledSeat returns a proven seat in epoch 2, and a message of a peer that is as far.
func settledSeat() (*election.Machine, election.Message) {
	incarnations, position := [election.Seats]uint32{1, 1, 1}, wal.Position{Epoch: 2, LSN: 100}
	m := election.New(election.Config{
		Self: self, Order: election.Order(0), Run: 1, Incarnations: incarnations,
		State: election.State{Epoch: 2, Incarnations: incarnations},
		Mark:  election.Mark{Incarnation: 1, Epoch: 2, Position: position},
	})
	m.Settled(m.Output().Task, position)
	return m, election.Message{
		Stamp: election.Stamp{Run: 2, Sequence: 1}, Incarnations: incarnations, For: election.Nobody,
		Flags: election.Measured | election.Settled | election.Proven, Position: position,
	}
}

// After a cut or a pause, each peer's held messages arrive at their own pace. A
// pre-vote from before the last election must not start another.
func TestABacklogDeposesNobody(t *testing.T) {
	m, old := settledSeat()
	for range 30 {
		m.Tick()
	}
	leading, searching := old, old
	leading.From, leading.Epoch, leading.Phase = winner, 3, election.Leading
	searching.From, searching.Epoch, searching.Phase = voter, 2, election.Searching
	searching.Echo[self] = m.Message().Stamp

	m.Receive(leading) // it has not heard this seat lately, so it is not yet followed
	m.Receive(searching)
	require.LessOrEqual(t, m.Output().State.Epoch, leading.Epoch)
}

// When the whole network pauses, both replicas suspect the leader, and may hear each other first.
func TestABlackoutDeposesOnlyALeaderThatStaysSilent(t *testing.T) {
	m, message := settledSeat()
	hear := func(from election.Seat, phase election.Phase) {
		message.From, message.Epoch, message.Phase, message.Echo[self] = from, 2, phase, m.Message().Stamp
		message.Stamp.Sequence++
		m.Receive(message)
	}
	hear(winner, election.Leading)
	hear(voter, election.Following)
	for range 10 {
		m.Tick()
	}
	hear(voter, election.Searching)
	require.EqualValues(t, 2, m.Output().State.Epoch)
	for range 3 {
		m.Tick()
	}
	require.EqualValues(t, 3, m.Output().State.Epoch)
}
