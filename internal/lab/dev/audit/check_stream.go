package audit

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strings"
)

func (c *checker) checkStreams() {
	var rebuilt, written []Row // with the lines of moves, and without
	counters := map[int64][]Line{}
	for shard, deliveries := range c.Deliveries {
		lines := c.mergeDeliveries(shard, deliveries)
		c.checkCommitOrder(shard, lines)
		c.checkSnapshots(shard, lines)
		rebuilt = append(rebuilt, stateAfter(lines)...)
		for _, line := range lines {
			row := line.Row
			if line.Moved {
				c.moved[row.Key] = true
				continue
			}
			if line.Deleted {
				c.broken(Durable, "%+v was deleted, which %v had stored", row, c.requests[row.Writer])
			}
			if line.Deleted || line.Other {
				continue
			}
			c.shardOf[row] = shard
			if row.Writer != 0 {
				c.applied[row.Writer] = append(c.applied[row.Writer], row)
			}
			if row.isReceipt() {
				written = append(written, row)
			} else {
				counters[row.Key] = append(counters[row.Key], line)
			}
		}
	}
	for key, lines := range counters {
		rows := byTenure(lines)
		written = append(written, rows[len(rows)-1])
		if c.consecutive(key, rows) {
			c.versions[key] = rows
		}
	}
	for row, n := range surplus(rebuilt, c.Stored) {
		c.broken(StreamWhole, "the stream leaves %+d copies of %+v, compared with the tables", n, row)
	}
	c.checkArrivals(written)
}

// byTenure puts the rows of one key in order, whichever shards they were written on.
func byTenure(lines []Line) []Row {
	slices.SortStableFunc(lines, func(a, b Line) int { return cmp.Compare(a.Tenure, b.Tenure) })
	var rows []Row
	for _, line := range lines {
		rows = append(rows, line.Row)
	}
	return rows
}

// checkArrivals catches a row that a move has dropped or doubled, on which the streams and the tables would agree.
func (c *checker) checkArrivals(written []Row) {
	for row, n := range surplus(c.Stored, written) {
		if c.moved[row.Key] {
			c.broken(Durable, "after its moves, the tables have %+d copies of %+v", n, row)
		}
	}
}

func (r Row) isReceipt() bool { return r.Version == 0 && r.Writer != 0 }

// surplus says how many more copies of each row one list has than another, where they differ.
func surplus(some, others []Row) map[Row]int {
	more := map[Row]int{}
	for _, row := range some {
		more[row]++
	}
	for _, row := range others {
		more[row]--
	}
	maps.DeleteFunc(more, func(_ Row, n int) bool { return n == 0 })
	return more
}

func (c *checker) checkSnapshots(shard int, lines []Line) {
	for _, s := range c.Snapshots {
		if s.Shard != shard {
			continue
		}
		upTo := sort.Search(len(lines), func(i int) bool { return lines[i].Position > s.Position })
		for row, n := range surplus(s.Rows, stateAfter(lines[:upTo])) {
			c.broken(SnapshotTrue, "shard %d's snapshot at %s has %+d copies of %+v, compared with the stream", shard, s.Position, n, row)
			break
		}
	}
}

// stateAfter returns the rows that a shard's first lines leave.
func stateAfter(lines []Line) (rows []Row) {
	counters, receipts := map[int64]Row{}, map[Row]int{}
	for _, line := range lines {
		switch {
		case line.Other:
		case line.Deleted && line.Row.isReceipt():
			receipts[line.Row]--
		case line.Deleted:
			delete(counters, line.Row.Key)
		case line.Row.isReceipt():
			receipts[line.Row]++
		default:
			counters[line.Row.Key] = line.Row
		}
	}
	for row, copies := range receipts {
		rows = append(rows, slices.Repeat([]Row{row}, max(copies, 0))...)
	}
	return slices.AppendSeq(rows, maps.Values(counters))
}

// mergeDeliveries returns a shard's lines by position. Each delivery must be a stretch of them, with no gap.
func (c *checker) mergeDeliveries(shard int, deliveries []Delivery) []Line {
	byPosition := map[string]Line{}
	for _, d := range deliveries {
		for _, line := range d.Lines {
			byPosition[line.Position] = line
		}
	}
	lines := slices.SortedFunc(maps.Values(byPosition), func(a, b Line) int { return strings.Compare(a.Position, b.Position) })
	for _, d := range deliveries {
		first, repeated := slices.BinarySearchFunc(lines, d.After, func(l Line, after string) int { return strings.Compare(l.Position, after) })
		if repeated {
			first++
		}
		for i, line := range d.Lines {
			if first+i >= len(lines) || lines[first+i] != line {
				c.broken(StreamStable, "on shard %d, line %d after %q was %+v, which differs from another delivery or is out of order", shard, i, d.After, line)
				break
			}
		}
	}
	return lines
}

// checkCommitOrder requires each transaction's lines to be together, and to follow those
// of every transaction that was acknowledged before it began.
func (c *checker) checkCommitOrder(shard int, lines []Line) {
	var startedLast *Request
	ended := map[int64]bool{}
	for i, line := range lines {
		r := c.requests[line.Row.Writer]
		if r == nil || line.Deleted || line.Moved {
			continue
		}
		goesOn := i+1 < len(lines) && lines[i+1].Row.Writer == r.ID && !lines[i+1].Moved
		endsUnrecorded := !line.Last && i+1 < len(lines) && lines[i+1].Other
		if ended[r.ID] || line.Last == goesOn && !endsUnrecorded {
			c.broken(StreamOrder, "on shard %d, the lines of %v are apart, or %s is wrongly marked as last or not", shard, r, line.Position)
		}
		ended[r.ID] = !goesOn
		if startedLast == nil || r.Start > startedLast.Start {
			startedLast = r
		} else if r.Outcome == Committed && r.End < startedLast.Start {
			c.broken(StreamOrder, "on shard %d, %v follows %v", shard, r, startedLast)
		}
	}
}

func (c *checker) consecutive(key int64, rows []Row) bool {
	good, before := true, Row{Version: -1}
	for _, row := range rows {
		if row.Version != before.Version+1 {
			good = false
			promise := Linearizable
			if row.Version > before.Version {
				promise = StreamWhole
			} else if c.Guards[key] != "" {
				promise = Exclusive
			}
			c.broken(promise, "on key %d, %v wrote version %d over version %d of %v", key,
				c.requests[row.Writer], row.Version, before.Version, c.requests[before.Writer])
		}
		before = row
	}
	return good
}
