package upgrade

import (
	"slices"

	"zoneproof/internal/topology"
)

// etcd may come back old or empty, so the topology has the last word on an upgrade. A new field would
// be lost by every process of an earlier release, so its list of staged images tells: the upgrade's image,
// then those of a rollback, and then the first again, once if it was rolled back and twice if it was halted.
const (
	goesOn = iota
	rolledBack
	stopped
)

// unmarked returns the staged images without their mark.
func unmarked(staged []string) []string {
	for len(staged) > 1 && staged[len(staged)-1] == staged[0] {
		staged = staged[:len(staged)-1]
	}
	return staged
}

// staged is what a topology must list while this is the upgrade's state.
func (s *State) staged(t *topology.Topology) []string {
	upgrade, mark := *s, goesOn
	switch {
	case s.Rollback && len(t.Staged) > 0:
		upgrade.Image, mark = t.Staged[0], rolledBack
	case s.Stage == Halted:
		mark = stopped
	}
	images := upgrade.images()
	return append(images, slices.Repeat(images[:min(len(images), 1)], mark)...)
}

// stage is the edit of the topology that comes before a new state is stored, or follows a halt.
func (s *State) stage(next *topology.Topology) error {
	next.Staged = s.staged(next)
	return nil
}

// superseded says that the fleet has had another command since this state was stored.
func (s *State) superseded(t *topology.Topology) bool { return !slices.Equal(t.Staged, s.staged(t)) }

// unlessSuperseded guards an edit, which may be given a newer topology than the one that called for it.
func (s *State) unlessSuperseded(edit func(*topology.Topology) error) func(*topology.Topology) error {
	return func(next *topology.Topology) error {
		if s.superseded(next) {
			return nil
		}
		return edit(next)
	}
}

// concerns says that the fleet's last upgrade, or its rollback, is the one that this state describes.
func (s *State) concerns(t *topology.Topology) bool {
	return slices.Equal(unmarked(t.Staged), unmarked(s.staged(t)))
}

// recoveredFor is nil unless a request goes on from the last upgrade. A rollback does only if the fleet has begun it.
func recoveredFor(request Request, t *topology.Topology) *State {
	last := recovered(t)
	switch {
	case last == nil:
	case request.Rollback && len(t.Staged)-len(unmarked(t.Staged)) != rolledBack:
		return nil
	case !request.Rollback && last.Image != request.Image && last.reached(t):
		return nil
	}
	return last
}

// recovered is the last upgrade as far as the topology tells it, or nil if there has been none.
func recovered(t *topology.Topology) *State {
	if len(t.Staged) == 0 {
		return nil
	}
	s, earlier := &State{Format: stateFormat, Request: Request{Image: t.Staged[0]}, Stage: Halted}, unmarked(t.Staged)[1:]
	for _, m := range t.Machines {
		if m.Image == "" || slices.Contains(earlier, m.Image) {
			s.Before[m.Zone] = m.Image
		} else if len(earlier) > 0 { // or else it ran the host's own program
			s.Before[m.Zone] = earlier[0]
		}
	}
	return s
}
