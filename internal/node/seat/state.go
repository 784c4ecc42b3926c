package seat

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/disk"
	"zoneproof/internal/election"
	"zoneproof/internal/node/seat/vouch"
	"zoneproof/internal/wal"
)

const (
	stateFile   = "seat.json"
	stateFormat = 1
	saveBackoff = 250 * time.Millisecond
)

type storedState struct {
	Format int `json:"format"`
	election.State
	// Inherited is the last epoch that an earlier release saved. Such a release leaves it out.
	Inherited *wal.Epoch `json:"inherited"`
}

func readState(dataDir string) (_ election.State, inherited wal.Epoch, _ error) {
	var stored storedState
	err := disk.ReadJSON(filepath.Join(dataDir, stateFile), stateFormat, &stored)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return stored.State, 0, fmt.Errorf("%w; without that file the node rejoins as one that has lost data", err)
	}
	stored.Ancestry, err = vouch.AncestryIn(dataDir).Read()
	if stored.Epoch != 0 && stored.Inherited == nil { // an earlier release may have taken the log into any era
		stored.Ancestry = election.Ancestry{Vouch: stored.Ancestry.Vouch}
	}
	return stored.State, *cmp.Or(stored.Inherited, &stored.Epoch), err
}

func (s *Seat) saveStates(ctx context.Context) {
	ancestry := vouch.AncestryIn(s.process.Data)
	for {
		select {
		case <-s.saveWanted:
		case <-ctx.Done():
			return
		}
		s.mu.Lock()
		state := s.output.State
		s.mu.Unlock()
		err := ancestry.Save(state.Ancestry)
		if err == nil {
			err = disk.WriteJSON(filepath.Join(s.process.Data, stateFile), storedState{Format: stateFormat, State: state, Inherited: &s.inherited})
		}
		if err != nil {
			s.log.Error("the seat cannot vote until its state is saved", "err", err)
			chans.Sleep(ctx, saveBackoff)
			chans.Signal(s.saveWanted)
			continue
		}
		s.step(func(m *election.Machine) { m.Saved(state) })
	}
}
