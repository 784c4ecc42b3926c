package seat

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/link"
	"zoneproof/internal/node/seat/waltransfer"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/stop"
	"zoneproof/internal/wal"
)

// This file gives and takes WAL between two epochs. journal/decisions/wal-transfers.md has the proofs.

const (
	transferPatience = 30 * time.Second
	// heirPatience is how long the seat that takes WAL may need to settle, and say where its log ends.
	heirPatience, heirPoll = 1500 * time.Millisecond, 5 * time.Millisecond
)

var errNoHeir = errors.New("the election has moved on")

// giveLog sends an heir transfers until it has all of a log. IsOffered says that this is still the seat's log.
func giveLog(ctx context.Context, s *Seat, heir election.Seat, end wal.Position, isOffered func() bool) (err error) {
	read := func(after wal.Position) (*waltransfer.Transfer, error) {
		transfer, err := waltransfer.Read(s.postgres.Data, after, end)
		if !isOffered() {
			return nil, errNoHeir
		}
		return transfer, err
	}
	give := func() (wal.Position, error) {
		ctx, cancel := context.WithTimeout(ctx, transferPatience)
		defer cancel()
		conn, err := s.peers.dial(ctx, heir, waltransfer.Purpose)
		if err != nil {
			return wal.Position{}, err
		}
		defer link.CloseWith(ctx, conn)()
		return waltransfer.Give(conn, end, read)
	}
	for reached := (wal.Position{}); err == nil && reached != end; {
		reached, err = give()
	}
	return err
}

// ServeTransfer is the link.Handler for waltransfer.Purpose.
// The seat settles anew, and adds the WAL to its log before it reads its position (rule 5).
func (s *Seat) ServeTransfer(ctx context.Context, conn net.Conn, name string) error {
	giver, err := s.peers.named(name)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, transferPatience)
	defer cancel()
	defer link.CloseWith(ctx, conn)()
	transfer, err := waltransfer.Take(conn, func(offered wal.Position) wal.Position { return answerOffer(ctx, s, giver, offered) })
	if transfer != nil {
		s.step(func(m *election.Machine) {
			if m.SettleAnew() {
				s.transfers.accepted = transfer
			}
		})
	}
	return err
}

func answerOffer(ctx context.Context, s *Seat, giver election.Seat, offered wal.Position) (held wal.Position) {
	ctx, cancel := context.WithTimeout(ctx, heirPatience)
	defer cancel()
	for decided := false; !decided && chans.Sleep(ctx, heirPoll); {
		s.step(func(m *election.Machine) { held, decided = m.Accepts(giver, offered) })
	}
	return held
}

// takeTransfer follows a survey, and says whether the log may have changed.
func takeTransfer(ctx context.Context, s *Seat, task election.Task, end wal.Position, doubted bool) bool {
	if ctx.Err() != nil { // it is for the next task
		return false
	}
	s.mu.Lock()
	transfer := s.transfers.accepted
	s.transfers.accepted = nil
	early := transfer == nil && !doubted && s.machine.TakesGift(task, end)
	if early {
		transfer = s.transfers.early
	}
	s.mu.Unlock()
	running := s.runner.Current()
	if transfer == nil || running == nil {
		return false
	}
	switch err := addTransfer(ctx, s, transfer, end); {
	case err != nil || transfer.End.Epoch != end.Epoch:
		s.runner.Kill() // a start sets aside what is half written
	case early: // an election waits
		running.NoteLengthened()
	default:
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), heirPatience/3)
		defer cancel()
		running.NoteLengthened()
		running.RereadLog(ctx)
	}
	stop.At(stop.AfterTransfer)
	return true
}

func addTransfer(ctx context.Context, s *Seat, transfer *waltransfer.Transfer, end wal.Position) (err error) {
	if epoch := transfer.End.Epoch; epoch != end.Epoch {
		s.runner.StopStandby(ctx)
		err = errors.Join(s.ledger.NoteFollowed(epoch), s.postgres.Data.PrepareRecovery(ctx))
	}
	if err == nil {
		err = transfer.AddTo(s.postgres.Data, end)
	}
	s.log.Info("taking WAL from a peer, so as to lead", "after", end, "to", transfer.End, "err", err)
	return err
}

func heirsOf(s *Seat) ([]election.Seat, wal.Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.machine.Heirs()
}

// makeWay gives away the WAL of a winner that keeps failing (election/stumble.go).
func makeWay(ctx context.Context, s *Seat) {
	heirs, end := heirsOf(s)
	var giving sync.WaitGroup
	for _, heir := range heirs {
		giving.Go(func() {
			err := giveLog(ctx, s, heir, end, func() bool {
				heirs, now := heirsOf(s)
				return now == end && slices.Contains(heirs, heir)
			})
			s.log.Info("has offered its WAL, since it keeps failing to lead", "heir", s.names[heir], "err", err)
		})
	}
	giving.Wait()
	if len(heirs) == election.Seats-1 {
		renounceUnreadable(ctx, s, end)
	}
}

// renounceUnreadable has the data count as empty (rule 10) if the WAL that neither peer has is damaged, so that
// nobody can ever lead with it. It does so only while both peers have their data, and can then elect one of their own.
func renounceUnreadable(ctx context.Context, s *Seat, end wal.Position) {
	from, err := s.postgres.Data.Redo()
	sound := err == nil
	s.mu.Lock()
	for _, peer := range s.self.Peers() {
		from, sound = max(from, s.conditions.peers[peer].logEnd), sound && !s.machine.LacksData(peer)
	}
	s.mu.Unlock()
	if !sound || from >= end.LSN {
		return
	}
	// No scan can begin in the blank pages that follow a switch of segments, so one from the segment's start must fail too.
	for _, start := range []wal.LSN{from - 1, (from - 1).SegmentStart()} {
		if err := wal.Dir(s.postgres.Data.WALDir()).Check(ctx, start, end); !wal.IsGone(err) && !relfile.IsMisread(err) {
			return
		}
	}
	s.step(func(m *election.Machine) {
		if heirs, now := m.Heirs(); len(heirs) == election.Seats-1 && now == end && m.SettleAnew() {
			s.unreadable.Store(&end)
		}
	})
}
