package fleet

// Leaderless lists the shards to whose primaries the router has no link.
func (f *Fleet) Leaderless() (shards []int) {
	for i, s := range f.joined() {
		if s.view.Load().primary == nil {
			shards = append(shards, i)
		}
	}
	return shards
}
