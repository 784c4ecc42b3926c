package seat

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"zoneproof/internal/creds"
	"zoneproof/internal/disk"
	"zoneproof/internal/election"
)

// A seat remembers in two places: its state on disk, and its mark in memory
// that outlives the process.

const (
	stateFile   = "seat.json"
	stateFormat = 1
	markFormat  = 1
	saveBackoff = 250 * time.Millisecond
)

type storedState struct {
	Format int `json:"format"`
	election.State
}

func readState(dataDir string) (election.State, error) {
	var stored storedState
	err := disk.ReadJSON(filepath.Join(dataDir, stateFile), stateFormat, &stored)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return stored.State, fmt.Errorf("%w; without that file the node rejoins as one that has lost data", err)
	}
	return stored.State, nil
}

func (s *Seat) saveStates(ctx context.Context) {
	for {
		select {
		case <-s.saveWanted:
		case <-ctx.Done():
			return
		}
		s.mu.Lock()
		state := s.output.State
		s.mu.Unlock()
		if err := disk.WriteJSON(filepath.Join(s.process.Data, stateFile), storedState{Format: stateFormat, State: state}); err != nil {
			s.log.Error("the seat cannot vote until its state is saved", "err", err)
			sleep(ctx, saveBackoff)
			signal(s.saveWanted)
			continue
		}
		s.step(func(m *election.Machine) { m.Saved(state) })
	}
}

type storedMark struct {
	Format uint32
	Mark   election.Mark
}

// markFile is replaced by one small write, so a kill can't tear it.
type markFile struct {
	*os.File
	mark   election.Mark
	buffer []byte
}

func openMark(runDir, cluster, name string) (*markFile, error) {
	if err := os.MkdirAll(runDir, 0o700); err != nil {
		return nil, fmt.Errorf("--run: %w", err)
	}
	file, err := os.OpenFile(filepath.Join(runDir, cluster+"."+creds.ServerName(name)+".mark"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("--run: %w", err)
	}
	var stored storedMark
	err = binary.Read(file, binary.BigEndian, &stored)
	if err == nil && stored.Format != markFormat {
		err = fmt.Errorf("format %d: this release reads format %d", stored.Format, markFormat)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.Join(fmt.Errorf("read %s: %w", file.Name(), err), file.Close())
	}
	return &markFile{File: file, mark: stored.Mark}, nil
}

func (f *markFile) raise(mark election.Mark) error {
	if mark == f.mark {
		return nil
	}
	encoded, err := binary.Append(f.buffer[:0], binary.BigEndian, &storedMark{Format: markFormat, Mark: mark})
	if err == nil {
		_, err = f.WriteAt(encoded, 0)
	}
	if err != nil {
		return fmt.Errorf("raise the mark: %w", err)
	}
	f.mark, f.buffer = mark, encoded
	return nil
}
