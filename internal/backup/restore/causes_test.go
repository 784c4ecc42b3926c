package restore

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zoneproof/internal/backup"
	"zoneproof/internal/wal"
)

// withCauses spreads a history out, and has each transaction's first shard decide just before its first commit.
func withCauses(shards []*excerpt, parts [][]int, end int) (spread wal.LSN) {
	const stride = 4
	prepared, decided := map[int]wal.Causes{}, map[int]wal.LSN{}
	for _, shard := range shards {
		for i := range shard.steps {
			shard.steps[i].at = stride*shard.steps[i].at + stride
		}
	}
	spread = wal.LSN(stride*end + stride)
	for now := range spread {
		for i, shard := range shards {
			at := slices.IndexFunc(shard.steps, func(s step) bool { return s.at == now })
			if at < 0 {
				continue
			}
			id, _ := strconv.Atoi(shard.steps[at].GID)
			decider := parts[id][0]
			if prepared[id] == nil {
				prepared[id] = wal.Causes{}
			}
			switch taken := shard.steps[at].Step; {
			case taken == wal.Prepare && i != decider:
				prepared[id][i] = wal.Position{LSN: now + 1}
			case taken == wal.Commit:
				if decided[id] == 0 {
					decided[id], shards[decider].causes = now-1, append(shards[decider].causes, cause{prepared[id], now - 2})
				}
				if i != decider {
					shard.causes = append(shard.causes, cause{wal.Causes{decider: {LSN: decided[id]}}, now - 1})
				}
			}
		}
	}
	return spread
}

// between is what a plan reads of a whole log.
func (e *excerpt) between(from, cut, to wal.LSN) *excerpt {
	part := &excerpt{cut: cut, end: to, causes: []cause{{Causes: wal.Causes{}}}}
	for gid, since := range (&excerpt{steps: e.steps, cut: from}).prepared() {
		part.steps = append(part.steps, step{Outcome: wal.Outcome{Step: wal.Prepare, GID: gid, Time: since}})
	}
	for _, s := range e.steps {
		if from <= s.at && s.at < to {
			part.steps = append(part.steps, s)
		}
	}
	for _, c := range e.causes {
		if c.at < from {
			part.causes[0].Add(c.Causes)
		} else if c.at < to {
			part.causes = append(part.causes, c)
		}
	}
	return part
}

func asWritten(_ int, p wal.Position) wal.LSN { return p.LSN }

// Wrong clocks can put a cut, and the WAL that is read around it, anywhere.
func TestNoTornCutPassesForWholeWhateverWasRead(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		logs, parts, steps := drawHistory(t)
		end := withCauses(logs, parts, steps)
		for range 50 {
			var read, all []*excerpt
			for _, log := range logs {
				places := rapid.SliceOfN(rapid.Uint64Range(0, uint64(end)), 3, 3).Draw(t, "places")
				slices.Sort(places)
				cut := wal.LSN(places[1])
				read, all = append(read, log.between(wal.LSN(places[0]), cut, wal.LSN(places[2]))), append(all, log.between(0, cut, end))
			}
			settle(all)
			require.True(t, isWhole(all, asWritten), "to read everything is enough")
			if commit, _ := settle(read); isWhole(read, asWritten) {
				for i := range logs {
					logs[i].cut = read[i].cut
				}
				requireWhole(t, logs, parts, commit)
			}
		}
	})
}

func TestACauseThatAVouchHasLostCountsAsWhatWasKept(t *testing.T) {
	head := &backup.Head{Epoch: 6, History: wal.History{{Epoch: 2, LSN: 100}, {Epoch: 3, LSN: 200}}}
	for position, place := range map[wal.Position]wal.LSN{
		{Epoch: 1, LSN: 50}: 0, {Epoch: 3, LSN: 150}: 150, {Epoch: 3, LSN: 900}: 200, {Epoch: 4, LSN: 950}: 200, {Epoch: 6, LSN: 300}: 300, {Epoch: 7, LSN: 250}: unarchived,
	} {
		require.Equal(t, place, placeIn(head, position), position)
	}
}
