package seat

import (
	"context"
	"errors"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/link"
	"zoneproof/internal/node/relay"
	"zoneproof/internal/node/seat/runner"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/wal"
)

// longReplay is the least WAL whose replay is worth a stand-in, unless PostgreSQL has yet to start too.
const longReplay = 16 << 20

// standIn takes and acknowledges the leader's WAL until PostgreSQL asks for that itself. With the third seat away, writes would otherwise wait for all of this one's replay.
// It fails only if the seat must settle again. After a failed sync, say, the log's files may show more than the disk has.
func (s *Seat) standIn(ctx context.Context, task election.Task, receiver *relay.Receiver) error {
	running, data := s.runner.Current(), s.postgres.Data
	defer running.Hurry() // only PostgreSQL can take WAL from then on
	s.mu.Lock()
	fork, current := s.machine.Fork(), s.output.Task == task
	s.mu.Unlock()
	redo, err := running.Redo()
	if err != nil || !current || task.Kind != election.Follow || s.postgres.RecyclesWAL() {
		return nil //nolint:nilerr // PostgreSQL will ask
	}
	starting := !running.Accepting() && !data.HasBackupLabel()
	// A seat that has just handed over is at the fork, or has followed an epoch that a zone's loss has ended since.
	crosses := starting && s.settledAt.Epoch == fork.Epoch && !data.KnowsOf(task.Epoch)
	if !crosses && (s.settledAt.Epoch != task.Epoch || s.settledAt.LSN < redo+longReplay) {
		return nil
	}
	// A walreceiver that has just been cut off is back within moments.
	const moment = 20 * time.Millisecond
	if running.AsksForWAL() || !chans.Sleep(ctx, moment) || running.AsksForWAL() {
		return nil
	}
	s.log.Info("storing WAL while PostgreSQL replays", "megabytes", uint64(s.settledAt.LSN-min(redo, s.settledAt.LSN))>>20)
	receiver.Replayed = func(wal.LSN) {}
	defer running.NoteLengthened()
	u := understudy{seat: s, task: task, receiver: receiver, running: running}
	if crosses {
		err = u.cross(ctx, fork)
	}
	if err == nil && ctx.Err() == nil {
		err = u.store(ctx, crosses)
	}
	if errors.Is(err, datadir.ErrRival) {
		return nil
	}
	return err
}

// understudy does a walreceiver's work for a Follow task. While it does, PostgreSQL's own gets no WAL.
type understudy struct {
	seat     *Seat
	task     election.Task
	receiver *relay.Receiver
	running  *runner.Run
}

// cross completes the log up to the fork, and begins the task's timeline there. journal/decisions/uneven.md has the proof.
func (u understudy) cross(ctx context.Context, fork wal.Position) error {
	s := u.seat
	if s.settledAt.Before(fork) {
		if err := s.ledger.NoteFollowed(fork.Epoch); err != nil {
			return err
		}
		if err := u.relay(ctx, ctx, s.settledAt, fork.LSN); err != nil || ctx.Err() != nil {
			return err
		}
		u.receiver.Held = fork.LSN
	}
	if err := s.ledger.NoteFollowed(u.task.Epoch); err != nil {
		return err
	}
	return s.postgres.Data.Branch(u.task.Epoch, fork)
}

// store lasts until PostgreSQL asks for WAL. After a crossing its first request is refused, which makes it look for the new timeline and replay that too.
func (u understudy) store(ctx context.Context, crossed bool) error {
	const poll = 2 * time.Millisecond
	replaying, replayed := context.WithCancel(ctx)
	done := make(chan struct{})
	defer func() { replayed(); <-done }()
	go func() {
		defer close(done)
		defer replayed()
		if crossed {
			u.running.NoteLengthened()
			u.running.RereadLog(replaying)
		}
		for chans.Sleep(replaying, poll) && !u.running.AsksForWAL() { //nolint:revive // it only waits
		}
	}()
	return u.relay(ctx, replaying, wal.Position{Epoch: u.task.Epoch, LSN: u.receiver.Held}, 0)
}

// relay adds to a timeline of the log, whose end is given. The end of needed is no error.
func (u understudy) relay(ctx, needed context.Context, from wal.Position, until wal.LSN) error {
	primary, err := u.seat.dialLeader(ctx, u.task, link.Replicate)
	if err != nil {
		return err
	}
	return relay.StandIn{User: postgres.Superuser, Epoch: from.Epoch, Until: until, Log: u.seat.postgres.Data.Append(from)}.Run(needed, u.receiver, primary)
}
