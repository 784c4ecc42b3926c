package merge

import "slices"

// steps lists each step of a query once.
func (q *Query) steps() []*step {
	steps := []*step{q.root}
	for i := 0; i < len(steps); i++ {
		for _, in := range steps[i].inputs {
			if !slices.Contains(steps, in.step) {
				steps = append(steps, in.step)
			}
		}
	}
	return steps
}

// Scans counts the steps of an execution that read tables, and lists in order the shards that they may need.
func (q *Query) Scans(x *Execution) (count int, shards []int, err error) {
	return q.shardsBy((&run{Execution: x}).shardsOf)
}

// JoinsByKey reports whether the rows of one step decide which shards another needs.
func (q *Query) JoinsByKey() bool {
	return slices.ContainsFunc(q.steps(), func(st *step) bool { return st.keys != nil })
}

// Scout lists in order the shards that an execution would need now. It runs the steps that decide that.
func (q *Query) Scout(x *Execution) ([]int, error) {
	r := &run{Execution: x, gathered: map[*input][][]byte{}}
	_, certain, err := q.shardsBy(func(st *step) ([]int, error) {
		if st.keys != nil {
			return nil, nil
		}
		return r.shardsOf(st)
	})
	if err != nil || len(certain) == x.Owners.Shards() {
		return certain, err
	}
	_, shards, err := q.shardsBy(r.shardsWithKeys)
	return shards, err
}

func (q *Query) shardsBy(shardsOf func(*step) ([]int, error)) (count int, shards []int, err error) {
	for _, st := range q.steps() {
		own, err := shardsOf(st)
		if err != nil {
			return 0, nil, ownError(err)
		}
		if own != nil {
			count, shards = count+1, append(shards, own...)
		}
	}
	slices.Sort(shards)
	return count, slices.Compact(shards), nil
}
