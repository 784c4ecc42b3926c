package seat

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"zoneproof/internal/changes"
	"zoneproof/internal/disk"
	"zoneproof/internal/election"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// Vouch implements duty.Seat.
func (s *Seat) Vouch(ctx context.Context) (err error) {
	var waiting *primary // elected before the vouch, and kept from serving by lost WAL
	s.change(func() {
		lossy := s.machine.VouchAcceptsLoss()
		if err = s.machine.Vouch(); err != nil {
			return
		}
		if lossy { // the state, which will no longer say that the disk is old, is saved only after this
			err = disk.WriteJSON(s.vouchPath(), unrecordedVouch{Format: vouchFormat, Lossy: true})
		}
		if now, _ := s.Current(); !lossy && (now.Status.Fresh || now.Primary != nil && now.Status.Admitting) {
			return // it decides nothing, and would be taken to decide the next election
		}
		if s.mark.vouched.Store(true); s.primary != nil && s.primary.ahead != "" {
			waiting = s.primary
		}
		if lossy || waiting != nil {
			s.mark.lossy.Store(true)
		}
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

// allowForLosses follows an election, and returns the vouch that may have decided it, if there is one.
func (s *Seat) allowForLosses(ctx context.Context, history wal.History) (*unrecordedVouch, error) {
	vouch, err := s.rememberVouch()
	if vouch == nil || err != nil {
		return nil, err
	}
	if err := s.recordVouch(ctx, vouch, history); err != nil {
		return nil, err
	}
	return vouch, s.dropVouchFile()
}

// recordVouch allows for WAL that was lost. That may have had changes that consumers have seen, the entries of other shards'
// rows, and DDL that routers remember. All DDL commits on shard 0, so that shard alone keeps its versions from being given again.
func (s *Seat) recordVouch(ctx context.Context, vouch *unrecordedVouch, history wal.History) error {
	conn, err := s.postgres.Connect(ctx, postgres.Superuser, map[string]string{"synchronous_commit": "local"})
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	eras, err := schema.ReadEras(ctx, conn)
	if err != nil {
		return err
	}
	if err := schema.RecordEras(ctx, conn, eras.Begin(s.knownDurable(history, eras), history.Fork(), time.Now())); err != nil {
		return err
	}
	if vouch.Lossy { // this stops inserts, so it is not done for a disk that the operator knows to be current
		if err := schema.StopSequences(ctx, conn); err != nil {
			return err
		}
		if err := schema.DoubtCopies(ctx, conn); err != nil {
			return err
		}
	}
	if err = schema.MarkEntriesLost(ctx, conn); err == nil && s.process.Index == 0 {
		err = schema.RetireVersions(ctx, conn, time.Now())
	}
	return err
}

const vouchFormat = 1

// unrecordedVouch is on each disk that may have the start of a winner's epoch without the records of recordVouch: the winner's
// from before its promotion, and a replica's from before it takes WAL. That WAL could otherwise win a later election, in which
// no seat remembers the vouch. So could a disk that is known to be old, which therefore has this from its vouch on.
type unrecordedVouch struct {
	Format int  `json:"format"`
	Lossy  bool `json:"lossy"`
	// Relayed says that the seat has it only from its leader. It then counts only if this seat wins.
	Relayed bool `json:"relayed"`
}

func (s *Seat) vouchPath() string { return filepath.Join(s.process.Data, "vouch.json") }

// recallVouch gives the mark back what a reboot has taken from it.
func (s *Seat) recallVouch() {
	var vouch unrecordedVouch
	if err := disk.ReadJSON(s.vouchPath(), vouchFormat, &vouch); !errors.Is(err, fs.ErrNotExist) && !vouch.Relayed {
		s.mark.vouched.Store(true)
		s.mark.lossy.Store(s.mark.lossy.Load() || vouch.Lossy)
	}
}

// rememberVouch saves what the seat knows of a vouch, and returns nil if there is none.
func (s *Seat) rememberVouch() (*unrecordedVouch, error) {
	vouch := &unrecordedVouch{Format: vouchFormat}
	err := disk.ReadJSON(s.vouchPath(), vouchFormat, vouch)
	s.mu.Lock()
	vouched := s.mark.vouched.Load() || slices.Contains(s.heartbeats.vouched[:], true)
	vouch.Lossy = vouch.Lossy || s.mark.lossy.Load() || slices.Contains(s.heartbeats.lossy[:], true)
	s.mu.Unlock()
	if !vouched && errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return vouch, disk.WriteJSON(s.vouchPath(), vouch) // one that can't be read counts too
}

// keepLeadersVouch comes before a seat takes a leader's WAL, of which it may get only the start.
func (s *Seat) keepLeadersVouch(leader election.Seat) error {
	s.mu.Lock()
	told := s.heartbeats.recorded[leader]
	s.mu.Unlock()
	if told == nil {
		return nil
	}
	var vouch unrecordedVouch
	if err := disk.ReadJSON(s.vouchPath(), vouchFormat, &vouch); errors.Is(err, fs.ErrNotExist) {
		vouch.Relayed = true
	}
	vouch.Format, vouch.Lossy = vouchFormat, vouch.Lossy || told.Lossy
	return disk.WriteJSON(s.vouchPath(), vouch)
}

// dropVouchFile is also for a replica that has become fresh, and so has all of its leader's records.
func (s *Seat) dropVouchFile() error {
	if err := os.Remove(s.vouchPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// noteDurable takes a position that a leader and a proven replica held in their epoch. The caller holds mu.
func (s *Seat) noteDurable(epoch wal.Epoch, end wal.LSN) {
	s.durable = s.durable.Max(wal.Position{Epoch: epoch, LSN: end})
}

// witness is WAL that a seat knows to be durable, of an epoch in which it was on duty, or that an earlier release saved.
// Among the witnesses of one era, an epoch's number has one meaning.
type witness struct {
	Durable wal.Position
	Era     wal.LSN
}

// witness needs mu.
func (s *Seat) witness() (w witness) {
	if w.Durable, w.Era = s.Logged(); s.durable.Epoch == w.Durable.Epoch {
		w.Durable = w.Durable.Max(s.durable)
	}
	// An earlier release notes no epoch for its log. But what was durable by an epoch is in that one's WAL.
	w.Durable.Epoch = max(w.Durable.Epoch, s.inherited)
	return w
}

// knownDurable is how much of a winner's WAL any lost history must have shared. The rest may
// be a tail that an election had discarded, as a deposed primary's is.
func (s *Seat) knownDurable(history wal.History, eras changes.Eras) wal.LSN {
	s.mu.Lock()
	defer s.mu.Unlock()
	own, known := s.witness(), wal.LSN(1) // the zero position is in no era
	for _, w := range append(s.heartbeats.witnessed[:], own) {
		for _, end := range history {
			// A later epoch of this history may be a promotion that the vouch has decided.
			if w.Era == own.Era && w.Durable.Epoch == end.Epoch && end.Epoch <= own.Durable.Epoch {
				known = max(known, min(w.Durable.LSN, end.LSN))
			}
		}
	}
	return min(known, eras.End(own.Era)) // an earlier release may have kept its log through a vouch
}
