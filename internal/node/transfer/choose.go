package transfer

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"zoneproof/internal/owners"
	"zoneproof/internal/wire"
)

const (
	// rowsPerMillisecond is more than any shard deletes. It also bounds the memory of a step.
	rowsPerMillisecond = 1000
	// sampledBytes is how much of a shard is read to weigh its hashes, and maxWeights bounds the answer.
	sampledBytes, maxWeights = 64 << 20, 1024
)

// chooseSlice describes a move's next slice, which has at most so many rows unless it has one hash.
func (s *session) chooseSlice(ctx context.Context, move *wire.Move, owned []owners.Range, rows int, begun *wire.Begun) error {
	left := owners.Range{First: move.Next, Last: move.Hashes.Last}
	i := slices.IndexFunc(owned, left.Overlaps)
	if i < 0 {
		return nil
	}
	slice, err := s.narrow(ctx, owners.Range{First: max(left.First, owned[i].First), Last: min(left.Last, owned[i].Last)}, rows)
	if err == nil && slice.First == slice.Last {
		begun.Key, begun.TooLarge, err = s.measureKey(ctx, slice, move)
	}
	begun.Slice = &slice
	return err
}

func (s *session) narrow(ctx context.Context, slice owners.Range, rows int) (owners.Range, error) {
	type counted struct {
		hash uint64
		bulk int64
	}
	var lowest []counted
	for i := 0; i < len(s.tables) && slice.First < slice.Last; i++ {
		t := &s.tables[i]
		if err := s.run(ctx, t, t.lowestHashes(slice, rows+1), nil, func(r row) error {
			lowest = append(lowest, counted{binary.BigEndian.Uint64(r.hashes), integer(string(r.line))})
			return nil
		}); err != nil {
			return slice, err
		}
		slices.SortFunc(lowest, func(a, b counted) int { return cmp.Compare(a.hash, b.hash) })
		room := int64(rows)
		for at, next := range lowest {
			if room -= next.bulk; room < 0 {
				lowest, slice.Last = lowest[:at], max(next.hash, slice.First+1)-1
				break
			}
		}
	}
	return slice, nil
}

// measureKey describes the key of a lone hash.
func (s *session) measureKey(ctx context.Context, lone owners.Range, move *wire.Move) (key string, tooLarge bool, _ error) {
	room := move.MaxHold.Milliseconds() * rowsPerMillisecond
	for i := 0; i < len(s.tables) && s.tables[i].Key != "" && room >= 0; i++ {
		t := &s.tables[i]
		if err := s.run(ctx, t, t.count(lone, move.Key, room+1), nil, func(r row) error {
			if rows := int64(binary.BigEndian.Uint64(r.hashes)); rows > 0 {
				key, room = fmt.Sprintf("key %.100s of %s", r.line, t.Name), room-rows
			}
			return nil
		}); err != nil {
			return "", false, err
		}
	}
	return key, room < 0, nil
}

// weigh samples the live rows, since a table's files don't shrink as rows leave.
func (s *session) weigh(ctx context.Context) (weights []wire.Weight, _ error) {
	size, err := s.first(ctx, "SELECT sum(pg_relation_size(relid)) FROM zoneproof.moving_tables")
	if err != nil {
		return nil, err
	}
	share, total, byHash := sampledBytes/float64(max(integer(size[0]), sampledBytes)), int64(0), map[uint64]int64{}
	for i := 0; i < len(s.tables) && s.tables[i].Key != ""; i++ {
		if err := s.run(ctx, &s.tables[i], s.tables[i].sample(share), nil, func(r row) error {
			bytes := int64(float64(binary.BigEndian.Uint64(r.hashes[8:])) / share)
			byHash[binary.BigEndian.Uint64(r.hashes)] += bytes
			total += bytes
			return nil
		}); err != nil {
			return nil, err
		}
	}
	for _, hash := range slices.Sorted(maps.Keys(byHash)) {
		if last := len(weights) - 1; last >= 0 && weights[last].Bytes+byHash[hash] <= 2*total/maxWeights {
			weights[last] = wire.Weight{Last: hash, Bytes: weights[last].Bytes + byHash[hash]}
		} else {
			weights = append(weights, wire.Weight{Last: hash, Bytes: byHash[hash]})
		}
	}
	return weights, nil
}
