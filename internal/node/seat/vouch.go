package seat

import (
	"context"
	"fmt"
	"slices"
	"time"

	"zoneproof/internal/election"
	"zoneproof/internal/node/seat/vouch"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// Vouch implements duty.Seat.
func (s *Seat) Vouch(ctx context.Context, call wire.Vouch) (err error) {
	var waiting *primary // elected before the vouch, and kept from serving by lost WAL
	s.change(func() {
		if s.machine.Absolve() {
			return
		}
		if longest, would := s.machine.WouldPassOver(); would {
			err = fmt.Errorf("%s has more WAL, which would be lost: vouch for that seat, or stop it to give its WAL up", s.names[longest])
			return
		}
		lossy := s.machine.PassLostEpochs(call.Led) || s.machine.HasLost(call.Seen) || s.machine.VouchAcceptsLoss()
		if err = s.machine.Vouch(vouch.Date(time.Now(), max(s.machine.LastVouch(), election.VouchID(call.After)))); err != nil {
			return
		}
		if lossy { // the state, which will no longer say that the disk is old, is saved only after this
			err = s.vouchFile.NoteLossy()
		}
		if now, _ := s.Current(); !lossy && (now.Status.Fresh || now.Primary != nil && now.Status.Admitting) {
			return // it decides nothing, and would be taken to decide the next election
		}
		if s.primary != nil && s.primary.ahead != "" {
			waiting = s.primary
		}
		s.mark.NoteVouch(lossy || waiting != nil)
	})
	if err != nil {
		return err
	}
	s.log.Warn("an operator vouched for this disk")
	if waiting != nil {
		if _, err := s.allowForLosses(ctx, waiting.history); err != nil {
			return err
		}
		s.change(func() { waiting.ahead = "" })
	}
	return nil
}

// descentOf is as in the report. The caller holds mu.
func descentOf(s *Seat) *wire.Descent {
	if !s.machine.Refuted() {
		return nil
	}
	return vouch.ReadDescent(wal.Dir(s.postgres.Data.WALDir()), s.output.Mark.Position.Epoch, toldEpochs)
}

// unproven is as in the report.
func unproven(m *election.Machine) wire.Disk {
	switch {
	case !m.AwaitsVouch():
		return ""
	case m.Position() == wal.Position{}:
		return wire.EmptyDisk
	case m.VouchAcceptsLoss():
		return wire.OldDisk
	}
	return wire.RebootedDisk
}

// allowForLosses follows an election, and returns the vouch that may have decided it, if there is one.
func (s *Seat) allowForLosses(ctx context.Context, history wal.History) (*vouch.Unrecorded, error) {
	s.mu.Lock()
	winner := vouch.Winner{Shard: s.process.Index, Seat: s.self, Proof: s.machine.Proof(), History: history, Refuted: s.machine.FollowsRefuted(), Vouch: s.machine.LastVouch()}
	s.mu.Unlock()
	pending, err := s.vouchFile.Remember(winner.Proof.Epoch, s.markedVouch)
	if pending == nil || err != nil {
		return nil, err
	}
	err = pending.Record(ctx, s.postgres, winner, func() vouch.Evidence {
		s.mu.Lock()
		defer s.mu.Unlock()
		return vouch.Evidence{Own: s.ownDurable(), Voters: s.heartbeats.witnessed}
	})
	if err != nil {
		return nil, err
	}
	return pending, s.vouchFile.Drop()
}

// reviewOfVouches is a primary's.
func reviewOfVouches(s *Seat, p *primary) vouch.Review {
	return vouch.Review{Postgres: s.postgres, Epoch: p.epoch, History: p.history, Arrivals: func() ([election.Seats]vouch.Arrival, bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		now, _ := s.Current()
		return s.heartbeats.arrivals, now.Status.Admitting
	}}
}

// noteArrival comes before each task.
func noteArrival(last *vouch.Arrival, output *election.Output) {
	if output.Task.Kind == election.Settle || output.Task.Epoch == last.Epoch {
		return
	}
	*last = vouch.Arrival{Epoch: output.Task.Epoch}
	if !output.State.Lost && !output.Task.Stray {
		last.Position = output.Mark.Position
	}
}

// markedVouch is what any of the three seats' marks says of one.
func (s *Seat) markedVouch() (vouched, lossy bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	vouched, lossy = s.mark.Vouched()
	return vouched || slices.Contains(s.heartbeats.vouched[:], true), lossy || slices.Contains(s.heartbeats.lossy[:], true)
}

// noteDurable takes a position that a leader and a proven replica held in their epoch. The caller holds mu.
func (s *Seat) noteDurable(epoch wal.Epoch, end wal.LSN) {
	s.durable = s.durable.Max(wal.Position{Epoch: epoch, LSN: end})
}

// ownDurable needs mu.
func (s *Seat) ownDurable() (w vouch.Durable) {
	if w.Durable, w.Era = s.Logged(); s.durable.Epoch == w.Durable.Epoch {
		w.Durable = w.Durable.Max(s.durable)
	}
	// An earlier release notes no epoch for its log. But what was durable by an epoch is in that one's WAL.
	w.Durable.Epoch = max(w.Durable.Epoch, s.inherited)
	if vouched, _ := s.mark.Vouched(); !vouched {
		w.Unvouched = s.output.Mark.Epoch
	}
	return w
}
