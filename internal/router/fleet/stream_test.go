package fleet_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/link"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wire"
)

func TestStreamCreditsOnlyWhatItsReaderHasPassedOn(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		n := cl.nodes[0][b]
		s, request := cl.send(wire.Commit)
		require.EqualValues(t, 2, request.Open.Epoch)
		require.Equal(t, fleet.MaxWait, request.Open.Patience)
		require.NotZero(t, request.Tag)

		n.reply(wire.Reply{Stream: request.Stream, Data: []byte("first")})
		n.reply(wire.Reply{Stream: request.Stream, Data: []byte("second")})
		for _, want := range []string{"first", "second"} {
			require.Empty(t, n.credits)
			reply, err := s.Receive(t.Context())
			require.NoError(t, err)
			require.Equal(t, want, string(reply.Data))
		}
		require.Equal(t, wire.Credit{Stream: request.Stream, Bytes: len("first")}, <-n.credits)

		n.reply(wire.Reply{Stream: request.Stream, Outcome: wire.Done})
		n.kill()
		reply, err := s.Receive(t.Context())
		require.NoError(t, err, "an outcome that arrived outlives its link")
		require.Equal(t, wire.Done, reply.Outcome)
	})
}

func TestCancelAndCloseReachOnlyWhatIsOpen(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		n := cl.nodes[0][b]
		s, request := cl.send(wire.Stay)
		s.Cancel()
		require.Equal(t, wire.Cancel{Stream: request.Stream}, <-n.cancels)
		n.reply(wire.Reply{Stream: request.Stream, Outcome: wire.Failed})
		s.Cancel()
		s.Close()
		s.Close()
		require.Equal(t, wire.Cancel{Stream: request.Stream, Abandon: true}, <-n.cancels)

		s, request = cl.send(wire.Commit)
		n.reply(wire.Reply{Stream: request.Stream, Outcome: wire.Done})
		s.Close()
		synctest.Wait()
		require.Empty(t, n.cancels)
	})
}

func TestIdleStreamThatWasAbortedSendsNothingMore(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		n := cl.nodes[0][b]
		s, request := cl.send(wire.Stay)
		n.reply(wire.Reply{Stream: request.Stream, Outcome: wire.Done})
		require.NoError(t, s.Err())
		n.reply(wire.Reply{Stream: request.Stream, Outcome: wire.Aborted, Reason: "idle while blocking"})

		err := s.Send(&wire.Request{End: wire.Commit})
		require.ErrorIs(t, err, fleet.ErrNotSent)
		require.ErrorContains(t, err, "idle while blocking")
		require.Equal(t, wire.NotApplied, s.Resolve(t.Context(), ticket()).Fate)
	})
}

func TestHigherEpochEndsOldStreamsAtOnce(t *testing.T) {
	for name, news := range map[string]wire.Status{"from its primary": primary(3), "from a replica": replica(3)} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, cl *cluster) {
				sent, _ := cl.send(wire.Commit)
				unsent, err := cl.Primary(t.Context(), 0, ticket())
				require.NoError(t, err)
				cl.nodes[0][b].muted.Store(true)

				start := time.Now()
				cl.nodes[0][c].become(news)
				_, err = sent.Receive(t.Context())
				require.ErrorIs(t, err, fleet.ErrLost)
				require.Zero(t, time.Since(start))
				require.ErrorIs(t, unsent.Send(&wire.Request{Open: &wire.Open{}}), fleet.ErrNotSent)
				require.Equal(t, news.Role == wire.Primary, cl.Shard(0).Led)
			})
		})
	}
}

func TestSilentNodeEndsItsStreams(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		s, _ := cl.send(wire.Stay)
		time.Sleep(time.Minute)
		require.NoError(t, s.Err(), "a slow statement is not silence")

		cl.nodes[0][b].muted.Store(true)
		start := time.Now()
		_, err := s.Receive(t.Context())
		require.ErrorIs(t, err, fleet.ErrLost)
		require.ErrorIs(t, err, link.ErrSilent)
		require.Less(t, time.Since(start), 400*time.Millisecond)
	})
}

func TestStalledPrimaryCannotHoldACommitForEver(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		n, held := cl.nodes[0][b], ticket()
		s, _ := cl.send(wire.Commit)
		n.answerWith(func(wire.Call) *wire.Answer { return nil })
		n.become(wire.Status{Role: wire.Primary, Epoch: 2})

		_, err := s.Receive(t.Context())
		require.ErrorIs(t, err, fleet.ErrLost)
		require.Equal(t, wire.Unknown, s.Resolve(t.Context(), held).Fate)
		require.Less(t, time.Since(held.Arrived), 10*time.Second)
		require.EqualValues(t, 2, n.dials.Load(), "it was asked on a new link, which then stayed up")
	})
}

func TestResolveFollowsFailoversUntilOneAnswers(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		nodes, known := cl.nodes[0], primary(2)
		known.Durable = 100
		nodes[b].become(known)
		s, request := cl.send(wire.Commit)
		require.Equal(t, wire.Unknown, s.Resolve(t.Context(), ticket()).Fate, "the commit is still running")
		known.Durable = 200
		nodes[b].become(known)
		nodes[b].kill()

		var asked wire.Resolve
		nodes[c].answerWith(func(wire.Call) *wire.Answer { return nil })
		nodes[a].answerWith(func(call wire.Call) *wire.Answer {
			if call.Catalog != nil { // a new primary of shard 0 makes the router ask any node for it
				return serveCatalog(1)(call)
			}
			asked = *call.Resolve
			return &wire.Answer{Fate: wire.Applied, Output: []byte("row"), Durable: 300}
		})
		resolved := later(func() wire.Answer { return s.Resolve(t.Context(), ticket()) })
		nodes[c].become(primary(3))
		nodes[a].become(holding(4))

		answer := <-resolved
		require.Equal(t, wire.Applied, answer.Fate)
		require.Equal(t, "row", string(answer.Output))
		require.Equal(t, wire.Resolve{Tag: request.Tag, Since: 100}, asked)
	})
}

func TestResolveGivesUpWithinTenSeconds(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		held := ticket()
		s, _ := cl.send(wire.Commit)
		time.Sleep(3 * time.Second)
		cl.nodes[0][b].kill()
		require.Equal(t, wire.Unknown, s.Resolve(t.Context(), held).Fate)
		require.InDelta(t, 9.5, time.Since(held.Arrived).Seconds(), 0.4)
	})
}
