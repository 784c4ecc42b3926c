// Package cpu adapts a process to how busy it and its machine are.
package cpu

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const sampleInterval = 250 * time.Millisecond

// Meter measures the cores that this process may run on. It costs nothing while
// nobody asks. The zero Meter is ready for use.
type Meter struct {
	mu          sync.Mutex
	sampled     time.Time
	idle, total float64
	busy        float64
}

// Scale returns how long work should wait to be done in a batch: not at all while
// the cores have time to spare, and up to most as they run out of it.
func (m *Meter) Scale(most time.Duration) time.Duration {
	const relaxed, pressed = 0.5, 0.85
	return time.Duration(float64(most) * min(max(m.share()-relaxed, 0)/(pressed-relaxed), 1))
}

// share is how much of the cores' time was lately in use.
func (m *Meter) share() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.sampled) >= sampleInterval {
		m.sampled = time.Now()
		if idle, total := sample(); total > m.total {
			m.busy = (m.busy + 1 - (idle-m.idle)/(total-m.total)) / 2
			m.idle, m.total = idle, total
		}
	}
	return m.busy
}

// sample returns zeros if /proc can't be read, so the machine counts as idle.
func sample() (idle, total float64) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	stat, _ := proc.Stat()
	for core, spent := range stat.CPU {
		if allowed.IsSet(int(core)) {
			idle += spent.Idle + spent.Iowait
			total += spent.Idle + spent.Iowait + spent.User + spent.Nice + spent.System + spent.IRQ + spent.SoftIRQ + spent.Steal
		}
	}
	return idle, total
}
