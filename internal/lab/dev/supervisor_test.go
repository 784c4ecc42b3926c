package dev_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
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
