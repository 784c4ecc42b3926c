package health

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// Evidence is what the cluster knows of a seat that an operator may vouch for.
type Evidence struct {
	Shard *Shard
	Seat  *Seat
}

// Evidence returns that of the chosen seats.
func (c *Cluster) Evidence(chosen func(shard int, seat *Seat) bool) (all []Evidence) {
	for i := range c.Shards {
		shard := &c.Shards[i]
		for zone := range shard.Seats {
			if chosen(shard.Shard, &shard.Seats[zone]) {
				all = append(all, Evidence{shard, &shard.Seats[zone]})
			}
		}
	}
	return all
}

// Waits says that the shard takes no writes, and that the seat asks for a vouch, or can't yet say whether it needs one.
func (e Evidence) Waits() bool {
	return e.Shard.State == Refusing && (e.asks() || e.Seat.Position == wal.Position{})
}

func (e Evidence) asks() bool {
	return e.Seat.Unproven != "" || strings.Contains(e.Seat.Why, "zoneproof vouch")
}

// Objection says why a seat that waits needs an operator's own look, if it does.
func (e Evidence) Objection() string {
	objection, lack := cmp.Or(e.Shard.Outranked(), e.doubtOfDisk()), e.Seat.Lacks
	switch {
	case lack == nil, lack.AtMost && objection == "":
		return objection
	case lack.AtMost:
		return objection + "; it may also lack rows of any age that were moved to the shard, among the hashes " + strings.Join(lack.Hashes, ", ")
	}
	return cmp.Or(objection, "its disk may be old: name it with --shard to accept the loss") +
		"; it lacks the rows, of any age, that were moved to the shard with the hashes " + strings.Join(lack.Hashes, ", ")
}

func (e Evidence) doubtOfDisk() string {
	answers, logs, furthest := 0, 0, wal.Position{}
	for _, seat := range e.Shard.Seats {
		if seat.Epoch != 0 {
			answers++
		}
		if seat.Position != (wal.Position{}) {
			logs, furthest = logs+1, furthest.Max(seat.Position)
		}
	}
	switch {
	case e.Seat.Unproven == wire.EmptyDisk:
		return "its disk is empty"
	case e.Seat.Unproven == wire.OldDisk:
		return "its disk is known to be old, or both peers' are: name it with --shard to accept the loss"
	case e.Seat.Unproven == "" && e.asks():
		return e.Seat.Why + "; a vouch must name it with --shard"
	case e.Seat.Unproven == "" && e.Waits():
		return e.Seat.Why
	// An epoch that had a primary was saved by two seats, so by one of any two.
	case answers >= 2 && !slices.ContainsFunc(e.Shard.Seats[:], func(s Seat) bool { return s.Epoch >= e.Shard.Epoch }):
		return fmt.Sprintf("a disk is old, since the router has seen epoch %d", e.Shard.Epoch)
	case logs >= 2 && furthest.Before(e.Shard.Seen):
		return fmt.Sprintf("a disk is old, since the router has seen WAL up to %s: name it with --shard to accept the loss", e.Shard.Seen)
	}
	return ""
}

func (s *Seat) describeDisk() string {
	switch {
	case s.Role == wire.Down:
		return "down"
	case s.Unproven != "":
		return fmt.Sprintf("%s, at %s", s.Unproven, s.Position)
	}
	return fmt.Sprintf("%s, at %s", s.Role, s.Position)
}

// WriteEvidence writes a row for each seat, with where each of its shard's logs ends.
func WriteEvidence(w io.Writer, all []Evidence) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SEAT\tITS WAL\tITS PEERS'\tAGAINST IT")
	for _, e := range all {
		var peers []string
		for _, seat := range e.Shard.Seats {
			if seat.Name != e.Seat.Name {
				peers = append(peers, seat.Zone+": "+seat.describeDisk())
			}
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", e.Seat.Name, e.Seat.describeDisk(), strings.Join(peers, "; "), cmp.Or(e.Objection(), "nothing known"))
	}
	return table.Flush()
}

// AwaitsMap overrules Judge for a shard that waits under rule 35.
func (s *Shard) AwaitsMap() {
	s.State = Refusing
	s.Why = "a vouch may have lost that it gave rows away, so it waits until every shard has a primary"
	s.Remedy = "bring back the shards that have none; or, if it has given those no rows, run SELECT zoneproof.trust_map() on its primary's PostgreSQL: " +
		"if it has, it then serves old rows, and later deletes what is written to them"
}

// CannotRepeat overrules Judge for a shard that fails to take back the rows of lost steps.
func (s *Shard) CannotRepeat(why string) {
	s.State = Refusing
	s.Why = "it has lost rows that were moved to it, and cannot store them again: " + why
	s.Remedy = fmt.Sprintf("mend that as the superuser; or give those rows up, with DELETE FROM zoneproof.consignments WHERE target = %d on their source's primary", s.Shard)
}
