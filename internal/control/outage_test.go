package control_test

import (
	"bufio"
	"encoding/json"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/control/controltest"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/onsale"
)

// followChanges runs a consumer of shard 0, and returns what waits for it to get more.
func (c cluster) followChanges() (awaitMore func()) {
	cmd := exec.CommandContext(c.t.Context(), c.binary, "changes", "--url", c.URL(2), "--shard", "0")
	lines, err := cmd.StdoutPipe()
	require.NoError(c.t, err)
	cmd.Stderr = c.t.Output()
	require.NoError(c.t, cmd.Start())
	var (
		count atomic.Int64
		done  = make(chan struct{})
	)
	go func() {
		defer close(done)
		last := ""
		for scanner := bufio.NewScanner(lines); scanner.Scan(); {
			var change struct{ Position string }
			if json.Unmarshal(scanner.Bytes(), &change) == nil && change.Position > last {
				last = change.Position
				count.Add(1)
			}
		}
	}()
	c.t.Cleanup(func() {
		<-done
		assert.ErrorContains(c.t, cmd.Wait(), "killed", "the consumer ended by itself")
	})
	return func() {
		c.t.Helper()
		goal := count.Load() + 20
		require.Eventually(c.t, func() bool { return count.Load() > goal }, controltest.Patience, 50*time.Millisecond, "the change stream has stopped")
	}
}

// The run with the services up is there to compare the logged stalls with.
func TestServingNeedsNoService(t *testing.T) {
	t.Parallel()
	for _, action := range []dev.Action{dev.Kill, dev.Pause, dev.Restart} {
		t.Run(string(action), func(t *testing.T) {
			c := start(t, dev.Options{Shards: 2, RTT: time.Millisecond})
			c.Do(dev.Request{Action: action, Targets: []string{"control", "metadata", "registry"}})
			report := controltest.DuringSale(t, c.URLs(), func(onsale.Sale) {
				awaitChanges := c.followChanges()
				awaitChanges()

				t.Log("a zone restarts from its disks")
				c.Reboot("zone:a")
				c.WaitWhole()
				awaitChanges()

				t.Log("another is lost")
				c.Kill("zone:b")
				c.Primary(0)
				awaitChanges()
				c.Start("zone:b")
				c.WaitWhole()

				t.Log("a primary sleeps for 20 s")
				sleeper, wake := c.Primary(0), time.After(20*time.Second)
				c.Pause(sleeper.Name)
				c.PrimaryAfter(0, sleeper.Epoch)
				awaitChanges()
				<-wake
				c.Resume(sleeper.Name)
				c.WaitWhole()
				awaitChanges()
			})
			t.Logf("longest stall %s, errors %v", report.Stall.Surviving.Wait.Round(time.Millisecond), report.Errors)
			if action != dev.Restart {
				require.NotEqual(t, "running", c.Process("control").State)
			}
		})
	}
}
