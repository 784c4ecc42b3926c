package txn

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/resume"
	"zoneproof/internal/router/txn/txntest"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// fakeDoor is a cluster whose primaries were learned of at one time, and a Carrier whose last bookmark was sent at another.
type fakeDoor struct {
	*fakeCluster
	learned, bookmarked time.Time
	left                error
	arrived, born       time.Time
	// leaderless is a shard with no primary, if it is not zero.
	leaderless int
}

func (d *fakeDoor) Shard(shard int) fleet.Shard {
	return fleet.Shard{Admitting: shard == 0 || shard != d.leaderless}
}

func (d *fakeDoor) Amend(resume.State) { d.note("amend") }
func (d *fakeDoor) Announce(state resume.State, _ []byte) {
	d.note("announce, unknown %t", state.Flags.Has(resume.Unknown))
}
func (d *fakeDoor) Await() error                       { return d.left }
func (d *fakeDoor) Bookmarked() (time.Time, time.Time) { return d.bookmarked, d.bookmarked }

func (d *fakeDoor) Primary(ctx context.Context, shard int, t *fleet.Ticket) (Stream, error) {
	stream, err := d.fakeCluster.Primary(ctx, shard, t)
	d.arrived, d.born = t.Arrived, t.Born
	return claimedStream{stream, d.learned}, err
}

type claimedStream struct {
	Stream
	learned time.Time
}

func (s claimedStream) Claim(wire.Claim, uint8) time.Time { return s.learned }

func behindFakeDoor(t *testing.T, d *fakeDoor) (*Coordinator, *Carried) {
	d.fakeCluster = &fakeCluster{view: txntest.NewView(2), refuses: -1}
	state := NewState(t.Context(), d.view, catalog.Role{Name: "app"}, func() bool { return false })
	state.Use(new(Work), new(txntest.Client))
	co := NewShared(d).NewCoordinator(state, noPortals{}, netip.Addr{})
	t.Cleanup(state.Interrupt.Unwatch)
	require.NoError(t, co.Start(Login{AdminOnly: true}))
	return co, co.Carry(d)
}

func TestACommitIsSentOnlyWhereTheDoorsBookmarkWouldFenceIt(t *testing.T) {
	const commit = "1: a, commit"
	before, after := time.Now(), time.Now().Add(time.Second)
	for name, c := range map[string]struct {
		door fakeDoor
		log  []string
	}{
		"an ordinary one waits for nothing":              {fakeDoor{learned: before, bookmarked: after}, []string{commit}},
		"a primary that is newer may have no fence":      {fakeDoor{learned: after, bookmarked: before}, []string{"amend", commit}},
		"so it gets nothing of a session that has left":  {fakeDoor{learned: after, bookmarked: before, left: ErrRouterLost}, []string{"amend"}},
		"a primary of the last release can fence no tag": {fakeDoor{bookmarked: after}, []string{"announce, unknown true", commit}},
	} {
		co, carried := behindFakeDoor(t, &c.door)
		carried.AtRest(false)
		write(t, co, 1, "a")
		require.Equal(t, c.door.left == nil, co.Commit() == nil, name)
		require.Equal(t, c.log, c.door.log, name)
	}
}

