package merge

import (
	"slices"
)

// Scans counts the steps of an execution that read tables, and lists their shards in order.
func (q *Query) Scans(x *Execution) (count int, shards []int, err error) {
	r := &run{Execution: x}
	for steps, i := []*step{q.root}, 0; i < len(steps); i++ {
		own, err := r.shardsOf(steps[i])
		if err != nil {
			return 0, nil, ownError(err)
		}
		if own != nil {
			count, shards = count+1, append(shards, own...)
		}
		for _, in := range steps[i].inputs {
			if !slices.Contains(steps, in.step) {
				steps = append(steps, in.step)
			}
		}
	}
	slices.Sort(shards)
	return count, slices.Compact(shards), nil
}
