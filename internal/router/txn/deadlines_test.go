package txn

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wire"
)

// scripted is a fakeCluster whose streams give some replies of the test's choosing first.
type scripted struct {
	*fakeCluster
	script []func() (wire.Reply, error)
	// outage is how long each request waits for a primary, and deadlines has that of each wait.
	outage    time.Duration
	deadlines []time.Time
	kept      []byte
}

type scriptedStream struct {
	*fakeStream
	cluster *scripted
}

func onScript(t *testing.T, script ...func() (wire.Reply, error)) (*Coordinator, *scripted) {
	co, fake := onFakeCluster(t)
	c := &scripted{fakeCluster: fake, script: script}
	co.fleet = c
	return co, c
}

func (c *scripted) Primary(_ context.Context, shard int, t *fleet.Ticket) (Stream, error) {
	c.deadlines = append(c.deadlines, t.Deadline())
	time.Sleep(c.outage)
	return scriptedStream{&fakeStream{fakeCluster: c.fakeCluster, shard: shard}, c}, nil
}

func (c *scripted) AddEntries(_ context.Context, _ int, _ []wire.Entry, t fleet.Ticket) error {
	c.deadlines = append(c.deadlines, t.Deadline())
	return nil
}

func (c *scripted) CatalogAfter(context.Context, int, uint64) *catalog.Catalog { return c.view.Held }

func (s scriptedStream) Resume(bool, ...wire.Level) {}
func (s scriptedStream) Cancel()                    {}

func (s scriptedStream) Receive(ctx context.Context) (wire.Reply, error) {
	if c := s.cluster; len(c.script) > 0 {
		next := c.script[0]
		c.script = c.script[1:]
		return next()
	}
	return s.fakeStream.Receive(ctx)
}

func (s scriptedStream) Resolve(context.Context, *fleet.Ticket) wire.Answer {
	return wire.Answer{Fate: s.fate, Output: s.cluster.kept}
}

func replying(reply wire.Reply) func() (wire.Reply, error) {
	return func() (wire.Reply, error) { return reply, nil }
}

func lostAfter(silence time.Duration) func() (wire.Reply, error) {
	return func() (wire.Reply, error) {
		time.Sleep(silence)
		return wire.Reply{}, fleet.ErrLost
	}
}

func TestEntriesShareTheirRequestsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		co, c := onScript(t, replying(wire.Reply{Entries: []wire.Entry{{}}}))
		c.outage = 6 * time.Second
		deadline := time.Now().Add(fleet.MaxWait)
		write(t, co, 0, "a")
		require.NoError(t, co.Commit())
		require.Equal(t, []time.Time{deadline, deadline}, c.deadlines)
	})
}

func TestTheTimeLostOnADeadPrimaryCountsForTheNextShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		co, c := onScript(t, lostAfter(2*time.Second))
		deadline := time.Now().Add(fleet.MaxWait)
		write(t, co, 0, "a")
		write(t, co, 1, "b")
		require.NoError(t, co.Flush())
		require.Equal(t, []time.Time{deadline, deadline, deadline}, c.deadlines)
	})
}
