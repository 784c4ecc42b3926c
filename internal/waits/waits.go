// Package waits measures where requests spend their time. A wait costs two readings of
// the clock and two uncontended locks, and a meter's size never changes.
package waits

import (
	"math/bits"
	"sync"
	"time"
)

// Kind names a wait.
type Kind string

// A router's waits, which it measures for each shard.
const (
	// Failover is a request's wait for a primary that admits it.
	Failover Kind = "failover"
	// Shard runs from when a request is sent until its outcome is back.
	Shard Kind = "shard"
)

// A node's waits. Request covers all the others, and Postgres covers Lock.
const (
	Request  Kind = "request"
	Commits  Kind = "commits"
	Backend  Kind = "backend"
	Turn     Kind = "turn"
	Postgres Kind = "postgres"
	Lock     Kind = "lock"
	Batch    Kind = "batch"
	Gate     Kind = "gate"
)

// Each bucket's bound is twice the one before. The last has none.
const (
	Buckets    = 18
	firstBound = 125 * time.Microsecond
)

// Bound is the longest wait that a bucket counts.
func Bound(bucket int) time.Duration { return firstBound << bucket }

var origin = time.Now()

// Moment is a reading of the monotonic clock, which costs half of what time.Now does.
type Moment time.Duration

// Now is never zero.
func Now() Moment { return Moment(time.Since(origin)) + 1 }

// Meter follows one kind of wait. The zero Meter is ready for concurrent use.
type Meter struct {
	mu    sync.Mutex
	ended Reading
	// open counts the waits that have not ended, and began is the sum of their starts.
	open  int
	began Moment
}

// Begin starts a wait, which End must end.
func (m *Meter) Begin() Moment {
	now := Now()
	m.mu.Lock()
	m.open, m.began = m.open+1, m.began+now
	m.mu.Unlock()
	return now
}

// End returns how long the wait took.
func (m *Meter) End(began Moment) time.Duration {
	took := time.Duration(Now() - began)
	m.mu.Lock()
	m.open, m.began = m.open-1, m.began-began
	m.ended.add(took, 1)
	m.mu.Unlock()
	return took
}

// Add counts waits whose beginning was not seen.
func (m *Meter) Add(took time.Duration, count uint64) {
	m.mu.Lock()
	m.ended.add(took, count)
	m.mu.Unlock()
}

// Open counts the waits that have not ended.
func (m *Meter) Open() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.open
}

// Read returns the totals since the process started.
func (m *Meter) Read() Reading {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := m.ended
	r.Pending = time.Duration(Moment(m.open)*Now() - m.began) // an overflow of both terms cancels out
	return r
}

// Reading is a histogram of the waits that have ended.
type Reading struct {
	Counts [Buckets]uint64
	Sum    time.Duration
	// Pending is the time so far of the waits that have not ended.
	Pending time.Duration
}

func (r *Reading) add(took time.Duration, count uint64) {
	r.Counts[min(bits.Len64(uint64(max(took-1, 0)/firstBound)), Buckets-1)] += count
	r.Sum += took * time.Duration(count)
}

// Plus merges two readings.
func (r Reading) Plus(other Reading) Reading {
	for i, count := range other.Counts {
		r.Counts[i] += count
	}
	r.Sum, r.Pending = r.Sum+other.Sum, r.Pending+other.Pending
	return r
}

// Since is what happened after an earlier reading of the same meter.
func (r Reading) Since(earlier Reading) Reading {
	for i, count := range earlier.Counts {
		r.Counts[i] -= count
	}
	r.Sum, r.Pending = r.Sum-earlier.Sum, r.Pending-earlier.Pending
	return r
}

// Count is how many waits have ended.
func (r Reading) Count() (count uint64) {
	for _, n := range r.Counts {
		count += n
	}
	return count
}

// Spent is all the time that was spent waiting, whether or not those waits have ended.
func (r Reading) Spent() time.Duration { return r.Sum + r.Pending }

// Quantile estimates the time within which that share of the waits ended.
func (r Reading) Quantile(share float64) time.Duration {
	rank := share * float64(r.Count())
	var low time.Duration
	for i, count := range r.Counts {
		if count > 0 && rank <= float64(count) {
			return low + time.Duration(float64(Bound(i)-low)*rank/float64(count))
		}
		rank, low = rank-float64(count), Bound(i)
	}
	return 0
}

// Readings has one for each kind of wait.
type Readings map[Kind]Reading

// Since leaves out the kinds in which nothing has waited.
func (r Readings) Since(earlier Readings) Readings {
	since := Readings{}
	for kind, reading := range r {
		if reading = reading.Since(earlier[kind]); reading != (Reading{}) {
			since[kind] = reading
		}
	}
	return since
}

// Merge adds other readings to these.
func (r Readings) Merge(other Readings) {
	for kind, reading := range other {
		r[kind] = r[kind].Plus(reading)
	}
}
