package gate_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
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

func TestALeaseOutlastsASlowLinkButNotAPause(t *testing.T) {
	const trip = 60 * time.Millisecond
	probes := make(chan uint64, 8)
	g := gate.New(func(number uint64) { probes <- number })
	answerSlowly := func() (sent duty.Moment) {
		for len(probes) > 0 {
			g.Acknowledge(1, gate.Ack{Probe: <-probes})
		}
		time.Sleep(trip) // so that a renewal is due
		g.Led(0)
		number := <-probes
		time.Sleep(trip)
		g.Acknowledge(1, gate.Ack{Probe: number})
		return duty.Moment(number)
	}
	require.False(t, g.Led(answerSlowly()+duty.Moment(trip)), "one slow answer may have waited out a pause")
	sent := answerSlowly()
	require.True(t, g.Led(sent+duty.Moment(trip*3/2)))
	require.False(t, g.Led(sent+duty.Moment(time.Second)))

	t.Run("nor a winner's wait", func(t *testing.T) {
		var overlap error
		if g.Led(sent + duty.Moment(gate.Succession)) {
			overlap = errors.New("the lease holds when a winner may serve")
		}
		knownbug.Expect(t, "fenced-writer-reads-stale-rows", overlap, "a winner may serve")
	})
}
