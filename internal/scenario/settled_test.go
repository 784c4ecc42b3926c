package scenario

import (
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

// stopSenders keeps P's WAL from both replicas, which still answer its probes.
func (s *stage) stopSenders() (resume func()) {
	senders := s.beneath(s.p).must("SELECT string_agg(pid::text, ' ') FROM pg_stat_replication")
	signal := func(signal syscall.Signal) {
		for text := range strings.FieldsSeq(senders) {
			pid, err := strconv.Atoi(text)
			require.NoError(s.t, err)
			s.Signal(pid, signal)
		}
	}
	signal(syscall.SIGSTOP)
	return func() { signal(syscall.SIGCONT) }
}

// Only a read of settled rows may leave before the WAL does, however the others were written.
func TestAReadOvertakesNoCommitThatItShows(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.must("CREATE TABLE u (k bigint PRIMARY KEY)")
	s.must("SELECT zoneproof.shard_table('u', 'k')")
	s.must("CREATE FUNCTION copy_on() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO t VALUES (-NEW.k); RETURN NEW; END$$")
	s.must("CREATE TRIGGER copy_on AFTER INSERT ON u FOR EACH ROW EXECUTE FUNCTION copy_on()")
	const idle = "SET zoneproof.idle_lock_timeout = '1h'"
	for _, write := range []struct {
		key int
		sql string
	}{{-2, "UPDATE t SET k = -2 WHERE k = 2"}, {-3, "UPDATE t SET k = -k WHERE k = 3"}, {-4, "INSERT INTO u VALUES (4)"}, {strayKey, insertSQL(strayKey)}} {
		s.await("the node has read the catalog", func() bool { return s.readsSettled(9) })
		bystander, inBlock := s.near(s.p, "BEGIN", readSQL(9)), s.near(s.p, "BEGIN", countSQL(write.key))
		writer, lone := s.near(s.p, idle, "BEGIN", write.sql), s.near(s.p, countSQL(write.key))
		resume := s.stopSenders()
		committing := writer.send("COMMIT")
		s.awaitBeneath(s.p, countSQL(write.key), "1")
		reads := []<-chan answer{inBlock.send(countSQL(write.key)), lone.send(countSQL(write.key))}
		time.Sleep(moment)
		require.Zero(t, len(reads[0])+len(reads[1]), write.sql)
		if write.key != strayKey {
			resume()
			<-committing
			s.WaitWhole()
			s.cast()
			continue
		}
		require.Equal(t, "0", bystander.must(readSQL(9)))
		s.Pause(s.b.Name)
		s.CutLink(s.p.Name, s.a.Name)
		s.CutLink(s.p.Name, s.b.Name)
		resume()
		s.failOver()
		for _, read := range reads {
			s.requireUnseen(<-read)
		}
		require.Equal(t, "0", s.near(s.a).must(countSQL(strayKey)))
	}
}

// readsSettled reports whether a read in a block is answered while a barrier could not be.
func (s *stage) readsSettled(key int) bool {
	reader := s.near(s.p, "BEGIN", readSQL(key))
	resume := s.stopSenders()
	s.flushRecord()
	reading := reader.send(readSQL(key))
	time.Sleep(moment / 2)
	answered := len(reading) > 0
	resume()
	<-reading
	reader.do("ROLLBACK")
	return answered
}

// No commit of its own unsettles the row, so only the unanswered probe holds the read back.
func TestAFencedPrimaryAnswersNoReadOfSettledRows(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2})
	key := s.keyOn(0)
	s.await("the node has read the catalog", func() bool { return s.readsSettled(key) })
	reader := s.near(s.p, "BEGIN", readSQL(key))
	s.isolate()
	trapped{s: s, key: key}.overwrite()
	s.requireFailure(reader.do(readSQL(key)))
}
