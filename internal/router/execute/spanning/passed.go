package spanning

import (
	"slices"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/wire"
)

// requireNonePassed fails if a row has left a partial index and kept its key, while one of another shard has entered with that key.
// Triggers don't know an index's condition, so they report any change to what it reads. Shards are asked only about keys that two have reported.
func requireNonePassed(s *executor.Env, r report) error {
	freed := r.of(wire.FreedKey)
	if len(freed) == 0 {
		return nil
	}
	stored := r.of(wire.StoredKey)
	for _, left := range freed {
		rows := map[string][]wire.Obligation{}
		for _, o := range left.list {
			if key, row := keysOf(o); row != "" {
				rows[key] = append(rows[key], wire.Obligation{Key: row})
			}
		}
		for _, b := range stored {
			if b.constraint != left.constraint || b.shard == left.shard {
				continue
			}
			keys, err := entered(s, b, rows)
			suspects := batch{origin: left.origin}
			for _, key := range keys {
				suspects.list = append(suspects.list, rows[key]...)
				delete(rows, key)
			}
			if err == nil {
				err = requireUnindexed(s, suspects)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// entered returns those of some keys that a batch's rows have in the index.
func entered(s *executor.Env, stored batch, among map[string][]wire.Obligation) (keys []string, err error) {
	var found []duplicate
	for _, o := range stored.list {
		if among[o.Key] != nil {
			found = append(found, duplicate{origin: stored.origin, key: o.Key})
		}
	}
	for some := range slices.Chunk(found, keysAtOnce) {
		if some, err = stillStored(s, s.View.Map(), some); err != nil {
			return nil, err
		}
		for _, d := range some {
			keys = append(keys, d.key)
		}
	}
	return keys, nil
}

// requireUnindexed takes rows in place of keys.
func requireUnindexed(s *executor.Env, rows batch) error {
	for some := range slices.Chunk(rows.list, keysAtOnce) {
		output, err := s.Co.Obligations().Probe(rows.shard, s.View.Map(), call("SELECT zoneproof.surely_indexes($1, $2)", rows.id(), (&batch{list: some}).keys()))
		if err != nil {
			return err
		} else if string(output.First()) != "f" {
			return errTooLate
		}
	}
	return nil
}
