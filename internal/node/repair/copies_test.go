package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/election"
)

func TestQueueAdmitsAFewAtATime(t *testing.T) {
	queue := Queue(t.TempDir())
	enter := func() func() {
		leave, err := queue.enter()
		require.NoError(t, err)
		return leave
	}
	var leave func()
	for range places {
		leave = enter()
		require.NotNil(t, leave)
		t.Cleanup(leave)
	}
	require.Nil(t, enter())
	leave()
	require.NotNil(t, enter())
}

// shardView is what seat 0 knows.
type shardView struct {
	View
	task  election.Task
	peers [election.Seats]Peer
}

func (v shardView) Task() election.Task          { return v.task }
func (v shardView) Peer(seat election.Seat) Peer { return v.peers[seat] }

func TestOnlyACopyThatNoWriteWaitsForIsPaced(t *testing.T) {
	const taker, epoch = 1, 5
	isPaced := func(kind election.TaskKind, third Peer) bool {
		view := shardView{task: election.Task{Kind: kind, Epoch: epoch}, peers: [...]Peer{{}, {Present: true}, third}}
		return !new(Site).writesWaitFor(view, taker)
	}
	require.True(t, isPaced(election.Lead, Peer{Present: true, FreshIn: epoch}))
	require.True(t, isPaced(election.Follow, Peer{Present: true, Leads: true}), "the giver acknowledges")
	require.False(t, isPaced(election.Lead, Peer{FreshIn: epoch}), "the other replica is gone")
	require.False(t, isPaced(election.Lead, Peer{Present: true}), "it copies too")
	require.False(t, isPaced(election.Lead, Peer{Present: true, FreshIn: epoch - 1}))
}

func TestOnlyAFirstScrubThatASlowLeaderAwaitsIsUrgent(t *testing.T) {
	isUrgent := func(unscrubbed bool, peer Peer) bool {
		peer.Present = true
		return (&Site{Health: &Health{unscrubbed: unscrubbed}}).scrubIsAwaited(shardView{peers: [...]Peer{{}, peer, {}}})
	}
	require.True(t, isUrgent(true, Peer{Leads: true, Slow: true}))
	require.False(t, isUrgent(false, Peer{Leads: true, Slow: true}))
	require.False(t, isUrgent(true, Peer{Leads: true}))
	require.False(t, isUrgent(true, Peer{Slow: true}))
}

func TestProgressGoesByTheRecentPace(t *testing.T) {
	var p Progress
	now, left := time.Now(), int64(9000<<20)
	advance := func(seconds int, pace int64) {
		for range seconds {
			now, left = now.Add(time.Second), left-pace<<20
			p.note("copying", sample{now, left})
		}
	}
	require.Empty(t, p.describe(now))
	advance(1, 0)
	require.Equal(t, "copying, with 9000 MB to go", p.describe(now))
	advance(30, 100)
	require.Equal(t, "copying, with 6000 MB to go, or about 1m0s", p.describe(now))
	advance(40, 10)
	require.Equal(t, "copying, with 5600 MB to go, or about 9m20s", p.describe(now))
	require.Empty(t, p.describe(now.Add(time.Minute)))
}
