package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
)

// costlyReads has a machine serve costlyCapacity a second.
func costlyReads() *load {
	l := reads(1, 1e6)
	l.cost = 10 * ms
	return l
}

const costlyCapacity = 400

func TestWhatIsAdmittedPastCapacityHasTimeLeftToRun(t *testing.T) {
	for _, multiple := range []float64{2, 10} {
		w, crowd, later := newWorld(t, machine, 1), costlyReads(), costlyReads()
		w.offer(crowd, multiple*costlyCapacity, 15*time.Second)
		w.runUntil(15 * time.Second)
		require.Greater(t, crowd.done, 15*costlyCapacity*9/10)
		w.offer(crowd, 0.6*costlyCapacity, 3*time.Second)
		w.runUntil(18 * time.Second)
		w.offer(later, 0.6*costlyCapacity, 10*time.Second)
		w.runUntil(time.Minute)
		require.LessOrEqual(t, crowd.longestWait(), 6*time.Second)
		require.Less(t, later.longestWait(), longWait, "soon after the load has fallen")
		w.requireEmpty()
	}
}

func TestTheLastOfOneBurstHasTimeLeftToRun(t *testing.T) {
	w, crowd := newWorld(t, machine, 1), costlyReads()
	w.burst(crowd, 10*costlyCapacity)
	w.runUntil(time.Minute)
	var late error
	if waited := crowd.longestWait(); waited > 8*time.Second {
		late = fmt.Errorf("one was admitted at its deadline, after %v", waited)
	}
	knownbug.Expect(t, "reads-across-shards-outlast-ten-seconds", late, "at its deadline")
}

// Each refusal costs what the model leaves out: three round trips of a client.
func TestACrowdThatRetriesAtOnceIsRefusedSlowly(t *testing.T) {
	const clients, span = 8000, 30 * time.Second
	w, hot := newWorld(t, machine, 1), checkouts(1, 1, 2*ms)
	hot.lock = "counter"
	for at := time.Duration(0); at < span; at += 10 * ms {
		w.burst(hot, clients-len(w.streams))
		w.runUntil(at + 10*ms)
	}
	require.Less(t, hot.refused, clients*int(span/(5*time.Second)))
	require.Greater(t, hot.done, int(span/(2*ms+2*statementCost))*9/10)
}

// Routers hold new requests for 2 s of an outage.
func TestAFailoversBacklogKeepsItsOrder(t *testing.T) {
	w, backlog, later := newWorld(t, machine, 1), costlyReads(), costlyReads()
	backlog.Waited, backlog.Patience = 2*time.Second, 7*time.Second
	w.burst(backlog, 2*costlyCapacity*6/10)
	w.offer(later, 0.6*costlyCapacity, 10*time.Second)
	w.runUntil(time.Minute)
	require.Zero(t, backlog.refused+later.refused)
	require.Less(t, max(backlog.longestWait(), later.longestWait()), 1500*ms)
}

func TestThoseWhoWaitedForALockKeepTheirPlaces(t *testing.T) {
	w, readers := newWorld(t, machine, 1), reads(1, 1e6)
	readers.lock, readers.shared, w.locks["table"] = "table", true, nil
	w.offer(readers, 200, 8*time.Second)
	w.after(8*time.Second, func() { w.freeLock("table") })
	w.runUntil(time.Minute)
	require.Zero(t, readers.refused)
	require.Greater(t, readers.longestWait(), 6*time.Second)
}

func TestAThrongAtASlowRowStaysOutOfPostgreSQL(t *testing.T) {
	w, hot := newWorld(t, machine, 1), checkouts(1, 1e6, 10*ms)
	hot.lock, hot.row = "counter", 1
	w.idle[""], w.backends = machine.Backends, machine.Backends
	w.burst(hot, machine.Backends/2-8)
	w.runUntil(100 * ms)
	hot.prepared = explainedFor + 100*ms
	w.runUntil(turnPatience + (rowWidth+1)*hot.prepared)
	require.LessOrEqual(t, w.mostLockWaiters, rowWidth)
	w.requireEmpty()
}

func TestAThrongWaitsForOneHolderHoweverLong(t *testing.T) {
	w, hot := newWorld(t, machine, 1), checkouts(1, 1e6, 10*ms)
	hot.lock, hot.row = "counter", 1
	w.idle[""], w.backends = machine.Backends, machine.Backends
	w.burst(hot, 3*leastCrowd)
	w.runUntil(100 * ms)
	require.NotZero(t, hot.done)
	w.takeLock("counter", func() { w.after(30*time.Second, func() { w.freeLock("counter") }) })
	w.runUntil(3 * time.Second)
	require.Len(t, w.locks["counter"], 3*leastCrowd-hot.done, "only PostgreSQL can see a deadlock")
	w.runUntil(time.Minute)
	require.Equal(t, 3*leastCrowd, hot.done)
}

func TestASmallThrongThatKeepsComingIsNotRefused(t *testing.T) {
	w, hot := newWorld(t, machine, 1), checkouts(1, 1e6, 50*ms)
	hot.lock, hot.row = "counter", 1
	for at := time.Duration(0); at < 20*time.Second; at += 10 * ms {
		w.burst(hot, 2*leastCrowd-len(w.streams))
		w.runUntil(at + 10*ms)
	}
	require.Zero(t, hot.refused)
}

func TestAThrongGoesInBeforePostgreSQLLooksForItsHoldersDeadlock(t *testing.T) {
	w, hot := newWorld(t, machine, 1), checkouts(1, 1e6, 10*ms)
	hot.lock, hot.row = "counter", 1
	w.idle[""], w.backends = machine.Backends, machine.Backends
	w.burst(hot, 3*leastCrowd)
	w.runUntil(100 * ms)
	hot.cost = time.Hour // of the holder's next statement
	for w.rows[1].holder == nil || w.rows[1].holder.state != running {
		require.Less(t, w.now.Sub(w.start), time.Second)
		w.runUntil(w.now.Sub(w.start) + statementCost/2)
	}
	require.NotZero(t, w.parked)
	w.runUntil(w.now.Sub(w.start) + 900*ms)
	require.Zero(t, w.parked)
}
