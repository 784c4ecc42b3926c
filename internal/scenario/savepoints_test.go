package scenario

import (
	"testing"

	"zoneproof/internal/health"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/knownbug"
)

// shutOut restarts replicas beside an open transaction that has written under 100 savepoints, and returns its client.
func (s *stage) shutOut(replicas ...dev.Process) *client {
	job := s.near(s.p, "SET application_name = 'import'", "BEGIN")
	for key := 1; key <= counters; key++ {
		job.must("SAVEPOINT s;" + addSQL(key) + "; RELEASE s")
	}
	s.beneath(s.p).must("CHECKPOINT")
	s.insert(1)
	for _, replica := range replicas {
		s.awaitBeneath(replica, countSQL(s.rows), "1")
		s.beneath(replica).must("CHECKPOINT")
	}
	for _, replica := range replicas {
		s.Kill(replica.Name)
		s.Start(replica.Name)
		s.awaitStatus(health.Degraded, replica.Name+": it stores WAL, but can answer no reads", "savepoints", "application 'import'")
	}
	return job
}

func TestWritesGoOnWithOnlyAReplicaThatSavepointsShutOut(t *testing.T) {
	s := newStage(t, dev.Options{})
	job := s.shutOut(s.a)
	s.Kill(s.b.Name)
	s.insert(10)
	s.awaitStatus(health.Degraded, "savepoints", s.b.Name+" is down")
	t.Run("and it answers reads", func(t *testing.T) {
		knownbug.Expect(t, "savepoints-shut-out-a-replica", s.peek(s.a, readSQL(counters)).err, turnedAway)
	})
	job.must("COMMIT")
	s.awaitBeneath(s.a, readSQL(counters), "1")
	s.Start(s.b.Name)
	s.requireRecovery()
}

func TestReplicasThatSavepointsShutOutOutliveTheirPrimary(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.shutOut(s.a, s.b)
	s.insert(10)
	s.Kill(s.p.Name)
	s.insert(10)
	s.awaitBeneath(s.a, readSQL(counters), "0")
	s.awaitBeneath(s.b, readSQL(counters), "0")
	s.Start(s.p.Name)
	s.requireRecovery()
}
