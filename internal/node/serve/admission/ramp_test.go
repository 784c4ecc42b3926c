package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheRampServesAHotKeysBacklogBeforeYoungerWriters(t *testing.T) {
	w, hot, younger := newWorld(t, machine, 1), checkouts(1, 1, 20*ms), checkouts(2, 1000, 20*ms)
	hot.Waited = 100 * ms
	w.idle[""], w.backends, w.ramp.armed = 64, 64, true
	w.burst(hot, 6*machine.Cores)
	w.runUntil(ms)
	w.burst(younger, 100)
	w.runUntil(10 * rampStep)
	require.Len(t, hot.waits, 6*machine.Cores)
	require.LessOrEqual(t, hot.longestWait(), ms+younger.waits[0])
}
