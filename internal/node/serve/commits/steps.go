package commits

import (
	"slices"

	"zoneproof/internal/owners"
)

// A step's part counts as changing every key, since marks can't be compared with a slice. But an
// arriving request tells its hashes, and so waits only if it may use the slice (rule 30).

// anyRows are those of a wait that concerns every step.
var anyRows = &owners.Rows{Use: owners.Whichever}

// spares reports whether the part is a step's that moves none of a request's rows.
func (p *part) spares(rows *owners.Rows) bool { return p.isStep && !rows.Touches(p.slice) }

// StepAhead returns what is closed once the prepared step that moves some of these hashes is finished, or nil if there is none.
func (o *Order) StepAhead(hashes ...owners.Range) <-chan struct{} {
	if o.pending.Load() == 0 {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, p := range o.parts {
		if p.isStep && slices.ContainsFunc(hashes, p.slice.Overlaps) {
			return p.finished
		}
	}
	return nil
}

// StepAhead is that of the stream's order.
func (s *Stream) StepAhead(hashes owners.Range) <-chan struct{} { return s.order.StepAhead(hashes) }
