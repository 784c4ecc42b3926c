package seat

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/gate"
	"zoneproof/internal/node/seat/readings"
)

func TestALongLeaseIsAskedForOnlyIfEveryReplicaIsFar(t *testing.T) {
	const slow, quick = 60 * time.Millisecond, time.Millisecond
	var instruments readings.Instruments
	asked := func(lags ...time.Duration) time.Duration {
		return gate.LongLease(nearestReplica(&instruments, 0, [2]time.Duration(lags)))
	}
	for beat := range 100 {
		instruments.NoteEcho(1, slow, 0)
		if beat%15 == 5 {
			instruments.NoteEcho(2, quick, 0)
		} else {
			instruments.NoteEcho(2, 5*slow, 0)
		}
		require.Zero(t, asked(0, 0), "busy cores delay most answers, but not all")
	}
	require.Equal(t, 3*slow, asked(0, never))
	require.Zero(t, asked(never, never))
}

func TestSlowProbesAskForALongLeaseOnlyOfALoneReplica(t *testing.T) {
	const near, slow = time.Millisecond, 70 * time.Millisecond
	require.Equal(t, near, leaseTrip(near, slow, [2]time.Duration{0, 0}))
	require.Equal(t, slow, leaseTrip(near, slow, [2]time.Duration{never, 0}))
	require.Zero(t, leaseTrip(0, slow, [2]time.Duration{never, never}))
}
