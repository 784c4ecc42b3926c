package resume

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// callPatience is how long a call lasts before those who have given up on it are dropped.
const callPatience = 10 * time.Second

// maxBatch keeps an answer, with the output of each commit, within what a link carries.
const maxBatch = 256

// Positions lists a durable position of each shard, as a door keeps them.
func Positions(durable []wal.LSN) (encoded []byte) {
	for _, position := range durable {
		encoded = binary.AppendUvarint(encoded, uint64(position))
	}
	return encoded
}

// Verdict is what became of a Commit.
type Verdict struct {
	wire.Finding
	Shard   int
	Durable wal.LSN
}

// Caller makes a call to a shard's primary, and repeats it until it is answered or its context ends.
type Caller func(ctx context.Context, shard int, call wire.Call) (wire.Answer, error)

// Inquiries finds the fates of other routers' commits. A lost router leaves many at once, so each shard is asked about all that wait in one call.
type Inquiries struct {
	call Caller

	mu sync.Mutex
	// waiting has an entry for each line that has a call under way.
	waiting map[line][]inquiry
}

// line has the inquiries that share calls. Evictions have their own, since only a search waits for the gate.
type line struct {
	shard    int
	searches bool
}

type inquiry struct {
	ctx      context.Context
	resolve  wire.Resolve
	verdicts chan<- Verdict
}

// NewInquiries returns those of one router.
func NewInquiries(call Caller) *Inquiries {
	return &Inquiries{call: call, waiting: map[line][]inquiry{}}
}

// Find fences a commit wherever it may be, and returns its fate.
func (in *Inquiries) Find(ctx context.Context, commit Commit, positions []byte, shards int) Verdict {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	places := commit.places(positions, shards)
	verdicts := make(chan Verdict, len(places))
	for shard, since := range places {
		in.add(shard, inquiry{ctx, wire.Resolve{Tag: commit.Claim.Tag(wire.Shape{}), Since: since}, verdicts})
	}
	cleared := 0
	for range places {
		select {
		case <-ctx.Done():
			return Verdict{}
		case verdict := <-verdicts:
			switch verdict.Fate {
			case wire.Applied:
				return verdict
			case wire.NotApplied:
				if cleared++; cleared == len(places) {
					return verdict
				}
			case wire.Unknown:
			}
		}
	}
	return Verdict{}
}

func (c Commit) places(positions []byte, shards int) map[int]wal.LSN {
	if c.Shard >= 0 && c.Shard < shards {
		return map[int]wal.LSN{c.Shard: c.Since}
	}
	places := make(map[int]wal.LSN, shards)
	for shard := range shards {
		since, n := binary.Uvarint(positions) // a node makes no search from zero
		places[shard], positions = wal.LSN(since), positions[max(n, 0):]
	}
	return places
}

func (in *Inquiries) add(shard int, one inquiry) {
	l := line{shard, one.resolve.Since != 0}
	in.mu.Lock()
	defer in.mu.Unlock()
	if _, asking := in.waiting[l]; !asking {
		go in.ask(l)
	}
	in.waiting[l] = append(in.waiting[l], one)
}

// ask runs until nobody waits in a line.
func (in *Inquiries) ask(l line) {
	for batch := in.take(l, nil); len(batch) > 0; batch = in.take(l, batch) {
		var fence wire.Fence
		for _, one := range batch {
			fence.Resolves = append(fence.Resolves, one.resolve)
		}
		ctx, cancel := context.WithTimeout(context.Background(), callPatience)
		answer, err := in.call(ctx, l.shard, wire.Call{Fence: &fence})
		if cancel(); err != nil {
			continue
		}
		for i, one := range batch {
			verdict := Verdict{Shard: l.shard, Durable: answer.Durable}
			if i < len(answer.Findings) { // a node of the last release gives none
				verdict.Finding = answer.Findings[i]
			}
			one.verdicts <- verdict
		}
		batch = nil
	}
}

// take returns the next batch, which begins with those that are left of the last.
func (in *Inquiries) take(l line, left []inquiry) []inquiry {
	in.mu.Lock()
	defer in.mu.Unlock()
	all := slices.DeleteFunc(slices.Concat(left, in.waiting[l]), func(one inquiry) bool { return one.ctx.Err() != nil })
	n := min(len(all), maxBatch)
	in.waiting[l] = all[n:]
	if n == 0 {
		delete(in.waiting, l)
	}
	return all[:n:n]
}
