package scenario

import (
	"testing"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/knownbug"
)

// A lock on the catalog's view stands for a schema that takes over 10 s to read.
func TestAChangeOfRolesFailsNoWriteWhileTheSchemaIsRead(t *testing.T) {
	s := newStage(t, dev.Options{})
	writer, changer := s.near(s.b, addSQL(1)), s.near(s.a, "BEGIN", "CREATE ROLE reporting")
	lock := s.beneath(s.p)
	locked := lock.send("BEGIN; SET LOCAL event_triggers = off; ALTER VIEW zoneproof.catalog RESET (check_option)")
	s.awaitBeneath(s.p, "SELECT count(*) FROM pg_locks WHERE relation = 'zoneproof.catalog'::regclass AND mode = 'AccessExclusiveLock'", "1")
	committed := changer.send("COMMIT")
	s.awaitBeneath(s.p, "SELECT count(*) FROM pg_roles WHERE rolname = 'reporting'", "1")
	<-locked

	got := writer.do(addSQL(1))
	lock.must("ROLLBACK")
	<-committed
	s.insert(1)
	knownbug.Expect(t, "large-schema-stops-the-cluster", got.err, notApplied)
}
