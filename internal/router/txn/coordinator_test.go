package txn

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
	"zoneproof/internal/footprint"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/twophase"
	"zoneproof/internal/router/txn/txntest"
	"zoneproof/internal/topology"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// fakeCluster answers every request at once, and logs what it was asked.
type fakeCluster struct {
	Cluster
	view *txntest.View
	log  []string
	// lose counts the requests whose answers it will lose, and fate is what Resolve says of them.
	lose int
	fate wire.Fate
	// refuses is a shard that fails each Prepare, or -1.
	refuses int
}

func (c *fakeCluster) note(format string, args ...any) {
	c.log = append(c.log, fmt.Sprintf(format, args...))
}

func (c *fakeCluster) Topology() *topology.Topology { return c.view.Topology() }
func (c *fakeCluster) Map() *owners.Map             { return c.view.Map() }
func (c *fakeCluster) Shard(i int) fleet.Shard      { return c.view.Shard(i) }
func (c *fakeCluster) LatestVouch(int) uint64       { return 0 }
func (c *fakeCluster) Settled(int) wal.LSN          { return 0 }

func (c *fakeCluster) Primary(_ context.Context, shard int, _ *fleet.Ticket) (Stream, error) {
	return &fakeStream{fakeCluster: c, shard: shard}, nil
}

func (c *fakeCluster) Across([]int, *footprint.Footprint) (string, twophase.Decider) { return "gid", c }
func (c *fakeCluster) Abort(context.Context)                                         { c.note("abort") }

func (c *fakeCluster) Commit(context.Context, *fleet.Ticket, wire.Stamp) (wire.Fate, []wal.LSN) {
	c.note("decide")
	return wire.Applied, []wal.LSN{7, 7}
}

func (c *fakeCluster) Suspend(context.Context, []Stream) func() (wire.Stamp, error) {
	return func() (wire.Stamp, error) { return 0, nil }
}

type fakeStream struct {
	Stream
	*fakeCluster
	shard int
	reply wire.Reply
}

func (s *fakeStream) OnReplica() bool { return false }
func (s *fakeStream) Err() error      { return nil }
func (s *fakeStream) Close()          {}

func (s *fakeStream) Claim(wire.Claim, uint8) (never time.Time) { return never }
func (s *fakeStream) Since() wal.LSN                            { return 0 }

func (s *fakeStream) TellOfClient(time.Duration, bool) {}

func (s *fakeStream) LimitIdling(time.Duration) {}

func (s *fakeStream) Send(r *wire.Request) error {
	s.reply.Misrouted = r.Routing.Use != 0 && s.view.Owners.ShardOf(r.Routing.Hashes.First) != s.shard
	if s.reply.Misrouted {
		s.reply.Outcome, s.reply.Data = wire.Failed, nil
		return nil
	}
	var words []string
	if r.Open != nil && r.Open.Begin != "" {
		words = append(words, r.Open.Begin)
	}
	for _, step := range r.Steps {
		words = append(words, step.SQL)
		s.reply.Wrote = s.reply.Wrote || step.Flags&wire.Writes != 0
	}
	words = append(words, map[wire.End]string{wire.Stay: "stay", wire.Commit: "commit", wire.Rollback: "rollback", wire.Prepare: "prepare"}[r.End])
	s.note("%d: %s", s.shard, strings.Join(words, ", "))
	s.reply.Outcome, s.reply.Data = wire.Done, txntest.Answer(r.Steps)
	if r.End == wire.Prepare && s.shard == s.refuses {
		s.reply.Outcome, s.reply.Data = wire.Failed, pgmsg.Encode(nil, &pgproto3.ErrorResponse{Code: "23505"})
	}
	return nil
}

func (s *fakeStream) Receive(context.Context) (wire.Reply, error) {
	if s.lose > 0 {
		s.lose--
		return wire.Reply{}, fleet.ErrLost
	}
	return s.reply, nil
}

func (s *fakeStream) Resolve(context.Context, *fleet.Ticket) wire.Answer {
	return wire.Answer{Fate: s.fate, Output: s.reply.Data}
}

type noPortals struct{ Portals }

func (noPortals) Serial() uint64 { return 0 }
func (noPortals) Changes() int   { return 0 }
func (noPortals) Revert(int)     {}
func (noPortals) Committing()    {}
func (noPortals) Ended(bool)     {}

