package audit

import "slices"

func (c *checker) checkOutcomes() {
	for id, rows := range c.applied {
		if c.requests[id] == nil {
			c.broken(TrueRows, "no client wrote %+v", rows)
		}
	}
	for _, r := range c.Requests {
		c.checkApplied(r)
		for _, o := range c.Outages {
			if r.Outcome == Committed && r.Start > o.Start && r.End < o.End &&
				slices.ContainsFunc(c.applied[r.ID], func(row Row) bool { return c.shardOf[row] == o.Shard }) {
				c.broken(TwoZones, "%v wrote on shard %d, while only one of its seats could flush", r, o.Shard)
			}
		}
	}
}

func (c *checker) checkApplied(r *Request) {
	var keys []int64
	for _, row := range c.applied[r.ID] {
		keys = append(keys, row.Key)
	}
	slices.Sort(keys)
	distinct := slices.Compact(slices.Clone(keys))
	switch {
	case len(keys) == 0:
		if r.Outcome == Committed && len(r.Writes) > 0 {
			c.broken(Durable, "nothing is left of %v", r)
		}
	case r.Outcome == NotApplied:
		c.broken(Aborted, "%v wrote %+v, and was told %q", r, c.applied[r.ID], r.Error)
	case len(distinct) < len(keys):
		c.broken(AtMostOnce, "%v wrote %+v", r, c.applied[r.ID])
	case !slices.Equal(keys, slices.Sorted(slices.Values(r.Writes))):
		c.broken(Atomic, "%v wrote the keys %v, and not %v", r, keys, r.Writes)
	}
}

func (c *checker) checkSequences() {
	drawnBy := map[Draw]*Request{}
	for _, r := range c.Requests {
		for _, draw := range r.Draws {
			if other := drawnBy[draw]; other != nil {
				c.broken(Sequences, "%v and %v both got %d from %s", other, r, draw.Value, draw.Sequence)
			}
			drawnBy[draw] = r
		}
	}
}
