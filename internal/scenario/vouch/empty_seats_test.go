package vouch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/health"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/admin"
)

// useRouterOf goes on with the router in a node's zone.
func (c *cluster) useRouterOf(node dev.Process) {
	c.router = strings.Index("abc", node.Zone)
	c.operator = admin.Remote(c.URL(c.router))
}

func (c *cluster) awaitWhy(why string) (shard health.Shard) {
	c.eventually(func() error {
		status, err := c.operator.Status(c.t.Context())
		if err != nil {
			return err
		}
		if shard = status.Shards[0]; !strings.Contains(shard.Why, why) {
			return fmt.Errorf("the shard is %s: %s", shard.State, shard.Why)
		}
		return nil
	})
	return shard
}

// Nothing is left that knows of the epoch after the primary's.
func TestSeatsThatRebootEmptyFollowNoDeposedPrimary(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.await("CREATE TABLE IF NOT EXISTS orders (id bigserial)")
	deposed, replicas := c.Primary(0), c.Replicas(0)
	others := []string{replicas[0].Name, replicas[1].Name}
	c.Cut(deposed.Name)
	c.useRouterOf(replicas[0])
	c.await("INSERT INTO orders DEFAULT VALUES")
	c.Kill("router:0", "router:1", "router:2")
	c.LoseMark(c.Wipe(c.Kill(others...)...)...)
	c.Start(others...)
	time.Sleep(3 * time.Second) // it redials, and so drops what they had sent before
	c.Heal(deposed.Name)
	c.Start("router:0", "router:1", "router:2")
	require.Equal(t, health.Refusing, c.awaitWhy("vouch for "+deposed.Name).State)
	require.Equal(t, deposed.Epoch, c.Process(deposed.Name).Epoch, "it has heard of no successor")

	c.vouchFor(deposed)
	c.WaitWhole()
	c.await("SELECT count(*) FROM orders")
	require.Equal(t, "2200H", pgsql.State(c.ask("INSERT INTO orders DEFAULT VALUES")), "the lost id is not given again")
}

// The vouch brings about an election. The new disk has as much WAL, a running PostgreSQL and the first place in the order.
func TestAVouchForANewDiskLeavesTheLeadWithTheStream(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	first := c.Primary(0)
	c.insertAndLog(10)
	c.Kill(first.Name)
	primary := c.PrimaryAfter(0, first.Epoch)
	c.Start(first.Name)
	c.useRouterOf(primary)
	c.insertAndLog(20)
	for _, p := range c.Replicas(0) {
		c.Kill(p.Name)
	}
	c.Start(c.Wipe(first.Name)...)
	c.eventually(func() error {
		seats := c.awaitWhy(first.Name + ": its disk is old or empty").Seats
		if wiped, led := seats[strings.Index("abc", first.Zone)], seats[c.router]; wiped.Position.Before(led.Position) {
			return fmt.Errorf("the new disk is at %s, and not %s", wiped.Position, led.Position)
		}
		return nil
	})
	c.vouchFor(first)
	c.insert(21, 30)
	require.Equal(t, primary.Name, c.PrimaryAfter(0, primary.Epoch).Name)
	got, err := c.follow(c.router, "", 30)
	require.NoError(t, err)
	require.Equal(t, []int{1, 30}, got.keys)
}

// A pause stands for a replay that outlasts a winner's usual 3 s. To give way would spend the vouch.
func TestOneVouchOutlastsALongReplay(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	primary, kept, other := c.Primary(0), c.Replicas(0)[0], c.Replicas(0)[1]
	c.useRouterOf(kept)
	c.await("CREATE TABLE IF NOT EXISTS orders (id bigint)")
	c.Kill(other.Name)
	require.NoError(t, c.beneath(kept, "SELECT pg_wal_replay_pause()"))
	c.await("INSERT INTO orders VALUES (1)")
	c.Kill(primary.Name)
	c.Start(c.LoseMark(c.Wipe(primary.Name, other.Name)...)...)
	c.awaitWhy("vouch for " + kept.Name)

	c.vouchFor(kept)
	time.Sleep(4 * time.Second)
	c.eventually(func() error { return c.beneath(kept, "SELECT pg_wal_replay_resume() WHERE pg_is_in_recovery()") })
	c.WaitWhole()
	c.await("SELECT 1 / count(*) FROM orders")
}
