package txn

import (
	"time"

	"zoneproof/internal/wire"
)

const (
	// A session's retry follows within retryTime.
	retryTime = 250 * time.Millisecond
	// These bound what a client gains by rolling back all that it writes.
	mostHeadStart, mostRetries = time.Second, 3
	// A transaction that is younger than this has met no queue.
	leastAge = 25 * time.Millisecond
)

// seniority lets a retry keep its transaction's place in a shard's queue. A buyer whose seat was taken, or whose
// transaction was lost in a failover, would otherwise wait out the backlog twice. No deadline depends on it.
//
// It describes the session's last transaction that began by writing one key.
type seniority struct {
	shard   int
	opening wire.Opening
	// born is when the first try began, and zero if the place is given up. Ended is zero while the transaction is open.
	born, ended time.Time
	retries     int
	// failed says that it has met 40001.
	failed bool
}

func (s *seniority) isOpen() bool { return !s.born.IsZero() && s.ended.IsZero() }

// begin takes such a transaction's first request, and returns the time by which that is queued.
func (s *seniority) begin(arrived time.Time, shard int, opening wire.Opening) time.Time {
	switch {
	case s.isOpen(): // the request is sent again
	case s.opening == opening && !s.born.IsZero() && arrived.Sub(s.ended) < retryTime && s.retries < mostRetries:
		s.born = arrived.Add(-min(max(arrived.Sub(s.born), 0), mostHeadStart))
		s.shard, s.ended, s.retries, s.failed = shard, time.Time{}, s.retries+1, false
	default:
		*s = seniority{shard: shard, opening: opening, born: arrived}
	}
	return s.born
}

// end returns word for the shard, if the retry is likely to come from another session: a pool's client pauses after an error.
func (s *seniority) end(committed bool) *wire.Retry {
	if !s.isOpen() {
		return nil
	}
	if committed {
		*s = seniority{}
		return nil
	}
	s.ended = time.Now()
	if age := s.ended.Sub(s.born); s.failed && age >= leastAge {
		return &wire.Retry{Opening: s.opening, Waited: min(age, mostHeadStart)}
	}
	return nil
}
