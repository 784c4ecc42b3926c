package consumer

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/calls"
	"zoneproof/internal/owners"
	"zoneproof/internal/wal"
)

const modelShards, modelKeys = 4, 3

// modelShard writes a stream in which each key is a slice, and has one row or none.
type modelShard struct {
	changes.Head
	rows   map[int]int
	taken  map[int]changes.Moved
	commit wal.LSN
	// stream has one line in each batch.
	stream []batch
}

type modelLine struct {
	changes.Head
	op           changes.Op
	key, version int
}

// write adds a transaction, or a snapshot of which only some lines come.
func (s *modelShard) write(after owners.Tenure, snapshot bool, lines []modelLine, delivered int) {
	s.commit += 8
	for i, l := range lines[:delivered] {
		c := changes.Change{Head: l.Head, Op: l.op, Snapshot: snapshot, Last: i == len(lines)-1, Key: fmt.Append(nil, l.key), After: fmt.Append(nil, l.version)}
		c.Position = changes.Position{Commit: s.commit, Ordinal: uint32(i + 1)}
		if c.Last {
			s.Tenure = after
		}
		switch {
		case snapshot && c.Last:
			c.Position = changes.Reached(s.commit)
		case snapshot:
			c.Position.Commit--
		}
		text, _ := json.Marshal(c)
		text = append(bytes.Replace(text, []byte(`"table":""`), []byte(`"table":null`), 1), '\n')
		s.stream = append(s.stream, batch{lines: text, resume: resumeAfter(text), tenure: s.Tenure})
	}
}

func (s *modelShard) snapshot() (lines []modelLine) {
	for _, from := range slices.Sorted(maps.Keys(s.taken)) {
		lines = append(lines, modelLine{Head: changes.Head{Shard: s.Shard, Tenure: s.Tenure, Moved: new(s.taken[from])}, op: changes.Move})
	}
	lines = append(lines, modelLine{Head: s.Head, op: changes.Schema})
	for _, key := range slices.Sorted(maps.Keys(s.rows)) {
		lines = append(lines, modelLine{s.Head, changes.Insert, key, s.rows[key]})
	}
	return lines
}

func (s *modelShard) change(key, version int, deletes bool) {
	line := modelLine{s.Head, changes.Update, key, version}
	switch _, had := s.rows[key]; {
	case !had:
		line.op, s.rows[key] = changes.Insert, version
	case deletes:
		line.op = changes.Delete
		delete(s.rows, key)
	default:
		s.rows[key] = version
	}
	s.write(s.Tenure, false, []modelLine{line}, 1)
}

func (s *modelShard) give(key int, to *modelShard) {
	step := &changes.Moved{From: s.Shard, To: to.Shard, Step: max(s.Tenure, to.Tenure) + 1}
	out := []modelLine{{Head: changes.Head{Shard: s.Shard, Tenure: s.Tenure, Moved: step}, op: changes.Move}}
	in := []modelLine{{Head: changes.Head{Shard: to.Shard, Tenure: to.Tenure, Moved: step}, op: changes.Move}}
	if version, had := s.rows[key]; had {
		out = append(out, modelLine{out[0].Head, changes.Delete, key, version})
		in = append(in, modelLine{changes.Head{Shard: to.Shard, Tenure: step.Step, Moved: step}, changes.Insert, key, version})
		to.rows[key] = version
		delete(s.rows, key)
	}
	to.taken[s.Shard] = *step
	s.write(step.Step, false, out, len(out))
	to.write(step.Step, false, in, len(in))
}

// modelStreams start each shard with a snapshot at a moment of its own, perhaps after one that was interrupted.
func modelStreams(random *rand.Rand) (streams [modelShards][]batch, rows map[int]int) {
	const events = 60
	var shards [modelShards]*modelShard
	var interrupted, taken [modelShards]int
	var owner [modelKeys]int
	for i := range shards {
		shards[i] = &modelShard{Head: changes.Head{Shard: i}, rows: map[int]int{}, taken: map[int]changes.Moved{}}
		interrupted[i], taken[i] = random.IntN(events), random.IntN(events)
	}
	for now := range events {
		for i, s := range shards {
			switch lines := s.snapshot(); {
			case now == taken[i]:
				s.stream = streams[i]
				s.write(s.Tenure, true, lines, len(lines))
			case now == interrupted[i] && now < taken[i]:
				s.stream = nil
				s.write(s.Tenure, true, lines, random.IntN(len(lines)))
				streams[i], s.stream = s.stream, nil
			}
		}
		if key, to := random.IntN(modelKeys), random.IntN(2*modelShards); to < modelShards && to != owner[key] {
			shards[owner[key]].give(key, shards[to])
			owner[key] = to
		} else {
			shards[owner[key]].change(key, now, random.IntN(3) == 0)
		}
	}
	rows = map[int]int{}
	for i, s := range shards {
		streams[i] = s.stream
		maps.Copy(rows, s.rows)
	}
	return streams, rows
}

