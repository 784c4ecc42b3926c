package scenario

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/stop"
	"zoneproof/internal/wal"
)

// A large transaction is flushed where a segment ends, which is inside a record. The
// replica that follows the winner then wants a segment that the winner has not begun.
func TestPrimaryDiesInALargeTransaction(t *testing.T) {
	t.Parallel()
	t.Run("small records", func(t *testing.T) { dieInARecord(t, 7000) })
	t.Run("a record of several segments", func(t *testing.T) { dieInARecord(t, 3*wal.SegmentBytes+300_000) })
}

// dieInARecord writes records of a size until a segment ends inside one. Replicas get no WAL beyond that.
func dieInARecord(t *testing.T, size int) {
	const walBuffers = 64 << 10
	s := newStage(t, dev.Options{Settings: map[string]string{"wal_writer_delay": "10s", "wal_writer_flush_after": "1GB", "wal_buffers": fmt.Sprint(walBuffers, "B")}})
	writer := s.beneath(s.p)
	lsn := func(sql string) wal.LSN {
		at, err := wal.ParseLSN(writer.must(sql))
		require.NoError(t, err)
		return at
	}
	// A barrier would flush the rest of the record, which the primary's own log should lack too.
	awaitBarrier := s.StopAt(stop.BeforeBarrier)
	awaitBarrier()
	awaitReplicas := func(comparison string, at wal.LSN) {
		for _, replica := range []dev.Process{s.a, s.b} {
			s.awaitBeneath(replica, fmt.Sprintf("SELECT pg_last_wal_receive_lsn() %s '%s'", comparison, at), "t")
		}
	}
	writer.must("SELECT pg_switch_wal()")
	first := lsn("SELECT pg_logical_emit_message(false, 'first', '', true)")
	awaitReplicas(">=", first)

	nextRelay, lift := s.StopAllAt(stop.AfterSegment)
	writer.must("BEGIN")
	var torn wal.LSN
	// PostgreSQL flushes a segment once its buffers have no more room for the last page.
	for end := first; torn == 0 || end < torn+2*walBuffers; {
		end = lsn(fmt.Sprintf("SELECT pg_logical_emit_message(true, 'large', repeat('x', %d))", size))
		if start := end.SegmentStart(); start < end && end < start+wal.LSN(size) {
			torn = start
		}
	}
	// Neither relay goes on until both have come to a segment's end, so the two keep in step.
	for sent := first.SegmentStart() + wal.SegmentBytes; sent < torn; sent += wal.SegmentBytes {
		one, other := nextRelay(), nextRelay()
		one()
		other()
	}
	awaitReplicas("=", torn)
	s.Kill(s.p.Name)
	lift()
	s.rows++
	s.near(s.a).must(insertSQL(s.rows)) // with no retry
	s.Start(s.p.Name)
	s.requireRecovery()
}
