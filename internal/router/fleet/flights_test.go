package fleet_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wire"
)

type readChange func(*wire.Request, *fleet.Ticket)

// read asks zone a's replica for one row, and waits until the router has sent all that it will.
func (cl *cluster) read(changes ...readChange) *fleet.Stream {
	t := ticket()
	r := &wire.Request{
		Open: &wire.Open{Role: "shop", Scope: wire.OneKey, Key: 7}, Catalog: 1, End: wire.Commit,
		Steps: []wire.Step{{Op: wire.Bind, SQL: "SELECT state FROM seats WHERE id = $1", Values: []byte{7}}, {Op: wire.Execute}},
	}
	for _, change := range changes {
		change(r, t)
	}
	s := cl.Replica(0, t)
	require.NoError(cl.t, s.Send(r))
	time.Sleep(17 * time.Millisecond) // longer than any read lingers
	synctest.Wait()
	return s
}

func sharable(r wire.Request, data string) wire.Reply {
	return wire.Reply{Stream: r.Stream, Outcome: wire.Done, Data: []byte(data), Sharable: true}
}

func withToken(r *wire.Request, _ *fleet.Ticket) { r.Open.After, r.Open.Session = 100, 5 }

// inFlight runs a test while a read is under way, of a statement that the replica has vouched for.
func inFlight(t *testing.T, test func(t *testing.T, cl *cluster, n *node, leader *fleet.Stream, sent wire.Request)) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		n := cl.nodes[0][a]
		cl.read(withToken)
		n.reply(sharable(<-n.requests, "old"))
		leader := cl.read()
		test(t, cl, n, leader, <-n.requests)
	})
}

func requireData(t *testing.T, s *fleet.Stream, want string) []byte {
	reply, err := s.Receive(t.Context())
	require.NoError(t, err)
	require.Equal(t, want, string(reply.Data))
	return reply.Data
}

func TestIdenticalReplicaReadsShareOneInFlight(t *testing.T) {
	inFlight(t, func(t *testing.T, cl *cluster, n *node, leader *fleet.Stream, sent wire.Request) {
		require.EqualValues(t, 100, sent.Open.After, "the replica must check every token that may join")
		plain, holder := cl.read(), cl.read(withToken)
		require.Empty(t, n.requests)
		require.EqualValues(t, 2, cl.Shard(0).Joined)
		n.reply(sharable(sent, "free"))
		for _, s := range []*fleet.Stream{leader, plain, holder} {
			clear(requireData(t, s, "free")) // each may change its own
		}

		cl.read()
		require.Len(t, n.requests, 1, "no answer is kept")
	})
}

func TestAReadThatCouldGetAnotherAnswerGoesAlone(t *testing.T) {
	for name, change := range map[string]readChange{
		"role": func(r *wire.Request, _ *fleet.Ticket) { r.Open.Role = "other" },
		"setting": func(r *wire.Request, _ *fleet.Ticket) {
			r.Open.Settings = []wire.Setting{{Name: "app.tenant", Value: "1"}}
		},
		"value":    func(r *wire.Request, _ *fleet.Ticket) { r.Steps[0].Values = []byte{8} },
		"type":     func(r *wire.Request, _ *fleet.Ticket) { r.Steps[0].ParamTypes = []uint32{23} },
		"catalog":  func(r *wire.Request, _ *fleet.Ticket) { r.Catalog++ },
		"block":    func(r *wire.Request, _ *fleet.Ticket) { r.Open.Begin = "BEGIN READ ONLY" },
		"token":    func(r *wire.Request, _ *fleet.Ticket) { r.Open.After = 101 },
		"has seen": func(_ *wire.Request, t *fleet.Ticket) { t.Heard = time.Now() },
		"late":     func(*wire.Request, *fleet.Ticket) { time.Sleep(40 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			inFlight(t, func(t *testing.T, cl *cluster, n *node, _ *fleet.Stream, sent wire.Request) {
				s := cl.read(change)
				require.Len(t, n.requests, 1)
				n.reply(sharable(sent, "free"))
				n.reply(sharable(<-n.requests, "sold"))
				requireData(t, s, "sold")
			})
		})
	}
}

func TestATokenThatWasReachedDuringAFlightDoesNotJoinIt(t *testing.T) {
	inFlight(t, func(t *testing.T, cl *cluster, n *node, _ *fleet.Stream, _ wire.Request) {
		newer := func(r *wire.Request, _ *fleet.Ticket) { r.Open.After = 200 }
		cl.read(newer)
		n.reply(sharable(<-n.requests, "sold"))
		cl.read(newer)
		require.Len(t, n.requests, 1)
	})
}

func TestJoinersAskForThemselvesUnlessTheAnswerIsVouchedFor(t *testing.T) {
	for name, reply := range map[string]*wire.Reply{
		"not vouched": {Outcome: wire.Done, Data: []byte("noon")},
		"failed":      {Outcome: wire.Failed, Sharable: true},
		"in parts":    {Outcome: wire.More, Sharable: true},
		"stale":       {Outcome: wire.NeedsPrimary},
		"abandoned":   nil,
	} {
		t.Run(name, func(t *testing.T) {
			inFlight(t, func(t *testing.T, cl *cluster, n *node, leader *fleet.Stream, sent wire.Request) {
				joiner, gone := cl.read(withToken), cl.read()
				if gone.Close(); reply == nil {
					leader.Close()
				} else {
					reply.Stream = sent.Stream
					n.reply(*reply)
				}
				synctest.Wait()
				require.Len(t, n.requests, 1)
				own := <-n.requests
				require.Equal(t, sent.Steps, own.Steps)
				require.EqualValues(t, 100, own.Open.After)
				require.EqualValues(t, 5, own.Open.Session)
				n.reply(sharable(own, "own"))
				requireData(t, joiner, "own")
			})
		})
	}
}

func TestACanceledJoinerDisturbsNobody(t *testing.T) {
	inFlight(t, func(t *testing.T, cl *cluster, n *node, leader *fleet.Stream, sent wire.Request) {
		joiner := cl.read()
		joiner.Cancel()
		own := <-n.requests
		require.Equal(t, wire.Cancel{Stream: own.Stream}, <-n.cancels)
		n.reply(sharable(sent, "free"))
		n.reply(wire.Reply{Stream: own.Stream, Outcome: wire.Failed, Data: []byte("canceled")})
		requireData(t, leader, "free")
		requireData(t, joiner, "canceled")
	})
}

func TestJoinersAreLostWithTheirLink(t *testing.T) {
	inFlight(t, func(t *testing.T, cl *cluster, n *node, _ *fleet.Stream, _ wire.Request) {
		joiner := cl.read()
		n.kill()
		_, err := joiner.Receive(t.Context())
		require.ErrorIs(t, err, fleet.ErrLost)
	})
}

func TestReadsThatNoNodeVouchesForNeverWaitForEachOther(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		n := cl.nodes[0][a]
		cl.read()
		n.reply(wire.Reply{Stream: (<-n.requests).Stream, Outcome: wire.Done})
		cl.read()
		cl.read()
		require.Len(t, n.requests, 2)
	})
}
