package vouch

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/disk"
	"zoneproof/internal/health"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/wire"
)

var (
	seatsOfShard0 = []string{"node:0a", "node:0b", "node:0c"}
	refutation    = regexp.MustCompile(`has lost acknowledged writes that a router has seen.*? vouch for (node:0.)`)
)

func (c *cluster) sightingsOf(router string) string {
	return filepath.Join(c.Process(router).DataDir, "sightings.json")
}

// killWithSightings leaves some routers down, to start again with none.
func (c *cluster) killWithSightings(routers ...string) []string {
	for _, router := range c.Kill(routers...) {
		require.NoError(c.t, os.RemoveAll(c.sightingsOf(router)))
	}
	return routers
}

// rollBackUnseenBy reboots shard 0 from its saved disks, and restarts some routers with no sightings.
func (c *cluster) rollBackUnseenBy(routers ...string) {
	c.killWithSightings(routers...)
	c.Start(append(c.LoseMark(c.RollBack(c.Kill(seatsOfShard0...)...)...), routers...)...)
}

// awaitRefuted returns the seat that all three say to vouch for.
func (c *cluster) awaitRefuted() (advised string) {
	c.eventually(func() error {
		shard := c.awaitWhy("a router has seen")
		said := refutation.FindAllStringSubmatch(shard.Why, -1)
		if shard.State != health.Refusing || len(said) != 3 || said[0][1] != said[1][1] || said[0][1] != said[2][1] {
			return fmt.Errorf("the shard is %s: %s", shard.State, shard.Why)
		}
		advised = said[0][1]
		return nil
	})
	return advised
}

func (c *cluster) acceptLoss() {
	c.vouchFor(c.Process(c.awaitRefuted()))
	c.eventually(func() error {
		_, err := c.operator.RestartChanges(c.t.Context(), 0) // no position of the stream is known to be of both histories
		return err
	})
	c.WaitWhole()
}

// The seats give the lost epoch's number again. Only one router's disk knows better, and it comes once the new log is the longer.
func TestThreeOldDisksServeNoRouterOnceOneKnowsBetter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.await("CREATE SEQUENCE IF NOT EXISTS tickets")
	c.insertAndLog(1)
	c.Start(c.SaveDisk(c.Kill(seatsOfShard0...)...)...)
	lost := c.insertAndLog(10)
	epoch := c.Primary(0).Epoch
	c.eventually(func() error {
		var kept struct{ Shards []wire.Sighting }
		if err := disk.ReadJSON(c.sightingsOf("router:0"), 1, &kept); err != nil || kept.Shards[0].Epoch >= epoch {
			return err
		}
		return fmt.Errorf("it has kept %v", kept)
	})

	c.Kill("router:0")
	c.rollBackUnseenBy("router:1", "router:2")
	c.useRouterOf(c.Process("node:0b"))
	c.insert(11, 5000)

	c.Start("router:0")
	c.awaitRefuted()
	c.Kill("router:0")
	c.Start(c.LoseMark(c.Kill(seatsOfShard0...)...)...)
	c.awaitRefuted()
	require.Error(t, c.ask("INSERT INTO t VALUES (0)"))

	c.Start("router:0")
	c.acceptLoss()
	c.router = 0
	c.insert(5001, 5001)
	require.Equal(t, "2200H", pgsql.State(c.ask("SELECT nextval('tickets')")))
	_, err := c.follow(0, lost, 5001)
	require.Equal(t, "72000", pgsql.State(err))
}

func TestTwoOldDisksBringBackNoDeposedPrimary(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.Start(c.SaveDisk(c.Kill(seatsOfShard0...)...)...)
	c.insertAndLog(1)
	deposed, replicas := c.Primary(0), c.Replicas(0)
	c.Cut(deposed.Name)
	c.useRouterOf(replicas[0])
	c.insert(2, 50)
	c.Start(c.LoseMark(c.RollBack(c.Kill(replicas[0].Name, replicas[1].Name)...)...)...)
	time.Sleep(3 * time.Second) // it redials, and so drops what they had sent before
	c.Heal(deposed.Name)
	c.acceptLoss()
	c.insert(51, 51)
}

func TestCurrentDisksThatArePutBackWin(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	two, third := seatsOfShard0[:2], seatsOfShard0[2]
	c.Start(c.SaveDisk(c.Kill(two...)...)...)
	c.WaitWhole()
	c.Kill(third)
	c.insert(1, 50)
	for _, name := range c.Kill(two...) {
		data := c.Process(name).DataDir
		require.NoError(t, os.Rename(data, data+".current"))
	}
	c.LoseMark(c.RollBack(two...)...)
	c.Start(seatsOfShard0...)
	c.awaitRefuted()
	c.awaitWhy("put the current ones back and set aside any other")

	c.LoseMark(c.Kill(seatsOfShard0...)...)
	c.Wipe(third)
	for _, name := range two {
		data := c.Process(name).DataDir
		require.NoError(t, os.RemoveAll(data))
		require.NoError(t, os.Rename(data+".current", data))
	}
	c.Start(seatsOfShard0...)
	refuted := false
	c.eventually(func() error { // a router that the old disks have served refutes the current ones too
		status, err := c.operator.Status(t.Context())
		if refuted = err == nil && refutation.MatchString(status.Shards[0].Why); refuted {
			return nil
		}
		return c.ask("TABLE t")
	})
	if refuted {
		c.acceptLoss()
	}
	require.NoError(t, c.verdict("SELECT 1 / (count(*) / 50) FROM t"))
}

func TestOldDisksThatNoRouterKnowsOfLoseNoWriteInSilence(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.Start(c.SaveDisk(c.Kill(seatsOfShard0...)...)...)
	c.insert(1, 1)
	c.rollBackUnseenBy(everyRouter...)
	knownbug.Limit(t, "losses-that-no-process-can-see", c.verdict("SELECT 1 / count(*) FROM t"), divisionByZero)
}

const divisionByZero = "22012"

// verdict repeats a statement until it either succeeds or divides by zero.
func (c *cluster) verdict(sql string) (err error) {
	c.eventually(func() error {
		if err = c.ask(sql); pgsql.State(err) == divisionByZero {
			return nil
		}
		return err
	})
	return err
}
