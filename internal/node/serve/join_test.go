package serve_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

type wholeSeat struct{ *seat }

func (s wholeSeat) Report() wire.Report {
	report := s.seat.Report()
	report.Whole = true
	return report
}

// listingAThird lists a shard that has yet to join.
func listingAThird(t *testing.T) func(*serve.Config) {
	return func(config *serve.Config) {
		next := twoShards().Next()
		next.AddShard([topology.Zones]topology.Seat{{Address: "127.0.0.1:7", Incarnation: 1}, {Address: "127.0.0.1:8", Incarnation: 1}, {Address: "127.0.0.1:9", Incarnation: 1}})
		require.NoError(t, config.Topology.Offer(next))
		config.Seat = wholeSeat{config.Seat.(*seat)}
	}
}

func (n *node) join(op wire.JoinOp) wire.Answer {
	return n.call(wire.Call{Join: &wire.JoinCall{Op: op, Part: "a try", Shard: 2}})
}

func TestWritesAreCheckedDuringAJoin(t *testing.T) {
	n := startNode(t, 4, listingAThird(t))
	n.awaitSteady()
	require.Empty(t, n.join(wire.BeginJoin).Moved.Failure)
	require.False(t, n.goesUnchecked())
	n.join(wire.AbandonJoin)
	n.awaitSteady()
}

func TestAJoinTakesNoVersionThatAVouchMayHaveLost(t *testing.T) {
	n := startNode(t, 4, listingAThird(t))
	require.NoError(t, schema.RetireVersions(t.Context(), n.admin, time.Now()))
	n.seat.become(wire.Primary)
	require.Eventually(t, func() bool { return n.join(wire.BeginJoin).Unavailable && n.currentStatus().LeastCatalog > 0 }, patience, moment)
}

func TestAJoinSpreadsNoStoppedSequence(t *testing.T) {
	n := startNode(t, 4, listingAThird(t))
	require.NoError(t, n.admin.Exec(t.Context(), "SET event_triggers = off; CREATE SEQUENCE public.numbers; ALTER SEQUENCE public.numbers OWNER TO pg_database_owner").Close())
	require.NoError(t, schema.StopSequences(t.Context(), n.admin))
	require.Contains(t, n.join(wire.BeginJoin).Moved.Failure, "set them first: public.numbers")
}
