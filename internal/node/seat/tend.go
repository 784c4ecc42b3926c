package seat

import (
	"cmp"
	"context"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/node/repair"
	"zoneproof/internal/node/seat/runner"
)

const (
	tendInterval = 500 * time.Millisecond
	// A replica goes off duty only after the other has been fresh for so many rounds.
	// The two numbers differ, so that the second sees the first go.
	firstTurn, secondTurn = 2, 5
	// One whose replay has stopped is of little use, and waits no longer than this.
	stoppedTurn = 20
)

// tend does a replica's upkeep until its Follow task ends, and ends that task when
// PostgreSQL has to stop for it.
func (s *Seat) tend(ctx context.Context, task election.Task, r *replica, running *runner.Run) {
	first, third := task.Leader.Peers()[0] == s.self, election.Seats-s.self-task.Leader
	turn := secondTurn
	if first {
		turn = firstTurn
	}
	tidy := sync.OnceFunc(func() {
		s.repairs.NoteCaughtUp()
		if err := running.ForgetEpochs(ctx, task.Epoch); err != nil {
			s.log.Warn("cannot free the files of old epochs", "err", err)
		}
	})
	var covered, stopped, slotless int
	joined := false
	for chans.Sleep(ctx, tendInterval) {
		if staleness, _ := r.staleness(); staleness <= freshLimit {
			joined = true
			s.noteFed()
			s.hold.release()
			tidy()
		} else if !joined {
			s.repairs.Progress.Note("replaying WAL", r.behind())
			s.hold.take(ctx, task.Epoch, s.source(task))
		}
		// A new slot is quicker, unless writes stay open.
		if count(&slotless, joined && s.mayBorrowSlot(task)); slotless%(turn+1) == turn && s.borrowSlot(ctx, task, r) {
			r.giveUp(errNoSlot)
			return
		}
		next, due := s.limits.dueRefit(task.Epoch, running)
		blocked := r.blocked.Load()
		count(&stopped, running.Outgrown() || blocked)
		curable := s.isCurable(task.Leader)
		count(&covered, (due || curable || stopped > 0) && s.isFresh(third, task))
		if curable && covered >= turn {
			r.giveUp(repair.ErrDamaged)
			return
		}
		if covered >= turn || stopped >= stoppedTurn || (stopped > 0 && first) {
			if blocked {
				r.giveUp(errBlocked)
				return
			}
			s.limits.lastRefit = next
			r.giveUp(errNewLimits)
			return
		}
	}
}

// isFresh reports whether a peer can carry the task's leader without this seat.
func (s *Seat) isFresh(peer election.Seat, task election.Task) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.conditions.peers[peer].present() && s.conditions.peers[peer].freshIn == task.Epoch
}

// behind is how much of the primary's WAL is yet to be replayed. Until PostgreSQL says, it counts from where the task began.
func (r *replica) behind() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return int64(r.durable) - int64(cmp.Or(r.replayed, r.settled))
}
