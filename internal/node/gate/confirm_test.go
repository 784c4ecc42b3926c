package gate_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/gate"
	"zoneproof/internal/wal"
)

func TestAConfirmationNeedsAProbeFromAfterItsTicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		probes, verdicts, reach := make(chan uint64, 8), make(chan error, 8), wal.LSN(0)
		g := gate.New(func(number uint64) { probes <- number })
		ctx, end := context.WithCancel(t.Context())
		go func() { _ = g.Run(ctx, func() (wal.LSN, bool, error) { reach += 100; return reach, true, nil }) }()
		release := func(_ wal.LSN, err error) { verdicts <- err }
		confirm := func(ticket duty.Ticket) { g.Confirm(ticket, false, release) }
		round := func() {
			g.Pass(func(wal.LSN, error) {})
			synctest.Wait()
			g.Acknowledge(1, gate.Ack{Flushed: reach})
		}

		confirm(g.Ask())
		g.Acknowledge(1, gate.Ack{Probe: <-probes})
		require.Empty(t, verdicts, "the epoch is not established")
		round()
		require.NoError(t, <-verdicts)

		early, late, later := g.Ask(), g.Ask(), g.Ask()
		confirm(late)
		confirm(later)
		require.Len(t, probes, 1)
		g.Acknowledge(1, gate.Ack{Probe: <-probes})
		require.Empty(t, verdicts, "that probe had left before they came")
		confirm(early)
		require.NoError(t, <-verdicts)
		require.Len(t, probes, 1)
		g.Acknowledge(2, gate.Ack{Probe: <-probes})
		require.Len(t, verdicts, 2)
		require.NoError(t, <-verdicts)
		require.NoError(t, <-verdicts)
		require.False(t, g.Progress().Unconfirmed)

		g.Pass(func(wal.LSN, error) {})
		g.Confirm(early, true, release)
		synctest.Wait()
		g.Confirm(early, true, release)
		synctest.Wait()
		require.Empty(t, verdicts, "they may show the commit that is at the gate")
		require.Equal(t, g.Progress().Passed+1, g.Progress().Begun)
		g.Acknowledge(1, gate.Ack{Flushed: reach})
		require.NoError(t, <-verdicts)
		require.NoError(t, <-verdicts)

		confirm(g.Ask())
		require.True(t, g.Progress().Unconfirmed)
		round()
		require.NoError(t, <-verdicts, "a later round is behind every answer")

		confirm(g.Ask())
		g.Expire()
		require.ErrorIs(t, <-verdicts, duty.ErrEnded)
		confirm(g.Ask())
		end()
		require.ErrorIs(t, <-verdicts, duty.ErrEnded)
		confirm(early)
		require.ErrorIs(t, <-verdicts, duty.ErrEnded)
	})
}
