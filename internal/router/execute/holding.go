package execute

import (
	"errors"
	"sync/atomic"
)

const (
	// maxHeldBytes bounds all that a router's statements gather, beyond freeHeldBytes each.
	maxHeldBytes  = 512 << 20
	freeHeldBytes = 64 << 10
)

var errMergesBusy = errors.New("the router is holding too many large results")

// holding is one share of maxHeldBytes. The zero value has none.
type holding struct {
	total *atomic.Int64
	held  int
}

// raise lifts the share of a router's total to so many bytes, and fails if there were too few left.
func (h *holding) raise(total *atomic.Int64, bytes int) error {
	more := bytes - freeHeldBytes - h.held
	if more <= 0 {
		return nil
	}
	if h.total, h.held = total, h.held+more; total.Add(int64(more)) > maxHeldBytes {
		return errMergesBusy
	}
	return nil
}

func (h *holding) free() {
	if h.held > 0 {
		h.total.Add(int64(-h.held))
	}
	*h = holding{}
}
