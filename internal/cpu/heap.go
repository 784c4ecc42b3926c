package cpu

import (
	"runtime/debug"
	"time"
)

const (
	// A process is idle once it has used under idleCores for idleSamples, and
	// until it has used more for as long, or busyCores in one sample.
	idleCores, busyCores = 0.03, 0.25
	idleSamples          = int(5 * time.Second / fitInterval)
	idleGCPercent        = 25
)

// heapFit keeps an idle process's heap close to what it holds. Left alone, Go would
// keep twice that, which is gigabytes on a machine with hundreds of nodes.
type heapFit struct {
	idle    bool
	samples int
	sum     float64
	// usual is the collector's setting to go back to.
	usual int
}

func (h *heapFit) fit(cores float64) {
	switch idle := h.judge(cores); {
	case idle && !h.idle:
		h.idle, h.usual = true, debug.SetGCPercent(idleGCPercent)
		debug.FreeOSMemory()
	case !idle && h.idle:
		h.idle = false
		debug.SetGCPercent(h.usual)
	}
}

func (h *heapFit) judge(cores float64) (idle bool) {
	if h.samples, h.sum = h.samples+1, h.sum+cores; h.samples < idleSamples && cores < busyCores {
		return h.idle
	}
	idle = h.sum/float64(h.samples) < idleCores && cores < busyCores
	h.samples, h.sum = 0, 0
	return idle
}
