package vouch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/election"
	"zoneproof/internal/wal"
)

func TestOnlyAProvenSeatWithNoVouchAnswersForTheSteps(t *testing.T) {
	proven, unproven := []election.Vote{{Seat: 1, Proven: true}}, []election.Vote{{Seat: 1}, {Seat: 2}}
	for _, c := range []struct {
		own, voter wal.Epoch
		votes      []election.Vote
		answers    bool
	}{{5, 0, proven, true}, {0, 5, proven, true}, {0, 0, proven, false}, {0, 4, proven, false}, {5, 5, unproven, false}} {
		evidence := Evidence{Own: Durable{Unvouched: c.own}, Voters: [election.Seats]Durable{1: {Unvouched: c.voter}, 2: {Unvouched: 5}}}
		require.Equal(t, c.answers, evidence.hasUnvouched(Winner{Proof: election.Proof{Epoch: 5, Votes: c.votes}}), "%+v", c)
	}
}

func TestAVoterOfTheSameEraAnswersForAWinnerThatWasStillReplaying(t *testing.T) {
	history := wal.History{{Epoch: 2, LSN: 200}, {Epoch: 3, LSN: 900}}
	vouched := changes.Eras{{Start: 200, Base: 1 << 40}}
	for _, c := range []struct {
		kin         bool
		eras        changes.Eras
		base, known wal.LSN
	}{{true, nil, 0, 800}, {false, nil, 0, 100}, {true, vouched, 1 << 40, 800}, {true, vouched, 0, 100}} {
		evidence := Evidence{Own: Durable{Durable: wal.Position{Epoch: 2, LSN: 100}}}
		evidence.Voters[1] = Durable{Durable: wal.Position{Epoch: 3, LSN: 800}, Era: c.base}
		votes := []election.Vote{{Seat: 1, Position: history[1], Kin: c.kin}}
		require.Equal(t, c.known, evidence.knownDurable(Winner{History: history, Proof: election.Proof{Votes: votes}}, c.eras), "%+v", c)
	}
}
