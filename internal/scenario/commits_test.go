package scenario

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/health"
	"zoneproof/internal/lab/dev"
)

// PostgreSQL's own synchronous commit reports success when it is canceled, and
// shows the row to everyone.
func TestCancelledCommit(t *testing.T) {
	t.Parallel()
	for name, giveUp := range map[string]func(*client){
		"cancel":     func(c *client) { require.NoError(c.t, c.conn.CancelRequest(c.t.Context())) },
		"disconnect": func(c *client) { hangUp(c.conn) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, dev.Options{})
			writer, fresh, open := s.near(s.a), s.near(s.a), s.near(s.a, "BEGIN", countSQL(1))
			committing := s.strand(writer)
			giveUp(writer)
			reads := []<-chan answer{fresh.send(countSQL(strayKey)), open.send(countSQL(strayKey))}
			time.Sleep(moment)
			s.failOver()

			require.Contains(t, append(faultCodes, canceled), (<-committing).code())
			for _, read := range reads {
				s.requireUnseen(<-read)
			}
			s.Heal(s.p.Name)
			s.requireRecovery()
		})
	}
}

func TestUnknownOutcomeIsNeverReplayed(t *testing.T) {
	s := newStage(t, dev.Options{})
	holder := s.lockCounters()
	updating := s.near(s.a).send(addSQL(1))
	s.awaitLockWaiters(1)
	s.CutOneWay(s.p.Name, routerName(s.a.Zone))
	holder.must("ROLLBACK")
	s.awaitBeneath(s.a, readSQL(1), "1")
	s.Kill(s.p.Name)

	got := <-updating
	require.Contains(t, []string{succeeded, inDoubt}, got.code(), got.err)
	require.Equal(t, "1", s.must(readSQL(1)))
}

func TestLateCommit(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*stage){
		"broken link": func(s *stage) {
			s.CutLink(s.p.Name, routerName(s.a.Zone))
			time.Sleep(2 * moment)
			s.Heal(s.p.Name)
		},
		"node restarted over its PostgreSQL": func(s *stage) {
			s.Signal(s.p.PID, syscall.SIGKILL)
			s.await("the node is gone", func() bool { return s.Process(s.p.Name).Exit != "" })
			s.Start(s.p.Name)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, dev.Options{})
			holder := s.lockCounters()
			updating := s.near(s.a).send(addSQL(1))
			s.awaitLockWaiters(1)
			interrupt(s)
			time.Sleep(2 * moment) // the router asks for the outcome
			hangUp(holder.conn)

			got := <-updating
			s.WaitWhole()
			s.must("SELECT k FROM t WHERE k = 1 FOR UPDATE") // queues behind any update that is left
			s.requireTrue(1, got)
		})
	}
}

func TestDeadConnectionsEndWithTheirPrimary(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.lockCounters()
	clients := make([]*client, 80) // more than a node has backends
	for i := range clients {
		clients[i] = s.near(s.a)
	}
	updates := make([]<-chan answer, len(clients))
	for i, c := range clients {
		updates[i] = c.send(addSQL(i + 1))
	}
	s.awaitLockWaiters(16)
	s.Cut(s.p.Name)
	cut := time.Now()

	answers := make([]answer, len(updates))
	for i, update := range updates {
		answers[i] = <-update
	}
	require.Less(t, time.Since(cut), answerLimit)
	for i, got := range answers {
		s.requireTrue(i+1, got)
		clients[i].must(readSQL(1))
	}
}

// A round trip of 20 ms keeps nearly every writer in the middle of a commit.
func TestCommitsInDoubtGetTheirTrueResult(t *testing.T) {
	t.Parallel()
	for _, loss := range zoneLosses {
		t.Run(string(loss.do), func(t *testing.T) {
			s := newStage(t, dev.Options{RTT: 20 * time.Millisecond})
			l := s.write(writersIn(48, s.a.Zone, s.b.Zone)...)
			zone := []string{"zone:" + s.p.Zone}
			var losses []time.Time
			for range 3 {
				s.switchover(0, s.p.Zone)
				l.progress()
				s.Do(dev.Request{Action: loss.do, Targets: zone})
				losses = append(losses, time.Now())
				l.progress()
				s.Do(dev.Request{Action: loss.undo, Targets: zone})
			}
			codes := l.finish()

			caught := map[string]int{}
			total := 0
			for _, at := range losses {
				for _, c := range l.inFlight(at) {
					caught[c.code()]++
					total++
					if c.sql != "COMMIT" {
						require.NotEqual(t, notApplied, c.code(), "a lone statement that was not applied must be run again")
					}
				}
			}
			t.Logf("%d commits caught: %v; all errors: %v", total, caught, codes)
			require.Positive(t, total)
			require.Zero(t, codes[broken]+codes[turnedAway], "a surviving router dropped clients")
			require.Less(t, 100*codes[inDoubt], total, "1%% or more of the caught commits ended as 08007")
		})
	}
}

func TestF2SlowReplicasNeverMakeCommitsAsynchronous(t *testing.T) {
	const delay = 100 * time.Millisecond
	s := newStage(t, dev.Options{})
	l := s.write(writersIn(3, s.a.Zone)...)

	// One slow replica is left behind.
	s.Slow(4*delay, s.b.Name)
	s.awaitStatus(health.Degraded, s.b.Name)
	l.progress()

	// With no quick replica, a commit waits for a slow one, whatever the client asks for.
	hasty := s.near(s.p)
	s.slowLink(s.p, s.a)
	got := hasty.do("UPDATE t SET n = length(set_config('synchronous_commit', 'off', false)) WHERE k = 50")
	if got.err == nil {
		require.GreaterOrEqual(t, got.took, 2*delay)
	}
	l.progress()

	// With none at all, no commit is acknowledged, for longer than any request may wait.
	s.Pause(s.a.Name, s.b.Name)
	from := time.Now()
	s.awaitStatus(health.Refusing)
	time.Sleep(answerLimit)
	until := time.Now()

	s.Cut(s.p.Name)
	s.Kill(s.p.Name)
	s.Heal(s.b.Name)
	s.Resume(s.a.Name, s.b.Name)
	l.progress()
	require.NotEmpty(t, l.finish())
	l.requireNoneAcknowledged(from, until)
}

func TestFrozenRoutersRowLocksAreFreed(t *testing.T) {
	s := newStage(t, dev.Options{})
	holder := s.near(s.b, "SET zoneproof.idle_lock_timeout = '1h'", "BEGIN", "UPDATE t SET n = 100 WHERE k = 1")
	waiter := s.near(s.a)
	s.Pause(routerName(s.b.Zone))
	require.Equal(t, "1", waiter.must(addSQL(1)+" RETURNING n"))

	s.Resume(routerName(s.b.Zone))
	s.requireFailure(holder.do("COMMIT"))
	require.Equal(t, "1", s.must(readSQL(1)))
}

// An idle shard sends its replicas nothing, so a frozen one even stays fresh.
func TestReadOnAFrozenReplicaMovesOn(t *testing.T) {
	s := newStage(t, dev.Options{})
	reader := s.readOn(s.a)
	reader.must("ROLLBACK")
	s.PausePostgres(s.a.Name)
	require.Equal(t, "1", reader.must(countSQL(1)))
	s.requireRecovery()
}
