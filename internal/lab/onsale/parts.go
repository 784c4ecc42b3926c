package onsale

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// Parts tells where the waits of a sale on several machines were.
type Parts struct {
	ByShard   WaitsBy `json:"waits_by_shard"`
	ByMachine WaitsBy `json:"waits_by_machine"`
	// Slowest has the longest checkout that was due in each second.
	Slowest []SlowCheckout `json:"slowest"`
}

// SlowCheckout is a request with the load machine that made it, and its shard.
type SlowCheckout struct {
	Machine int           `json:"machine"`
	Shard   int           `json:"shard"`
	Wait    time.Duration `json:"wait_ns"`
	Request
}

func newParts() Parts { return Parts{ByShard: WaitsBy{}, ByMachine: WaitsBy{}} }

func (p *Parts) add(machine, shard int, r *Request) {
	p.ByShard.add(shard, r)
	p.ByMachine.add(machine, r)
	if r.Kind.isCheckout() {
		p.offer(SlowCheckout{machine, shard, r.wait(), *r})
	}
}

func (p *Parts) offer(c SlowCheckout) {
	if slowest := grown(&p.Slowest, int(c.Due/time.Second)); c.Wait > slowest.Wait {
		c.Attempts = slices.Clone(c.Attempts) // the checks widen their times
		*slowest = c
	}
}

func (p *Parts) merge(other Parts) {
	p.ByShard.merge(other.ByShard)
	p.ByMachine.merge(other.ByMachine)
	for _, c := range other.Slowest {
		p.offer(c)
	}
}

// WaitsBy divides a sale's waits by the number of a shard, or of a load machine.
type WaitsBy map[int]Waits

func (by WaitsBy) add(number int, r *Request) {
	waits := by[number]
	waits.add(r.wait())
	by[number] = waits
}

func (by WaitsBy) merge(other WaitsBy) {
	for number, more := range other {
		waits := by[number]
		waits.merge(more)
		by[number] = waits
	}
}

// print names the slowest few.
func (by WaitsBy) print(w io.Writer, what string) {
	const named = 3
	if len(by) < 2 {
		return
	}
	numbers := slices.Sorted(maps.Keys(by))
	slices.SortStableFunc(numbers, func(a, b int) int { return cmp.Compare(by[b].Within(990), by[a].Within(990)) })
	fmt.Fprintf(w, "p99 by %s: median %s", what, millis(by[numbers[len(numbers)/2]].Within(990)))
	for _, number := range numbers[:min(named, len(numbers))] {
		fmt.Fprintf(w, "; %s on %d", millis(by[number].Within(990)), number)
	}
	fmt.Fprintln(w)
}
