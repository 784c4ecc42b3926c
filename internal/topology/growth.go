package topology

import "fmt"

// Founders are the shards that the cluster began with. They come first, and only they have founding ranges.
func (t *Topology) Founders() []Shard { return t.Shards[:len(t.Shards)-t.Added] }

// AddShard lists one more. It serves nobody until it has joined (rule 36).
func (t *Topology) AddShard(seats [Zones]Seat) {
	t.Format, t.Shards, t.Added = GrownFormat, append(t.Shards, Shard{Seats: seats}), t.Added+1
}

// KeepFounders has a new topology's later shards count as added, as those of the cluster that it restores were.
func (t *Topology) KeepFounders(count int) {
	all := t.Shards
	t.Shards = nil
	for i, shard := range all {
		if i < count {
			t.Shards = append(t.Shards, Shard{Start: EvenStart(i, count), Seats: shard.Seats})
		} else {
			t.AddShard(shard.Seats)
		}
	}
}

func (t *Topology) validateRanges() error {
	if t.Added < 0 || t.Added >= len(t.Shards) || t.Added > 0 && t.Format != GrownFormat {
		return fmt.Errorf("%d of %d shards cannot have been added, in format %d", t.Added, len(t.Shards), t.Format)
	}
	for i, shard := range t.Shards {
		if founder := i > 0 && i < len(t.Founders()); founder && shard.Start <= t.Shards[i-1].Start || !founder && shard.Start != 0 {
			return fmt.Errorf("shard %d: hash ranges must start at 0 and rise, and an added shard has none", i)
		}
	}
	return nil
}
