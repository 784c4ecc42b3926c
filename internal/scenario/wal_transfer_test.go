package scenario

import (
	"fmt"
	"testing"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/stop"
	"zoneproof/internal/wal"
)

const tookWAL = "taking WAL from a peer"

// Which seat is the better candidate depends on readings of the machine, so the primary is lost until it is the one that is behind.
func TestTheNextSeatWinsWithWALThatOnlyTheOtherHad(t *testing.T) {
	t.Parallel()
	s := setStage(t, devtest.StartHoming(t, dev.Options{}))
	s.await("a seat has won with a transfer", func() bool {
		s.cast()
		// The rows' WAL begins in one segment, and ends in the next.
		s.beneath(s.p).must("SELECT pg_switch_wal()")
		s.beneath(s.p).must(fmt.Sprintf("SELECT pg_logical_emit_message(false, 'filler', repeat('x', %d))", wal.SegmentBytes-60_000))
		s.insert(1)
		s.awaitBeneath(s.a, countSQL(s.rows), "1")
		logged := s.watchLogs(s.a)
		s.leaveBehind(s.a, 1000)
		s.Kill(s.p.Name)

		s.requireRows()
		won := s.Primary(0).Name == s.a.Name && logged(tookWAL) > 0
		s.Heal(s.p.Name)
		s.Start(s.p.Name)
		s.requireRecovery()
		s.Steady()
		return won
	})
}

// Its PostgreSQL has not seen that WAL when it must follow the winner.
func TestASeatThatTakesWALAndLosesFollows(t *testing.T) {
	t.Parallel()
	s := setStage(t, devtest.StartHoming(t, dev.Options{}))
	s.await("a seat has lost with a transfer", func() bool {
		s.cast()
		next, lift := s.StopAllAt(stop.AfterTransfer)
		logged := s.watchLogs(s.a, s.b)
		s.leaveBehind(s.a, 100)
		s.Kill(s.p.Name)
		s.await("a seat is held with a transfer, or the shard serves", func() bool {
			return logged(tookWAL) > 0 || s.peek(s.a, "SELECT pg_is_in_recovery()").value == "f" || s.peek(s.b, "SELECT pg_is_in_recovery()").value == "f"
		})
		held, release := logged(tookWAL) > 0, func() {}
		if held {
			release = next()
		}
		lift()

		s.Heal(s.p.Name)
		s.Start(s.p.Name)
		s.requireRows()
		release()
		s.insert(1)
		s.requireRecovery()
		s.Steady()
		return held
	})
}
