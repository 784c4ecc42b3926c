package damage

import (
	"strings"
	"testing"

	"zoneproof/internal/lab/dev"
)

// Both replicas have the record, so only P's decoding can meet the damage.
func TestPrimaryThatCannotDecodeItsWALCallsItselfSick(t *testing.T) {
	s := newShard(t, dev.Options{})
	s.lead(s.p)
	// Decoding starts again from before the oldest open transaction.
	s.leaveOpen(s.p, "INSERT INTO notes VALUES ('open')")
	spoil := s.writeRecord()
	s.beneath(s.p, fillBuffers)
	s.awaitReplay()
	spoil(s.p)
	s.beneath(s.p, "SELECT count(pg_terminate_backend(active_pid, 60000)) FROM pg_replication_slots WHERE slot_type = 'logical'")
	s.must("INSERT INTO notes VALUES ('after')")
	s.await("P is sick", func() bool { return strings.Contains(dev.LogTail(s.p.Log, 10000), "this seat is sick") })
	s.must("INSERT INTO notes VALUES ('later')")
	s.requireMended()
}
