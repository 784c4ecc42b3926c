package dev_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/dev"
	"zoneproof/internal/dev/devtest"
)

func TestEachFaultDeposesAPrimaryAndCanBeUndone(t *testing.T) {
	c := devtest.Start(t, dev.Options{RTT: time.Millisecond})
	for _, fault := range []struct {
		name     string
		do, undo func(...string) []string
	}{
		{"kill", c.Kill, c.Start},
		{"pause", c.Pause, c.Resume},
		{"cut", c.Cut, c.Heal},
		{"pause-postgres", c.PausePostgres, c.Resume},
		{"kill-postgres", c.KillPostgres, c.Start},
		{"reboot", c.Reboot, c.Start},
	} {
		t.Log(fault.name)
		old := c.Primary(0)
		require.Equal(t, []string{old.Name}, fault.do(old.Name))
		c.PrimaryAfter(0, old.Epoch)
		fault.undo(old.Name)
		c.WaitWhole()
	}
}

func TestDrillsVisitEveryShardAndWaitForFaults(t *testing.T) {
	const interval = 300 * time.Millisecond
	c := devtest.Start(t, dev.Options{Shards: 2, Routers: 2, Drills: interval})
	for shard := range 2 {
		c.PrimaryAfter(shard, c.Primary(shard).Epoch)
	}
	c.Kill("router:1")
	// A drill may have begun before the fault, so one more failover is allowed.
	before := c.Primary(0).Epoch + c.Primary(1).Epoch
	time.Sleep(10 * interval)
	require.LessOrEqual(t, c.Primary(0).Epoch+c.Primary(1).Epoch, before+1)
	c.Start("router:1")
	c.PrimaryAfter(0, c.Primary(0).Epoch)
}
