package seat

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/link"
	"zoneproof/internal/node/seat/runner"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/verify"
	"zoneproof/internal/stop"
	"zoneproof/internal/wal"
)

// silentLeaderPatience outlasts the machine's wait for a leader that it suspects.
const silentLeaderPatience = 2 * time.Second

// rewind works in place, so the machine asks for it only under rule 9. If it fails, the seat takes a copy.
// But the loss of its leader says nothing against its data, so it then waits for the election, which drops the task's result.
func (s *Seat) rewind(ctx context.Context, task election.Task) error {
	if err := cmp.Or(s.repairs.AwaitRoom(ctx), s.awaitSoundLeader(ctx, task)); err != nil {
		return err
	}
	err := rewindAndReplay(ctx, s, task)
	if err == nil {
		return nil
	}
	if _, silence := s.source(task).DataBytes(ctx); silence != nil {
		chans.Sleep(ctx, silentLeaderPatience)
	}
	return errors.Join(err, runner.ErrNeedsCopy)
}

// rewindAndReplay returns once the data is consistent, and so acknowledges nothing on data that can't be replayed.
func rewindAndReplay(ctx context.Context, s *Seat, task election.Task) error {
	s.hold.take(ctx, task.Epoch, s.source(task))
	s.runner.StopStandby(ctx)
	s.scrubber.ForgetPages()
	stop.At(stop.BeforeRewind)
	if err := s.postgres.Rewind(ctx, s.source(task)); err != nil {
		return err
	}
	if err := s.runner.Start(ctx, s.postgres.Start); err != nil {
		return err
	}
	running := s.runner.Current()
	relaying, consistent := running.Within(ctx)
	var waiting sync.WaitGroup
	var unready error
	waiting.Go(func() {
		unready = running.Ready(relaying)
		consistent(nil)
	})
	err := s.takeWAL(relaying, task, 0, nil, nil, func(wal.LSN) bool { return false }, func(wal.LSN) {})
	consistent(nil)
	if waiting.Wait(); unready != nil {
		s.runner.Kill()
		return errors.Join(unready, err)
	}
	return nil
}

// IsAwaited says that the seat rewinds from a leader which can't begin to serve without it.
func (s *Seat) IsAwaited() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	task := s.output.Task
	return task.Kind == election.Rewind && !s.conditions.peers[task.Leader].serves && s.machine.Suspects(election.Seats-s.self-task.Leader)
}

// copy sets the old data aside once the new is whole, verified and durable. The new copy
// holds a checkpoint of the leader's epoch, so the position never falls.
func (s *Seat) copy(ctx context.Context, task election.Task) error {
	if !chans.Sleep(ctx, s.countCopy()) {
		return ctx.Err()
	}
	if err := cmp.Or(s.repairs.AwaitRoom(ctx), s.awaitSoundLeader(ctx, task)); err != nil {
		return err
	}
	leave, err := s.repairs.AwaitTurn(ctx, task, s.source(task))
	if err != nil {
		return err
	}
	defer leave()
	s.hold.take(ctx, task.Epoch, s.source(task))
	s.noteFed()
	var verdict verify.Verdict
	err = s.postgres.Copy(ctx, s.source(task), s.repairs.CopyOptions(task), func(found verify.Verdict) error {
		verdict = found
		return s.judgeCopy(task, found)
	})
	if verdict.Corrupt+verdict.Mended > 0 || errors.Is(err, verify.ErrDamagedSource) {
		s.change(func() { s.conditions.own.DamageIn = task.Epoch })
	}
	if err != nil {
		return err
	}
	s.runner.Kill()
	s.scrubber.ForgetPages()
	return s.repairs.Adopt(verdict)
}

// awaitSoundLeader lets a damaged leader yield to the third seat, which ends the task. No
// checksum shows the pages that are ahead of a doubted leader's log, so this seat would keep those.
func (s *Seat) awaitSoundLeader(ctx context.Context, task election.Task) error {
	mayYield := func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.conditions.peers[task.Leader].Damaged && s.machine.ThirdCanFollow()
	}
	for began := time.Now(); mayYield() && time.Since(began) < takeoverPatience; {
		if !chans.Sleep(ctx, election.TickInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// judgeCopy takes a bad page only if that is the way to give the shard a replica. A
// damaged leader yields to a third seat that is well, which then has a better copy to give.
func (s *Seat) judgeCopy(task election.Task, verdict verify.Verdict) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	leader, third := &s.conditions.peers[task.Leader], &s.conditions.peers[election.Seats-s.self-task.Leader]
	thirdIsWell := third.present() && third.freshIn == task.Epoch && !third.sick
	switch {
	case s.isForeign(verdict.System):
		return fmt.Errorf("%s has the data of another shard", s.names[task.Leader])
	case verdict.Corrupt > 0 && (!leader.Damaged || thirdIsWell):
		return verify.ErrDamagedSource
	}
	return nil
}

// countCopy returns the pause before a copy. Each costs the primary a checkpoint and
// a read of all its data, so those that don't put the seat on duty grow rarer. One that goes on costs neither.
func (s *Seat) countCopy() time.Duration {
	longest := 30 * time.Second
	if s.postgres.HasUnfinishedCopy() {
		longest = failurePause
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copies++
	return min(time.Duration(s.copies-1)*time.Duration(s.copies-1)*time.Second/2, longest)
}

func (s *Seat) source(task election.Task) postgres.Source {
	return func(ctx context.Context) (net.Conn, error) { return s.dialLeader(ctx, task, link.Tunnel) }
}
