package scenario

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

func TestFormerPrimarysLastCommitIsNeverSeen(t *testing.T) {
	s := newStage(t, dev.Options{})
	committing := s.strand(s.near(s.a))
	unseen := s.watchForStray()
	s.KillPostgres(s.p.Name)
	s.failOver()
	s.awaitBeneath(s.p, countSQL(strayKey)+" AND pg_is_in_recovery()", "1")
	time.Sleep(2 * moment)

	s.Heal(s.p.Name)
	s.requireRecovery()
	s.requireUnseen(s.readOn(s.p).do(countSQL(strayKey)))
	unseen()
	s.requireFailure(<-committing)
}

// PostgreSQL lets a standby's transaction outlive the promotion, and see new commits.
func TestPromotedReaderSeesNoUnreplicatedWrite(t *testing.T) {
	s := newStage(t, dev.Options{})
	reader := s.readOn(s.a)
	s.switchover(0, s.a.Zone)
	s.cast()
	s.strand(s.near(s.a))
	reading := reader.send(countSQL(strayKey))
	time.Sleep(moment)
	s.failOver()
	s.requireUnseen(<-reading)
}

// trapped is the sessions of a router that knows of no primary but P.
type trapped struct {
	s                       *stage
	key                     int
	writer, reader, replica *client
	writing, reading, both  *client // in transactions
}

func (s *stage) trap() trapped {
	key := s.keyOn(0)
	return trapped{
		s: s, key: key, writer: s.near(s.p), reader: s.near(s.p), replica: s.near(s.p, fromReplica),
		writing: s.near(s.p, "SET zoneproof.idle_lock_timeout = '1h'", "BEGIN", addSQL(key)),
		reading: s.near(s.p, "BEGIN", readSQL(key)),
		both:    s.near(s.p, "SET zoneproof.idle_lock_timeout = '1h'", "BEGIN", fmt.Sprintf("SELECT n FROM t WHERE k = %d FOR KEY SHARE", key)),
	}
}

// overwrite sets the counter on the other side.
func (tr trapped) overwrite() {
	tr.s.awaitSuccessor(0, tr.s.p.Epoch, tr.s.a)
	tr.s.near(tr.s.a).must(strings.Replace(addSQL(tr.key), "n + 1", "1000", 1))
}

func (tr trapped) send() []<-chan answer {
	return []<-chan answer{
		tr.both.send(readSQL(tr.key)), tr.writing.send("COMMIT"), tr.writer.send(addSQL(tr.key)),
		tr.reading.send(readSQL(tr.key)), tr.reader.send(readSQL(tr.key)), tr.replica.send(readSQL(tr.key)),
	}
}

func (tr trapped) requireFenced(requests []<-chan answer) {
	tr.s.t.Helper()
	for _, request := range requests {
		tr.s.requireFailure(<-request)
	}
}

// isolate sets P and its zone's router apart from A and B. The router still hears
// a second shard in other zones, so it doesn't know that it is cut off.
func (s *stage) isolate() {
	s.Do(dev.Request{Action: dev.Cut, Targets: []string{s.p.Name, routerName(s.p.Zone)}, Peers: []string{s.a.Name, s.b.Name}})
}

func TestFencingCoversOpenSessions(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2})
	sessions := s.trap()
	s.isolate()
	sessions.overwrite()
	sessions.requireFenced(sessions.send())

	s.Heal(s.a.Name, s.b.Name)
	s.WaitWhole()
	s.AwaitWritable(routerIn(s.p.Zone), 0)
	require.Equal(t, "1000", s.near(s.p).must(readSQL(sessions.key)))
}

func TestF3PausedPrimaryWakesBelievingItLeads(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2, Services: true})
	s.Kill("control", "metadata")
	s.cast()
	sessions := s.trap()
	sleepers := s.Pause(s.p.Name, routerName(s.p.Zone))
	wake := time.After(20 * time.Second)
	s.isolate() // so that nobody can tell it
	sessions.overwrite()
	requests := sessions.send()
	<-wake
	s.Resume(sleepers...)
	sessions.requireFenced(requests)

	s.Heal(s.a.Name, s.b.Name)
	s.WaitWhole()
	s.AwaitWritable(routerIn(s.p.Zone), 0)
	require.Equal(t, "1000", s.near(s.p).must(readSQL(sessions.key)))
	s.awaitBeneath(s.p, readSQL(sessions.key), "1000")
}

// A primary shows commits as their sessions finish, and a standby in the order of
// the WAL. So each agrees with itself, and the documentation promises no more.
func TestReplicaReadsAgreeOnTheOrderOfCommitsOnlyWithinANode(t *testing.T) {
	const both = "SELECT lpad(a.n::text, 9) || lpad(b.n::text, 9) FROM t a, t b WHERE a.k = 1 AND b.k = 2"
	s := newStage(t, dev.Options{})
	l := s.write(writersIn(2, s.p.Zone)...)
	for _, node := range []dev.Process{s.p, s.a} {
		var seen []string
		reader := s.near(node, fromReplica)
		if node.Name == s.p.Name {
			reader = s.near(node)
		}
		s.await("enough snapshots differ", func() bool {
			got := reader.do("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ;" + both)
			reader.must("ROLLBACK")
			if got.err == nil {
				seen = slices.Compact(append(seen, got.value))
			}
			return len(seen) >= 50
		})
		slices.Sort(seen)
		require.True(t, slices.IsSortedFunc(seen, func(x, y string) int { return cmp.Compare(x[9:], y[9:]) }), "%q", seen)
	}
	l.finish()

	promises, err := os.ReadFile("../../docs/promises.md")
	require.NoError(t, err)
	require.Contains(t, string(promises), "may disagree on the order of two concurrent commits")
}

func TestCutOffReplicaServesNoStaleRead(t *testing.T) {
	const bound = 5 * time.Second
	s := newStage(t, dev.Options{})
	open, tokenless, bearer := s.readOn(s.a), s.near(s.a, fromReplica), s.near(s.a, fromReplica)
	repeatable, writer := s.readOn(s.a, "SET default_transaction_isolation = 'repeatable read'"), s.near(s.b)
	s.CutLink(s.p.Name, s.a.Name)
	writer.must(addSQL(1))
	tooStale := time.After(bound)

	bearer.must("SET zoneproof.token = '" + writer.must("SHOW zoneproof.token") + "'")
	require.Equal(t, "1", bearer.must(readSQL(1)))
	<-tooStale
	require.Equal(t, "1", tokenless.must(readSQL(1)))
	require.Equal(t, "1", open.must(readSQL(1)), "the block moves to the primary")
	require.Equal(t, notApplied, repeatable.do(readSQL(1)).code())
}
