// Package batch has the one rule by which work waits to be done together: reads that
// share a packet in a router or a pipeline in a node, and answers that share a round of the gate.
//
// A batch waits for half of the most that were lately under way at once, but no longer than
// a few batches take. Clients that each wait for an answer before they ask again then form two
// groups that take turns, and lose little. When CPU runs short, for whatever reason, work takes
// longer and more is under way, so batches grow. Nothing measures the CPU, but a node that waits for
// its disk while cores are idle would only lose by that, and gathers nothing (journal/decisions/six-gigabytes.md).
package batch

import (
	"math"
	"time"

	"zoneproof/internal/cpu"
)

const (
	// A batch waits at most for this many times as long as one takes.
	patienceFactor = 3
	// longestWait is for batches that are slow for a reason that no larger one would mend.
	longestWait = 16 * time.Millisecond
	// decay forgets a crowd within some dozens of batches.
	decay = 0.97
	// A crowd that has shrunk by more than this factor was a backlog, and is halved with each batch.
	backlogFactor = 4
)

// FewReads is the Few of a crowd of reads.
const FewReads = 3

// Crowd follows one kind of work. It is not safe for concurrent use.
type Crowd struct {
	// A crowd under Few never waits. Full is enough to make a batch's cost a small part of each one's.
	Few, Full int
	// most is the peak since the last batch began, and lately that of the last batches.
	most   int
	lately float64
	took   time.Duration
}

// Gathering says what a batch waits for: so many members, but no longer than this.
// The zero value waits for nothing.
type Gathering struct {
	Quorum   int
	Patience time.Duration
}

// See takes how many are under way, waiting or not, when one more has come.
func (c *Crowd) See(underWay int) { c.most = max(c.most, underWay) }

// Took takes the time of a batch, from its start until it was answered.
func (c *Crowd) Took(d time.Duration) {
	const samples = 8
	c.took += (min(d, longestWait) - c.took) / samples
}

// Next is called once for each batch, and plans a gathering.
func (c *Crowd) Next() Gathering { return c.next(cpu.DiskBound()) }

func (c *Crowd) next(diskBound bool) (none Gathering) {
	most := c.most
	c.most = 0
	if most < 2 { // a lone client never waits
		c.lately = 0
		return none
	}
	if c.lately > float64(backlogFactor*most) {
		c.lately /= 2
	}
	if c.lately = max(float64(most), c.lately*decay); c.lately < float64(c.Few) || diskBound {
		return none
	}
	quorum := int(math.Round(c.lately / 2))
	return Gathering{Quorum: min(quorum, c.Full), Patience: min(patienceFactor*c.took, longestWait)}
}
