package vouch

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/wal"
)

// The third seat has missed the orders, and has then stored an epoch of two old disks. It is left in place when the current ones return.
func TestNoVouchLetsAnOldEpochOutrankCurrentDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	two, third := seatsOfShard0[:2], seatsOfShard0[2]
	c.Start(c.SaveDisk(c.Kill(two...)...)...)
	c.WaitWhole()
	c.Kill(third)
	c.insert(1, 50)
	current := c.Primary(0).Epoch
	for _, name := range c.Kill(two...) {
		data := c.Process(name).DataDir
		require.NoError(t, os.Rename(data, data+".current"))
	}
	c.Pause("router:0") // which alone will know better
	c.Start(c.killWithSightings("router:1", "router:2")...)
	c.LoseMark(c.RollBack(two...)...)
	c.Start(seatsOfShard0...)
	c.outnumber(current)
	c.Resume("router:0")
	c.awaitRefuted()

	c.LoseMark(c.Kill(two...)...)
	for _, name := range two {
		data := c.Process(name).DataDir
		require.NoError(t, os.RemoveAll(data))
		require.NoError(t, os.Rename(data+".current", data))
	}
	c.Start(two...)
	require.Equal(t, third, c.awaitRefuted())
	for _, name := range seatsOfShard0 {
		_, err := c.operator.Vouch(t.Context(), 0, c.Process(name).Zone)
		require.ErrorContains(t, err, "node:0c would win, but lacks confirmed writes that are on node:0a and node:0b")
	}

	c.Start(c.Wipe(c.Kill(third)...)...)
	c.acceptLoss()
	require.NoError(t, c.verdict("SELECT 1 / (count(*) / 50) FROM t"))
}

// The old disks have served the operator's router, and just one current disk is put back.
func TestNoVouchPassesOverALoneCurrentDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	lone, others := seatsOfShard0[0], seatsOfShard0[1:]
	c.Start(c.SaveDisk(c.Kill(seatsOfShard0...)...)...)
	c.insertAndLog(50)
	current, data := c.Primary(0).Epoch, c.Process(lone).DataDir
	c.Kill(seatsOfShard0...)
	require.NoError(t, os.Rename(data, data+".current"))
	c.Pause("router:0") // which alone will know better
	c.Start(c.killWithSightings("router:1", "router:2")...)
	c.Start(c.LoseMark(c.RollBack(seatsOfShard0...)...)...)
	c.outnumber(current)
	c.Resume("router:0")
	c.awaitRefuted()

	c.LoseMark(c.Kill(lone)...)
	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.Rename(data+".current", data))
	c.Start(lone)
	advised, operator := c.Process(c.awaitRefuted()), admin.Remote(c.URL(1))
	require.NotEqual(t, lone, advised.Name)
	refused := func() {
		c.eventually(func() error {
			status, err := operator.Status(t.Context())
			if err == nil && !strings.Contains(status.Shards[0].Remedy, "that are on "+lone) {
				err = fmt.Errorf("the remedy is: %s", status.Shards[0].Remedy)
			}
			return err
		})
		_, err := operator.Vouch(t.Context(), 0, advised.Zone)
		require.ErrorContains(t, err, "that are on "+lone)
	}
	refused()
	c.Pause("router:0")
	refused()
	c.Resume("router:0")

	c.Start(c.Wipe(c.Kill(others...)...)...)
	c.eventually(func() error {
		_, err := operator.Vouch(t.Context(), 0, c.Process(lone).Zone)
		return err
	})
	c.await("SELECT 1 / (count(*) / 50) FROM t")
}

// outnumber fails shard 0 over until it is whole in an epoch after one.
func (c *cluster) outnumber(epoch wal.Epoch) {
	for {
		require.NoError(c.t, c.AwaitShard(c.t.Context(), 0, dev.Shard.Whole))
		primary := c.Primary(0)
		if primary.Epoch > epoch {
			return
		}
		c.Start(c.Kill(primary.Name)...)
	}
}

// Two seats are known to be old, and one of them still has orders that the third never got.
func TestNoVouchPassesOverALongerLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	short, long, lagging := seatsOfShard0[0], seatsOfShard0[1], seatsOfShard0[2]
	c.Start(c.SaveDisk(c.Kill(short)...)...)
	c.WaitWhole()
	c.Kill(lagging)
	c.insert(1, 50)
	c.Start(c.SaveDisk(c.Kill(long)...)...)
	c.insert(51, 60)
	c.RollBack(c.Kill(short, long)...)
	c.Start(seatsOfShard0...)
	c.eventually(func() error {
		shard := c.awaitWhy("two seats have lost data")
		if strings.Count(shard.Why, "vouch for "+long) != len(seatsOfShard0) || shard.Seats[0].Position == (wal.Position{}) {
			return fmt.Errorf("the shard is %s: %s", shard.State, shard.Why)
		}
		return nil
	})
	_, err := c.operator.Vouch(t.Context(), 0, c.Process(short).Zone)
	require.ErrorContains(t, err, long+" has more WAL")

	c.vouchFor(c.Process(long))
	require.NoError(t, c.verdict("SELECT 1 / (count(*) / 50) FROM t"))
}
