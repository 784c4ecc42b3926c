package cpu

import (
	"sync"
	"time"
)

// patienceSteps is how many times the cores are looked at before a Patience can run out.
const patienceSteps = 2

// Patience tells work that is slow from work that has had no core. To end the second kind and start it again would only fill the cores further.
type Patience struct {
	step   time.Duration
	busy   func() float64
	giveUp func()

	mu    sync.Mutex
	timer *time.Timer
	// spare and all count the steps that are left, on cores with time to spare and on any.
	spare, all int
}

// GiveUpAfter calls giveUp once the cores have had time to spare for a while, or after the longest while on any cores.
func GiveUpAfter(while, longest time.Duration, giveUp func()) *Patience {
	return giveUpAfter(while, longest, Busy, giveUp)
}

func giveUpAfter(while, longest time.Duration, busy func() float64, giveUp func()) *Patience {
	step := while / patienceSteps
	p := &Patience{step: step, busy: busy, giveUp: giveUp, spare: patienceSteps, all: int(longest / step)}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.timer = time.AfterFunc(step, p.look)
	return p
}

func (p *Patience) look() {
	full := p.busy() > FullShare
	p.mu.Lock()
	defer p.mu.Unlock()
	if !full {
		p.spare--
	}
	switch p.all--; {
	case p.giveUp == nil:
	case p.spare > 0 && p.all > 0:
		p.timer.Reset(p.step)
	default:
		p.giveUp()
	}
}

// Stop says that the work has ended. Once it returns, giveUp is not called.
func (p *Patience) Stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.timer.Stop()
	p.giveUp = nil
}
