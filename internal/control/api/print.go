package api

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"zoneproof/internal/health"
	"zoneproof/internal/topology"
)

const printedFailovers = 10

// Primaries lists the shards that are led from a target of a Drain.
func (s *Status) Primaries(target string) (shards []int) {
	for i, shard := range s.Cluster.Shards {
		zone, err := s.Topology.ZoneNamed(shard.Primary)
		if err == nil && (target == "zone:"+shard.Primary || target == "machine:"+s.Topology.Shards[i].Seats[zone].Machine) {
			shards = append(shards, i)
		}
	}
	return shards
}

// Print writes a status that has been surveyed, as tables.
func (s *Status) Print(w io.Writer) error {
	t, whole := s.Topology, 0
	for _, shard := range s.Cluster.Shards {
		if shard.State == health.Whole {
			whole++
		}
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s is active. Topology version %d. %d of %d shards are whole.\n", s.Instance, t.Version, whole, len(t.Shards))
	for _, hold := range s.Holds {
		fmt.Fprintln(table, "Waiting:", hold)
	}
	if s.Spreading {
		fmt.Fprintln(table, "Seats are being spread.")
	}
	for i, shard := range t.Shards {
		if move := shard.Move; move != (topology.Move{}) {
			fmt.Fprintf(table, "Moving: %s, from %s to %s\n", t.NodeName(i, move.Zone), move.From, shard.Seats[move.Zone].Machine)
		}
	}
	fmt.Fprintln(table, "\nPLACE\tZONE\tSEATS\tROOM\tPRIMARIES\t")
	for zone, name := range t.Zones {
		margin := s.Margin(t, topology.Zone(zone))
		notes := when(t.Policy.Drained[zone], "drained, ") + when(margin >= 0, fmt.Sprintf("can lose a machine, with room for %d more seats", margin)) +
			when(margin < 0, fmt.Sprintf("cannot lose a machine: it lacks spare room for %d seats", -margin))
		fmt.Fprintf(table, "zone:%s\t%[1]s\t%d\t\t%d\t%s\n", name, len(t.Shards), len(s.Primaries("zone:"+name)), notes)
	}
	for _, m := range t.Machines {
		if t.Spent(m) {
			continue
		}
		since, silent := s.Silent[m.Name]
		notes := when(m.Drained, "drained ") + when(m.Retiring, "retiring ") + when(silent, "silent for "+s.Surveyed.Sub(since).Round(time.Second).String())
		fmt.Fprintf(table, "machine:%s\t%s\t%d\t%d\t%d\t%s\n", m.Name, t.Zones[m.Zone], len(t.ShardsOn(m)), m.Seats, len(s.Primaries("machine:"+m.Name)), strings.TrimSpace(notes))
	}
	s.printFailovers(table)
	return table.Flush()
}

func when(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}

func (s *Status) printFailovers(table io.Writer) {
	if len(s.Failovers) == 0 {
		return
	}
	fmt.Fprintln(table, "\nFAILOVER\tSHARD\tFROM\tTO\tEPOCH\tREASON\tSTALL")
	for _, f := range s.Failovers[max(len(s.Failovers)-printedFailovers, 0):] {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%d\t%s\t%s\n", f.At.UTC().Format(time.RFC3339), f.Shard, f.From, f.To, f.Epoch, f.Reason, f.Stall.Round(time.Millisecond))
	}
	var stalls []time.Duration
	for _, f := range s.Failovers {
		if f.Reason != Unplanned {
			stalls = append(stalls, f.Stall.Round(time.Millisecond))
		}
	}
	if slices.Sort(stalls); len(stalls) > 0 {
		fmt.Fprintf(table, "\nStalls of the last %d planned failovers: median %s, 99%% within %s, longest %s.\n",
			len(stalls), stalls[len(stalls)/2], stalls[(len(stalls)*99-1)/100], slices.Max(stalls))
	}
}
