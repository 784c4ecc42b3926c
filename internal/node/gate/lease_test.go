package gate_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/gate"
	"zoneproof/internal/wal"
)

func TestALeaseCountsFromItsProbeAndNeedsNoDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		probes, verdicts := make(chan uint64, 8), make(chan bool, 1)
		g := gate.New(func(number uint64) { probes <- number })
		ask := func(at duty.Moment) {
			go func() { verdicts <- g.Led(at) }()
			synctest.Wait()
		}
		ask(duty.Now())
		g.Acknowledge(1, gate.Ack{Flushed: 100})
		synctest.Wait()
		require.Empty(t, verdicts, "a flush doesn't say when the replica still followed")
		sent := <-probes
		g.Acknowledge(1, gate.Ack{Probe: sent})
		require.True(t, <-verdicts)
		require.True(t, g.Led(duty.Moment(sent)+duty.Moment(gate.Succession/2)))

		late := duty.Moment(sent) + duty.Moment(gate.Succession*4/5)
		require.False(t, g.Led(late), "a winner with a fast clock may serve by then")

		ctx, end := context.WithCancel(t.Context())
		go func() { _ = g.Run(ctx, nil) }()
		ask(late)
		began := time.Now()
		end()
		require.False(t, <-verdicts)
		require.Zero(t, time.Since(began), "nobody waits for an epoch that has ended")
	})
}

func TestALeasesProbeConfirmsNoLaterRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		probes, verdicts := make(chan uint64, 8), make(chan error, 1)
		g := gate.New(func(number uint64) { probes <- number })
		go func() { _ = g.Run(t.Context(), func() (wal.LSN, bool, error) { return 100, false, nil }) }()
		require.False(t, g.Led(duty.Now()))
		g.Pass(func(_ wal.LSN, err error) { verdicts <- err })
		synctest.Wait()
		g.Acknowledge(1, gate.Ack{Flushed: 100, Probe: <-probes})
		require.Empty(t, verdicts)
		g.Acknowledge(1, gate.Ack{Flushed: 100, Probe: <-probes})
		require.NoError(t, <-verdicts)
	})
}

func TestALongLeaseNeedsAGrantAndEndsWithTheGate(t *testing.T) {
	const long = duty.Moment(200 * time.Millisecond)
	synctest.Test(t, func(t *testing.T) {
		g, sent := gate.New(func(uint64) {}), duty.Now()
		g.Acknowledge(1, gate.Ack{Probe: uint64(sent)})
		require.False(t, g.Led(sent+long/2), "a replica of an earlier release grants nothing")
		g.Acknowledge(1, gate.Ack{Probe: uint64(sent), Granted: uint64(sent + long)})
		require.True(t, g.Led(sent+long-1))
		require.False(t, g.Led(sent+long))

		ctx, end := context.WithCancel(t.Context())
		end()
		require.Error(t, g.Run(ctx, nil))
		require.False(t, g.Led(sent+long/2), "this seat and the other replica may have served by then")
		require.False(t, g.Led(sent), "nor does the usual lease outlast the gate")
	})
}

func TestGrantsHoldUpEveryOtherEpoch(t *testing.T) {
	ended, end := context.WithCancel(t.Context())
	end()
	var grants gate.Grants
	require.True(t, grants.Outlast(ended, 1), "with no grant, nothing waits")
	require.True(t, grants.Outlast(ended, 2))

	began := duty.Now()
	longest := grants.Grant(began, time.Hour)
	require.Equal(t, gate.LongLease(time.Hour), longest)
	grants.Grant(began, time.Millisecond)
	require.True(t, grants.Outlast(ended, 2))
	require.True(t, grants.Outlast(t.Context(), 3))
	require.GreaterOrEqual(t, time.Duration(duty.Now()-began), longest*5/4)

	grants.Grant(duty.Now()-duty.Moment(gate.Succession), 0)
	require.True(t, grants.Outlast(ended, 4), "a lease counts from its probe")

	began = duty.Now()
	grants.Assume()
	require.True(t, grants.Outlast(t.Context(), 4))
	require.GreaterOrEqual(t, time.Duration(duty.Now()-began), longest*5/4, "a forgotten grant may be to any epoch")
}

func TestOnlyALaterProbeShowsThatAnEstablishedPrimaryLeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		probes, verdicts := make(chan uint64, 8), make(chan bool, 1)
		g := gate.New(func(number uint64) { probes <- number })
		ctx, end := context.WithCancel(t.Context())
		go func() { _ = g.Run(ctx, func() (wal.LSN, bool, error) { return 100, true, nil }) }()
		ask := func() uint64 {
			go func() { verdicts <- g.Leads() }()
			return <-probes
		}
		earlier := ask()
		g.Acknowledge(1, gate.Ack{Probe: earlier})
		require.False(t, <-verdicts, "no round has passed")
		g.Pass(func(wal.LSN, error) {})
		g.Acknowledge(1, gate.Ack{Flushed: 100})

		later := ask()
		g.Acknowledge(1, gate.Ack{Flushed: 200, Probe: earlier, Granted: uint64(duty.Now() + duty.Moment(time.Hour))})
		synctest.Wait()
		require.Empty(t, verdicts, "no lease counts")
		g.Acknowledge(2, gate.Ack{Probe: later})
		require.True(t, <-verdicts)

		ask()
		end()
		require.False(t, <-verdicts)
	})
}

func TestTheGateTimesItsProbes(t *testing.T) {
	const slow = 30 * time.Millisecond
	probes := make(chan uint64, 1)
	g := gate.New(func(number uint64) { probes <- number })
	require.Zero(t, g.SlowestProbe())
	g.Ask()
	time.Sleep(slow)
	g.Acknowledge(1, gate.Ack{Probe: <-probes})
	require.GreaterOrEqual(t, g.SlowestProbe(), slow)
}