// oneCopy applies lines as they come, and complains of any that is out of order.
type oneCopy struct {
	t                    *testing.T
	mu                   sync.Mutex
	rows, newest, origin map[int]int
}

func (c *oneCopy) deliver(lines []byte, resume string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for line := range bytes.Lines(lines) {
		var l struct {
			Shard, Key, After int
			Op                changes.Op
			Position          changes.Position
		}
		assert.NoError(c.t, json.Unmarshal(line, &l))
		assert.True(c.t, resume == calls.Snapshot || resume >= l.Position.String())
		if l.Position.InSnapshot() && l.Position.Ordinal == 1 || l.Op == changes.Schema {
			maps.DeleteFunc(c.rows, func(key, _ int) bool { return c.origin[key] == l.Shard })
		}
		if l.Op == changes.Move || l.Op == changes.Schema {
			continue
		}
		if _, had := c.rows[l.Key]; had == (l.Op == changes.Insert) || l.After < c.newest[l.Key] {
			return fmt.Errorf("out of order: %s", line)
		}
		c.rows[l.Key], c.newest[l.Key], c.origin[l.Key] = l.After, l.After, l.Shard
		if l.Op == changes.Delete {
			delete(c.rows, l.Key)
		}
	}
	return nil
}

func TestEachRowsLinesComeInOrderWheneverTheSnapshotsWereTaken(t *testing.T) {
	for seed := range uint64(1000) {
		synctest.Test(t, func(t *testing.T) {
			streams, want := modelStreams(rand.New(rand.NewPCG(seed, 0)))
			ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
			defer cancel()
			o, got := newOrder(), &oneCopy{t: t, rows: map[int]int{}, newest: map[int]int{}, origin: map[int]int{}}
			var lanes sync.WaitGroup
			for shard, stream := range streams {
				lanes.Go(func() {
					random, l := rand.New(rand.NewPCG(seed, uint64(shard+1))), &lane{order: o, shard: shard, deliver: got.deliver}
					for slowness := time.Second << random.IntN(6); len(stream) > 0; {
						time.Sleep(time.Duration(random.Int64N(int64(slowness))))
						var b batch
						for range 1 + random.IntN(min(len(stream), 6)) {
							b, stream = batch{append(b.lines, stream[0].lines...), stream[0].resume, stream[0].tenure}, stream[1:]
						}
						if !assert.NoError(t, l.take(ctx, b), "seed %d", seed) {
							return
						}
					}
				})
			}
			lanes.Wait()
			require.Equal(t, want, got.rows, "seed %d", seed)
		})
	}
}

func TestAStepThatAVouchLostWaitsForTheDeletesThatReplaceIt(t *testing.T) {
	lost := changes.Moved{From: 0, To: 1, Step: 1}
	source := &modelShard{}
	mends := changes.Head{Moved: &changes.Moved{From: 0, To: -1, Step: 1_000_000}}
	source.write(mends.Moved.Step, false, []modelLine{{Head: mends, op: changes.Move}, {Head: mends, op: changes.Delete}}, 2)
	l := &lane{order: newOrder(), deliver: func([]byte, string) error { return nil }}
	for _, b := range source.stream {
		require.False(t, l.passed(lost.From, lost.Step, map[int]owners.Tenure{}))
		require.NoError(t, l.take(t.Context(), b))
	}
	require.NoError(t, l.await(t.Context(), lost))
}

func TestAShardWhoseStepHasExpiredWaitsForTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards := []*modelShard{{rows: map[int]int{}}, {Head: changes.Head{Shard: 1}, rows: map[int]int{}, taken: map[int]changes.Moved{}}}
		shards[0].change(1, 1, false)
		shards[0].give(1, shards[1])
		shards[1].stream = nil
		shards[1].change(1, 2, false)
		o, last := newOrder(), 0
		for _, shard := range []int{1, 0} {
			l := &lane{order: o, shard: shard, others: map[int]uint64{0: 1, 1: 1}, deliver: func(lines []byte, _ string) error {
				if len(lines) > 0 {
					last = shard
				}
				return nil
			}}
			go func() {
				for _, b := range shards[shard].stream {
					assert.NoError(t, l.take(t.Context(), b))
				}
			}()
			synctest.Wait()
		}
		require.Equal(t, 1, last)
	})
}
