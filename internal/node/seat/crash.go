package seat

import (
	"context"
	"errors"
	"net"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/link"
	"zoneproof/internal/node/relay"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/verify"
	"zoneproof/internal/wal"
)

// This file keeps a shard with two seats from waiting for the data of a primary that has crashed. journal/decisions/reboots.md has the proof.

// inspect finishes a survey. It defers a long inspection as soon as the only peer can lead meanwhile.
func inspect(ctx context.Context, s *Seat, survey *verify.Survey) error {
	if !survey.Inspection.IsWorthDeferring() || s.postgres.Deferral != nil {
		return survey.Inspect(ctx)
	}
	inspecting, interrupt := context.WithCancel(ctx)
	hasHeir, planned := make(chan bool), *survey
	go func() {
		found := findHeir(ctx, s, planned.Position) == nil
		for !found && chans.Sleep(inspecting, failurePause) {
			found = findHeir(inspecting, s, planned.Position) == nil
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

// findHeir returns nil once a peer has said that it holds all of this seat's log.
func findHeir(ctx context.Context, s *Seat, end wal.Position) error {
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
	if err := giveLog(ctx, s, heir, end, func() bool { return true }); err != nil { // no other task runs meanwhile
		return err
	}
	await(func(c *peerCondition) bool { return c.logEnd >= end.LSN }) // or this seat would stand, as the only one that can win
	return ctx.Err()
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
		Epoch: task.Epoch, Grants: &s.grants, Meter: &s.intake.meter,
		Held: s.settledAt.LSN, Flushed: func(end wal.LSN) bool { return s.flushed(task, end) }, Replayed: func(wal.LSN) {}, Timed: s.instruments.Disk.Add,
	}
	return relay.StandIn{User: postgres.Superuser, Epoch: task.Epoch, Log: data.Append(from)}.Run(ctx, receiver, primary)
}
