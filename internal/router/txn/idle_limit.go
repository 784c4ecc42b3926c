package txn

import (
	"slices"

	"zoneproof/internal/router/txn/presence"
)

// ShareIdleLimit follows a change of zoneproof.idle_lock_timeout. Each part has the limit with which it was made, until then.
func (s *State) ShareIdleLimit() {
	limit := s.Settings().IdleLockTimeout
	for _, p := range slices.Concat(s.Tx.parts, s.Tx.early.spares) {
		if p.open.IdleLockTimeout == limit {
			continue
		}
		if p.open.IdleLockTimeout = limit; p.stream != nil {
			p.stream.LimitIdling(limit)
		}
	}
	if s.teller != nil { // it would go on by the old one
		s.teller.Progress(func(func(presence.Stream) bool) {}, limit, lockInterval)
	}
	s.NoteInput()
}
