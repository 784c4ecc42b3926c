package consumer

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"zoneproof/internal/disk"
)

const stateFormat = 1

type stateDocument struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	// Positions has, by shard, what to pass to Follow.
	Positions map[int]string `json:"positions"`
}

// state is a file of positions that one process uses at a time. A nil state
// remembers nothing.
type state struct {
	path string
	lock *os.File
	// saved is what the file holds. Only unsaved and save use it.
	saved stateDocument

	mu      sync.Mutex
	printed map[int]string
}

func openState(path, cluster string) (*state, error) {
	// The file itself is replaced at each save, so it cannot carry the lock.
	lock, err := os.OpenFile(path+".lock", os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, fmt.Errorf("--state: %w", err)
	}
	s := &state{path: path, lock: lock, saved: stateDocument{Format: stateFormat, Cluster: cluster}, printed: map[int]string{}}
	if err := s.load(cluster); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *state) load(cluster string) error {
	if err := unix.Flock(int(s.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("another consumer is using %s: stop it, or give this one its own --state: %w", s.path, err)
	}
	if err := disk.ReadJSON(s.path, stateFormat, &s.saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--state: %w", err)
	}
	if s.saved.Cluster != cluster {
		return fmt.Errorf("%s has the positions of cluster %s, but --url leads to %s: check both", s.path, s.saved.Cluster, cluster)
	}
	maps.Copy(s.printed, s.saved.Positions)
	return nil
}

func (s *state) close() { _ = s.lock.Close() }

// shards counts those up to the last that has a saved position.
func (s *state) shards() (count int) {
	if s == nil {
		return 0
	}
	for shard, position := range s.saved.Positions {
		if position != "" {
			count = max(count, shard+1)
		}
	}
	return count
}

// start returns the shard's saved position, if it has one.
func (s *state) start(shard int, otherwise string) string {
	if s == nil {
		return otherwise
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return cmp.Or(s.printed[shard], otherwise)
}

func (s *state) advance(shard int, position string) {
	if s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.printed[shard] = position
	}
}

// unsaved returns the positions of all that has been printed, and whether the file has others.
func (s *state) unsaved() (positions map[int]string, changed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.printed), !maps.Equal(s.printed, s.saved.Positions)
}

func (s *state) save(positions map[int]string) error {
	next := s.saved
	next.Positions = positions
	if err := disk.WriteJSON(s.path, next); err != nil {
		return err
	}
	s.saved = next
	return nil
}
