package seat

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/election"
	"zoneproof/internal/link"
	"zoneproof/internal/node/seat/bequest"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// This file carries the WAL of a winner that keeps failing (election/stumble.go). journal/decisions/promotions.md has the proof.

const instalmentPatience = 30 * time.Second

var errNoHeir = errors.New("the election has moved on")

func heirsOf(s *Seat) ([]election.Seat, wal.Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.machine.Heirs()
}

// makeWay gives each heir instalments until it takes no more.
func makeWay(ctx context.Context, s *Seat) {
	heirs, end := heirsOf(s)
	var giving sync.WaitGroup
	for _, heir := range heirs {
		giving.Go(func() {
			for given := 0; ; given++ {
				if err := giveInstalment(ctx, s, heir, end); err != nil {
					s.log.Info("has offered its WAL, since it keeps failing to lead", "heir", s.names[heir], "instalments", given, "until", err)
					return
				}
			}
		})
	}
	giving.Wait()
	if len(heirs) == election.Seats-1 {
		renounceUnreadable(ctx, s, end)
	}
}

func giveInstalment(ctx context.Context, s *Seat, heir election.Seat, end wal.Position) error {
	ctx, cancel := context.WithTimeout(ctx, instalmentPatience)
	defer cancel()
	conn, err := s.peers.dial(ctx, heir, bequest.InstalmentPurpose)
	if err != nil {
		return err
	}
	defer link.CloseWith(ctx, conn)()
	return bequest.GiveInstalment(conn, end, func(after wal.Position) (*bequest.Parcel, error) {
		parcel, err := bequest.NextInstalment(s.postgres.Data, after, end)
		// What was read is of the offered log only if that is still the seat's.
		if heirs, now := heirsOf(s); after == end || now != end || !slices.Contains(heirs, heir) {
			return nil, errNoHeir
		}
		return parcel, err
	})
}

// ServeInstalment is the link.Handler for bequest.InstalmentPurpose.
func (s *Seat) ServeInstalment(ctx context.Context, conn net.Conn, name string) error {
	ctx, cancel := context.WithTimeout(ctx, instalmentPatience)
	defer cancel()
	return serveGiver(ctx, s, conn, name, bequest.TakeInstalment, (*election.Machine).TakesInstalment)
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
	if err := wal.Dir(s.postgres.Data.WALDir()).Check(ctx, from-1, end); !wal.IsGone(err) && !relfile.IsMisread(err) {
		return
	}
	s.step(func(m *election.Machine) {
		if heirs, now := m.Heirs(); len(heirs) == election.Seats-1 && now == end && m.SettleAnew() {
			s.unreadable.Store(&end)
		}
	})
}
