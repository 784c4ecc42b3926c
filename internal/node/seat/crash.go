package seat

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/link"
	"zoneproof/internal/node/relay"
	"zoneproof/internal/node/seat/bequest"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/verify"
	"zoneproof/internal/wal"
)

// This file keeps a shard with two seats from waiting for the data of a primary that has crashed. journal/decisions/reboots.md has the proof.

const heirPatience, heirPoll = 1500 * time.Millisecond, 5 * time.Millisecond

// inspect finishes a survey. It defers a long inspection as soon as the only peer can lead meanwhile.
func inspect(ctx context.Context, s *Seat, survey *verify.Survey) error {
	if !survey.Inspection.IsWorthDeferring() || s.postgres.Deferral != nil {
		return survey.Inspect(ctx)
	}
	inspecting, interrupt := context.WithCancel(ctx)
	hasHeir, planned := make(chan bool), *survey
	go func() {
		found := bequeath(ctx, s, planned.Position) == nil
		for !found && chans.Sleep(inspecting, failurePause) {
			found = bequeath(inspecting, s, planned.Position) == nil
		}
		interrupt()
		hasHeir <- found
	}()
	err := survey.Inspect(inspecting)
	interrupt()
	if !<-hasHeir || survey.Doubted || err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	s.log.Info("voting and storing WAL while it reads its data, since a peer is away")
	*survey = planned
	if err = s.postgres.Defer(ctx, survey); err == nil {
		s.ledger.Open()
		s.SetStreamless(true) // until its PostgreSQL runs, or an heir with no slot would wait for this seat to stand
	}
	return err
}

// bequeath returns nil once a peer has said that it holds all of this seat's log.
func bequeath(ctx context.Context, s *Seat, end wal.Position) error {
	ctx, cancel := context.WithTimeout(ctx, heirPatience)
	defer cancel()
	await := func(wanted func(*peerCondition) bool) (heir election.Seat) {
		for heir = election.Nobody; heir == election.Nobody && chans.Sleep(ctx, heirPoll); {
			s.mu.Lock()
			for _, peer := range s.self.Peers() {
				if c := &s.conditions.peers[peer]; c.present() && wanted(c) {
					heir = peer
				}
			}
			s.mu.Unlock()
		}
		return heir
	}
	heir := await(func(*peerCondition) bool { return true })
	if heir == election.Nobody {
		return ctx.Err()
	}
	conn, err := s.peers.dial(ctx, heir, bequest.Purpose)
	if err != nil {
		return err
	}
	defer link.CloseWith(ctx, conn)()
	if err := bequest.Give(conn, s.postgres.Data, end); err != nil {
		return err
	}
	await(func(c *peerCondition) bool { return c.logEnd >= end.LSN }) // or this seat would stand, as the only one that can win
	return ctx.Err()
}

// ServeBequest is the link.Handler for bequest.Purpose.
func (s *Seat) ServeBequest(ctx context.Context, conn net.Conn, name string) error {
	ctx, cancel := context.WithTimeout(ctx, heirPatience)
	defer cancel()
	return serveGiver(ctx, s, conn, name, bequest.Take, (*election.Machine).Inherits)
}

// serveGiver has the seat settle anew, and take the WAL before it reads its position (rule 5).
func serveGiver(ctx context.Context, s *Seat, conn net.Conn, name string,
	take func(io.ReadWriter, func(wal.Position) wal.Position) (*bequest.Bequest, error),
	holds func(*election.Machine, election.Seat, wal.Position) (held wal.Position, decided bool),
) error {
	giver, err := s.peers.named(name)
	if err != nil {
		return err
	}
	defer link.CloseWith(ctx, conn)()
	left, err := take(conn, func(offered wal.Position) (held wal.Position) {
		ctx, cancel := context.WithTimeout(ctx, heirPatience)
		defer cancel()
		for decided := false; !decided && chans.Sleep(ctx, heirPoll); {
			s.step(func(m *election.Machine) { held, decided = holds(m, giver, offered) })
		}
		return held
	})
	if left != nil {
		s.step(func(m *election.Machine) {
			if m.SettleAnew() {
				s.bequest.Store(left)
			}
		})
	}
	return err
}

// inherit follows the survey of a running standby, and says whether the log may have changed.
func inherit(ctx context.Context, s *Seat, end wal.Position) bool {
	if ctx.Err() != nil { // it is for the next task
		return false
	}
	left, running := s.bequest.Swap(nil), s.runner.Current()
	if left == nil || running == nil {
		return false
	}
	var err error
	if left.Epoch != end.Epoch {
		s.runner.StopStandby(ctx)
		err = errors.Join(s.ledger.NoteFollowed(left.Epoch), s.postgres.Data.PrepareRecovery(ctx))
	}
	if err == nil {
		err = left.AddTo(s.postgres.Data, end)
	}
	s.log.Info("taking the last WAL of a seat that cannot lead", "after", end, "epoch", left.Epoch, "err", err)
	if err != nil || left.Epoch != end.Epoch {
		s.runner.Kill() // a start sets aside what is half written
		return true
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), heirPatience/3)
	defer cancel()
	rereadLog(ctx, running)
	return true
}

// storeWAL is a Follow task with no PostgreSQL, for as long as the inspection lasts.
func storeWAL(ctx context.Context, s *Seat, task election.Task) error {
	ctx, cancel := s.postgres.Deferral.Within(ctx)
	defer cancel()
	s.mu.Lock()
	fork, told := s.machine.Fork(), s.heartbeats.recorded[task.Leader]
	current := s.output.Task == task
	s.mu.Unlock()
	data, from := s.postgres.Data, s.settledAt
	if !current || from.Epoch != task.Epoch && from != fork {
		<-ctx.Done()
		return nil
	}
	err := errors.Join(s.vouchFile.KeepLeaders(told), s.ledger.NoteFollowed(task.Epoch))
	if err == nil && from == fork {
		// A timeline's first segment begins with a copy of the WAL before the fork.
		from = wal.Position{Epoch: task.Epoch, LSN: fork.LSN.SegmentStart()}
		if err = data.PrepareRecovery(ctx); err == nil {
			err = data.Announce(task.Epoch, fork, func() {})
		}
	}
	var primary net.Conn
	if err == nil {
		primary, err = s.dialLeader(ctx, task, link.Replicate)
	}
	if err != nil {
		return err
	}
	receiver := &relay.Receiver{
		Held: s.settledAt.LSN, Flushed: func(end wal.LSN) bool { return s.flushed(task, end) }, Replayed: func(wal.LSN) {}, Timed: s.instruments.Disk.Add,
	}
	return relay.StandIn{User: postgres.Superuser, Epoch: task.Epoch, Log: data.Append(from)}.Run(ctx, receiver, primary)
}
