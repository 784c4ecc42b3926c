package onsale

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"time"
)

// maxStaleness is what zoneproof promises of a replica read.
const maxStaleness = 5 * time.Second

const never = time.Duration(math.MaxInt64)

// register is the applied writes of one row, by rising version. A nil register has none.
//
// Each write has a version of its own, so the only possible linearization is known: by version,
// each write before its reads. It is valid if no read returns before its write was called, and no
// operation is called after one of a higher version has returned.
type register struct{ writes []write }

type write struct {
	request *Request
	attempt *Attempt
	// known is when a primary had first shown a client this version. checkReads then lowers it to
	// cover every higher version too.
	known time.Duration
}

func registerName(seat int64) string {
	if seat == admission {
		return "the counter"
	}
	return fmt.Sprintf("seat %d", seat)
}

// from returns the writes of a version and all higher ones.
func (g *register) from(version int64) []write {
	if g == nil {
		return nil
	}
	i, _ := slices.BinarySearchFunc(g.writes, version, func(w write, v int64) int { return cmp.Compare(w.attempt.Version, v) })
	return g.writes[i:]
}

func (g *register) latest() int64 {
	if g == nil {
		return 0
	}
	return g.writes[len(g.writes)-1].attempt.Version
}

// superseded returns when a version higher than this one was first known.
func (g *register) superseded(version int64) time.Duration {
	if higher := g.from(version + 1); len(higher) > 0 {
		return higher[0].known
	}
	return never
}

func (c *eventCheck) addWrite(r *Request, a *Attempt) {
	switch {
	case r.Kind == JoinWaitlist:
		return
	case a.Version == 0 && a.Outcome != OK:
		c.unnumbered = append(c.unnumbered, write{request: r, attempt: a})
		return
	}
	g := c.registers[a.Seat]
	if g == nil {
		g = &register{}
		c.registers[a.Seat] = g
	}
	w := write{request: r, attempt: a, known: never}
	if a.Outcome == OK {
		w.known = a.Return
	}
	g.writes = append(g.writes, w)
}

// numberWrites gives the counter's unclaimed versions to the admissions whose answers were lost. A
// lower version has the earlier deadline, so if any assignment is valid, the one in order of call is.
func (c *eventCheck) numberWrites() {
	if len(c.unnumbered) == 0 {
		return
	}
	claimed := map[int64]bool{}
	if counter := c.registers[admission]; counter != nil {
		for _, w := range counter.writes {
			claimed[w.attempt.Version] = true
		}
	}
	slices.SortFunc(c.unnumbered, func(a, b write) int { return cmp.Compare(a.attempt.Call, b.attempt.Call) })
	var version int64
	for _, w := range c.unnumbered {
		for version++; claimed[version]; {
			version++
		}
		numbered := *w.attempt
		numbered.Version = version
		c.addWrite(w.request, &numbered)
	}
}

// checkWrites sorts the registers, and finds the tickets that two buyers got.
func (c *eventCheck) checkWrites() {
	for _, seat := range slices.Sorted(maps.Keys(c.registers)) {
		writes := c.registers[seat].writes
		slices.SortFunc(writes, func(a, b write) int {
			return cmp.Or(cmp.Compare(a.attempt.Version, b.attempt.Version), cmp.Compare(a.attempt.Call, b.attempt.Call))
		})
		for i := 1; i < len(writes); i++ {
			if a, b := writes[i-1], writes[i]; a.attempt.Version == b.attempt.Version {
				c.flag(DoubleSold, "version %d of %s was sold to order %d and to order %d",
					a.attempt.Version, registerName(seat), a.request.Order, b.request.Order)
			}
		}
	}
}

// sighting is one register's version, as one attempt saw it.
type sighting struct {
	request       *Request
	attempt       *Attempt
	seat, version int64
}

func (s sighting) String() string {
	return fmt.Sprintf("%s saw version %d of %s", s.attempt.describe(s.request), s.version, registerName(s.seat))
}

func (c *eventCheck) sightings() iter.Seq[sighting] {
	return func(yield func(sighting) bool) {
		for _, r := range c.requests {
			if r.Kind.isCheckout() || r.Kind.readsBack() {
				continue
			}
			a := r.last()
			for i, version := range a.Seen {
				if !yield(sighting{request: r, attempt: a, seat: a.Seat + int64(i), version: version}) {
					return
				}
			}
		}
	}
}

// checkReads first learns when each version was known, and then holds every operation to that.
func (c *eventCheck) checkReads() {
	for s := range c.sightings() {
		c.trace(s)
	}
	c.checkRefusals()
	for _, seat := range slices.Sorted(maps.Keys(c.registers)) {
		c.checkWriteOrder(c.registers[seat])
	}
	for s := range c.sightings() {
		superseded := c.registers[s.seat].superseded(s.version)
		if superseded >= s.attempt.Call {
			continue
		}
		age := s.attempt.Call - superseded
		if !s.request.Replica {
			c.flag(NotLinearizable, "%s, %s after a higher one was known", s, age)
			continue
		}
		if c.staleness = max(c.staleness, age); age > maxStaleness {
			c.flag(StaleReplica, "%s, %s after a higher one was known", s, age)
		}
	}
}

// trace finds the write that a read saw.
func (c *eventCheck) trace(s sighting) {
	if s.version == 0 {
		return
	}
	switch writes := c.registers[s.seat].from(s.version); {
	case len(writes) == 0 || writes[0].attempt.Version != s.version:
		c.flag(UncommittedRead, "%s, which no committed order wrote", s)
	case writes[0].attempt.Call > s.attempt.Return:
		c.flag(UncommittedRead, "%s before order %d, which wrote it, began", s, writes[0].request.Order)
	case !s.request.Replica:
		writes[0].known = min(writes[0].known, s.attempt.Return)
	}
}

// checkRefusals treats "taken" as a primary read of the wanted version or a higher one.
func (c *eventCheck) checkRefusals() {
	for _, r := range c.requests {
		for i := range r.Attempts {
			a := &r.Attempts[i]
			if a.Outcome != Taken {
				continue
			}
			if writes := c.registers[a.Seat].from(a.Version); len(writes) > 0 && writes[0].attempt.Call <= a.Return {
				writes[0].known = min(writes[0].known, a.Return)
			} else {
				c.flag(UncommittedRead, "%s found seat %d taken, which no committed order had bought", a.describe(r), a.Seat)
			}
		}
	}
}

func (c *eventCheck) checkWriteOrder(g *register) {
	for i := len(g.writes) - 2; i >= 0; i-- {
		w, next := &g.writes[i], &g.writes[i+1]
		if next.known < w.attempt.Call {
			c.flag(NotLinearizable, "%s wrote version %d of %s after that or a higher one was known",
				w.attempt.describe(w.request), w.attempt.Version, registerName(w.attempt.Seat))
		}
		w.known = min(w.known, next.known)
	}
}
