package merged

import (
	"errors"
	"slices"

	"zoneproof/internal/router/merge"
)

// A join by key learns its shards only from rows that it reads, and a global snapshot must be taken before
// any are read. To take one on every shard would cost what the join is meant to spare. So it
// first runs as a trial, in which each shard keeps the snapshot of its first step. If that was no
// cut, or would likely be none, it takes one on the shards that the keys named, and runs again.

var errBeyondSnapshot = errors.New("the rows that it joins moved to other shards while it ran")

// runByKey starts such a query, which can need no more than some shards.
func (m *merging) runByKey(query *merge.Query, x *merge.Execution, most []int) (rows *merge.Rows, err error) {
	s := m.s
	if m.alone && !s.Lookups.MayLag() { // such a lookup must know all the shards beforehand
		passed, err := s.Co.Trial(most, true, false, func() (err error) {
			m.pinned, m.pinsOnArrival = true, true
			rows, err = query.Run(x)
			return err
		})
		if m.pinsOnArrival = false; passed || err != nil {
			return rows, err
		}
	}
	if !m.pinned {
		if m.pinnedOn, err = query.Scout(x); err != nil {
			return nil, err
		}
	}
	if len(m.pinnedOn) == 0 { // it found no key, but may yet
		m.pinnedOn = most[:1]
	}
	for missed := 0; ; missed++ {
		if missed > 1 {
			m.pinnedOn = most
		}
		if m.alone {
			s.Tx.LeaveAll()
		}
		if err := m.pinShards(m.pinnedOn); err != nil {
			return nil, err
		}
		if rows, err = query.Run(x); !errors.Is(err, errBeyondSnapshot) || missed > 1 {
			return rows, err
		}
	}
}

// reach comes before a step reads tables on some shards. It adds them to those that a pinned query needs.
func (m *merging) reach(shards []int) error {
	if !m.pinned || !slices.ContainsFunc(shards, func(shard int) bool { return !slices.Contains(m.pinnedOn, shard) }) {
		return nil
	}
	m.pinnedOn = m.withPinned(shards)
	if m.pinsOnArrival {
		return nil
	}
	return errBeyondSnapshot
}

// withPinned lists in order some shards and those of the query's snapshot.
func (m *merging) withPinned(shards []int) []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.pinnedOn, shards))))
}
