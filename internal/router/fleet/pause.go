package fleet

import (
	"slices"

	"zoneproof/internal/link"
	"zoneproof/internal/wire"
)

// CanPause reports whether no primary of these shards is known to be of 0.1.0, which can't.
func (f *Fleet) CanPause(shards []int) bool { return f.maySpeak(2, shards) }

// CanPauseTriggers is the same for [wire.PausesTriggers], which no earlier release knows.
func (f *Fleet) CanPauseTriggers(shards []int) bool { return f.maySpeak(3, shards) }

func (f *Fleet) maySpeak(version link.Version, shards []int) bool {
	return !slices.ContainsFunc(shards, func(shard int) bool {
		primary := f.shards[shard].view.Load().primary
		return primary != nil && !primary.conn.Speaks(version)
	})
}

// Resume ends the pause of the outstanding request's statement. A Cancel has done that
// already, and a node of an earlier release would keep a late Resume for the next pause.
func (s *Stream) Resume(skip bool) {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	if s.outstanding && !s.canceled {
		s.link.conn.Send(wire.KindResume, wire.Resume{Stream: s.id, Skip: skip})
	}
}