func onFakeCluster(t *testing.T) (*Coordinator, *fakeCluster) {
	c := &fakeCluster{view: txntest.NewView(2), refuses: -1}
	state := NewState(t.Context(), c.view, catalog.Role{Name: "app"}, func() bool { return false })
	state.Use(new(Work), new(txntest.Client))
	co := NewShared(c).NewCoordinator(state, noPortals{}, netip.Addr{})
	t.Cleanup(state.Interrupt.Unwatch)
	return co, c
}

func write(t *testing.T, co *Coordinator, shard int, sql string) {
	t.Helper()
	at := &Place{Shard: shard, Catalog: co.Catalog(), Flags: wire.Writes}
	require.NoError(t, co.Enqueue(at, wire.Step{Op: wire.Query, SQL: sql, Flags: at.Flags}, 0))
}

func TestOneShardsTransactionIsOneRequest(t *testing.T) {
	co, c := onFakeCluster(t)
	require.NoError(t, co.Apply(&plan.Plan{Kind: plan.Begin}, ""))
	write(t, co, 1, "a")
	write(t, co, 1, "b")
	require.NoError(t, co.Apply(&plan.Plan{Kind: plan.Commit}, ""))
	require.Equal(t, []string{"1: BEGIN, a, b, commit"}, c.log)
}

func TestLatePartGetsEarlierSavepoints(t *testing.T) {
	co, c := onFakeCluster(t)
	require.NoError(t, co.Apply(&plan.Plan{Kind: plan.Begin}, ""))
	require.NoError(t, co.Apply(&plan.Plan{Kind: plan.Savepoint, Name: "p"}, ""))
	write(t, co, 1, "a")
	require.NoError(t, co.Flush())
	require.Equal(t, []string{`1: BEGIN, SAVEPOINT "p", a, stay`}, c.log)
	require.Equal(t, "T D C:SELECT 1", txntest.Brief(co.Out.Buffer), "the savepoint's output is not the client's")
}

func TestWritersOnTwoShardsCommitOnlyIfBothPrepare(t *testing.T) {
	for refuses, ending := range map[int]string{-1: "decide", 0: "abort", 1: "abort"} {
		co, c := onFakeCluster(t)
		c.refuses = refuses
		write(t, co, 1, "a")
		write(t, co, 0, "b")
		require.Equal(t, refuses >= 0, co.Commit() != nil)
		require.Equal(t, []string{"1: a, stay", "0: b, stay", "0: prepare", "1: prepare", ending}, c.log)
	}
}

func TestLostCommitIsSentAgainOnlyWithProof(t *testing.T) {
	for fate, want := range map[wire.Fate]struct {
		requests int
		output   string
		err      error
	}{
		wire.NotApplied: {2, "T D C:SELECT 1", nil},
		wire.Applied:    {1, "T D C:SELECT 1", nil},
		wire.Unknown:    {1, "", pgmsg.ErrUnknownOutcome},
	} {
		co, c := onFakeCluster(t)
		c.lose, c.fate = 1, fate
		write(t, co, 0, "a")
		require.Equal(t, want.err, co.Commit())
		require.Len(t, c.log, want.requests)
		require.Equal(t, want.output, txntest.Brief(co.Out.Buffer))
	}
}

func TestLostPartIsNeverOpenedAgain(t *testing.T) {
	co, c := onFakeCluster(t)
	write(t, co, 0, "a")
	require.NoError(t, co.Flush())
	c.lose = 1
	write(t, co, 0, "b")
	require.Equal(t, pgmsg.CodeRetry, pgmsg.AsPgError(co.Flush()).Code)
	require.Equal(t, []string{"0: a, stay", "0: b, stay"}, c.log)
}

func TestLastRequestKeepsOnlyPartsThatWrote(t *testing.T) {
	co, _ := onFakeCluster(t)
	flags := []wire.StepFlags{0, wire.Writes}
	require.NoError(t, co.Run(Fan{Shards: []int{0, 1}, Request: func(shard int) Request {
		return Request{Steps: []wire.Step{{Op: wire.Query, SQL: "a", Flags: flags[shard]}}, Last: true}
	}}))
	require.False(t, co.Tx.HasPart(0))
	require.True(t, co.Tx.IsOpen(1))
}
