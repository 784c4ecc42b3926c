package cpu

import (
	"sync"
	"time"
)

// FullShare is how Busy the cores are when they have nothing to spare.
const FullShare = 0.85

// Full says that they have had nothing to spare for about half a second.
func Full() bool { return machine.share() >= FullShare }

// Linux counts a core's time in steps of 10 ms, so a shorter look would see mostly rounding.
const briefInterval = 40 * time.Millisecond

var brief struct {
	sync.Mutex
	account Account
	share   float64
}

// Busy is the share of this process's cores that has been in use since it last looked. For a
// caller that keeps asking, it follows a backlog's start and end, which Pressure is too slow for.
func Busy() float64 {
	brief.Lock()
	defer brief.Unlock()
	if time.Since(brief.account.at) >= briefInterval {
		usage := brief.account.Since(nil)
		brief.share = usage.Busy / max(usage.Cores, 1)
	}
	return brief.share
}