func TestWhatASessionHasSeenMovesWithIt(t *testing.T) {
	first, from := behindFakeDoor(t, new(fakeDoor))
	floor := time.Now().Add(time.Hour).UnixMicro() // as the shards' clocks may be
	first.AdoptFloor(floor)
	first.token.Cover(0, 70)
	from.hear(1, &wire.Reply{Shown: 90})
	state, keeps := from.AtRest(false), from.Keeps(nil)

	door := &fakeDoor{leaderless: 1}
	second, to := behindFakeDoor(t, door)
	for _, keep := range keeps {
		require.NoError(t, to.Adopt(keep.Key[0], keep.Key[1:], keep.Value))
	}
	to.Restore(state)
	require.Equal(t, wal.LSN(70), second.token.After(0))
	require.Equal(t, wal.LSN(90), second.token.AfterSights(1, "a replica"))
	require.Equal(t, floor, second.NotBefore(wire.Stay))

	to.Arrived(time.Now().Add(-8 * time.Second))
	write(t, second, 1, "a")
	require.NoError(t, second.Flush())
	require.GreaterOrEqual(t, time.Since(door.arrived), 8*time.Second, "rule 13's time counts from the first router")

	third, forged := behindFakeDoor(t, new(fakeDoor))
	forged.Restore(resume.State{Floor: floor, Flags: resume.Explicit, Modes: resume.Modes{Isolation: "serializable; COMMIT"}})
	require.Equal(t, floor, third.NotBefore(wire.Commit), "no request runs before a shard has judged the floor")
	require.Equal(t, "BEGIN", third.Tx.begin(third.Tx.opening))
	require.Error(t, forged.Adopt(resume.KeptSettings, nil, []byte("\x00zoneproof.pid\x001\x00")))
	third.Catalog().Groups = []catalog.Group{{Name: "postgres", Members: []string{"dba"}, Operator: true}}
	require.NoError(t, forged.Adopt(resume.KeptSettings, nil, []byte("\x00ROLE\x00postgres\x00")))
	require.Error(t, third.CheckRole(third.Settings()), "a door's word for a role lets no statement run")
	_, err := third.Acting()
	require.Error(t, err)
}

func TestALongStatementHasTimeLeftOnTheNextRouter(t *testing.T) {
	door := new(fakeDoor)
	co, carried := behindFakeDoor(t, door)
	carried.Arrived(time.Now().Add(-time.Minute))
	began := time.Now()
	write(t, co, 1, "a")
	require.NoError(t, co.Flush())
	require.Less(t, began.Sub(door.arrived), fleet.MaxWait)
}

func TestARepeatedCommitTellsItsShardsTime(t *testing.T) {
	co, carried := behindFakeDoor(t, new(fakeDoor))
	ahead := time.Date(time.Now().Year()+2, 1, 1, 0, 0, 0, 0, time.UTC)
	carried.Arrived(time.Now())
	carried.Repeat(resume.Verdict{Shard: 1, Finding: wire.Finding{Fate: wire.Applied, Shape: wire.Shape{Steps: 1}, Output: commitTag, Time: ahead.UnixMicro()}})
	write(t, co, 1, "a")
	require.NoError(t, co.Commit())
	require.Contains(t, co.Now(), ahead.Format(time.DateOnly))
}

// The door's word of how long its client has waited leaves out the time that the word itself took.
func TestASlowMoveDoesNotSetASessionsTimeBack(t *testing.T) {
	co, carried := behindFakeDoor(t, new(fakeDoor))
	moved := time.Now().Truncate(time.Microsecond)
	carried.Arrived(time.Now())
	committed := moved.Add(-time.Minute).UnixMicro()
	carried.Repeat(resume.Verdict{Shard: 1, Finding: wire.Finding{Fate: wire.Applied, Shape: wire.Shape{Steps: 1}, Output: commitTag, Time: committed}})
	write(t, co, 1, "a")
	require.NoError(t, co.Commit())
	next, err := time.Parse("2006-01-02 15:04:05Z07:00", co.Now())
	require.NoError(t, err)
	require.WithinRange(t, next, moved, time.Now())
}

// A long pipeline runs in several rounds, and only the second router may have to wait for input between two.
func TestARestBeforeARepeatedCommitDoesNotForgetIt(t *testing.T) {
	door := new(fakeDoor)
	co, carried := behindFakeDoor(t, door)
	carried.Repeat(resume.Verdict{Shard: 1, Finding: wire.Finding{Fate: wire.Applied, Shape: wire.Shape{Steps: 1}, Output: commitTag}})
	state := carried.AtRest(false)
	write(t, co, 1, "a")
	require.NoError(t, co.Commit())
	require.Empty(t, door.log)
	require.True(t, state.Flags.Has(resume.Unknown), "a third router could not find the first one's commit")
}
