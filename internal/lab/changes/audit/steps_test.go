package audit

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/lab/onsale"
	"zoneproof/internal/owners"
	"zoneproof/internal/wal"
)

// honestStep moves a row from shard 0 to shard 1, whose first copy of it is stale. The row is then updated.
func honestStep() []changes.Change {
	step := &changes.Moved{From: 0, To: 1, Step: 3}
	at := func(shard int, tenure owners.Tenure, moved *changes.Moved, commit wal.LSN, ordinal uint32, last bool, fields string) changes.Change {
		c, _ := changes.Line(line(commit, ordinal, last, fields)).Decode()
		c.Head = changes.Head{Shard: shard, Tenure: tenure, Moved: moved}
		return c
	}
	const defined, gone = `"op":"schema","definition":{"key":["id"],"columns":[{"name":"id"},{"name":"remaining"}]}`, `"op":"delete","key":{"id":1}`
	return []changes.Change{
		at(0, 2, nil, 7, 1, false, defined), at(0, 2, nil, 7, 2, true, row(changes.Insert, 1, 8)),
		at(0, 2, step, 16, 1, false, `"op":"move"`), at(0, 2, step, 16, 2, true, gone),
		at(0, 3, nil, 24, 1, true, row(changes.Insert, 2, 5)),
		at(1, 0, nil, 7, 1, true, defined),
		at(1, 0, step, 16, 1, false, `"op":"move"`), at(1, 3, step, 16, 2, false, row(changes.Insert, 1, 9)),
		at(1, 3, step, 16, 3, false, gone), at(1, 3, step, 16, 4, true, row(changes.Insert, 1, 8)),
		at(1, 3, nil, 24, 1, true, row(changes.Update, 1, 7)),
	}
}

func TestEachKindOfWrongStepIsFound(t *testing.T) {
	verdict := func(stream []changes.Change) error {
		judgeOf := newJudges(&Rules{Updates: SaleUpdates})
		judges := []*judge{judgeOf(0), judgeOf(1)}
		for _, c := range stream {
			text, err := json.Marshal(c)
			require.NoError(t, err)
			if err := judges[c.Shard].takeLine(text); err != nil {
				return err
			}
		}
		return nil
	}
	require.NoError(t, verdict(honestStep()))
	for _, lie := range []struct {
		found string
		tell  func([]changes.Change)
	}{
		{"should have the tenure 2", func(s []changes.Change) { s[3].Tenure = 3 }},
		{"should have the tenure 3", func(s []changes.Change) { s[4].Tenure = 2 }},
		{"should have the tenure 3", func(s []changes.Change) { s[7].Tenure = 0 }},
		{"otherwise than the first", func(s []changes.Change) { s[3].Moved = nil }},
		{"otherwise than the first", func(s []changes.Change) { s[10].Moved = s[9].Moved }},
		{"no such step can begin", func(s []changes.Change) { s[2].Moved = &changes.Moved{To: 1, Step: 2} }},
		{"no step makes this insert", func(s []changes.Change) { s[3].Op = changes.Insert }},
		{"got other rows", func(s []changes.Change) { s[9].After = s[7].After }},
		{"got other rows", func(s []changes.Change) { s[8].Last = true }},
	} {
		stream := honestStep()
		lie.tell(stream)
		require.ErrorContains(t, verdict(stream), lie.found)
	}
}

func TestDigestsFollowAnEventThatMoves(t *testing.T) {
	moved := func(shard int, op changes.Op, table, key, rest string) changes.Change {
		return changes.Change{
			Head: changes.Head{Shard: shard, Moved: &changes.Moved{From: 1, Step: 1}}, Op: op, Table: "public.onsale_" + table,
			Key: []byte(`{"event_id":7` + key + "}"), After: []byte(`{"event_id":7` + key + rest + "}"),
		}
	}
	replay := newSaleCopy(onsale.Sale{HottestEvent: 7, Events: 1})
	step := func(lines ...changes.Change) (err error) {
		for i, c := range lines {
			c.Last = i == len(lines)-1
			require.NoError(t, err)
			err = replay.apply(&c)
		}
		return err
	}
	arrival := []changes.Change{
		moved(0, changes.Insert, "events", "", `,"capacity":9,"remaining":9`), moved(0, changes.Insert, "orders", `,"id":1`, `,"attempt":2`),
		moved(0, changes.Delete, "events", "", ""), moved(0, changes.Delete, "orders", `,"id":1`, ""),
		moved(0, changes.Insert, "events", "", `,"capacity":9,"remaining":8`), moved(0, changes.Insert, "orders", `,"id":1`, `,"attempt":2`),
	}
	departure := []changes.Change{moved(1, changes.Delete, "orders", `,"id":1`, ""), moved(1, changes.Delete, "events", "", "")}
	final := onsale.EventState{Versions: slices.Insert(make([]int64, onsale.Registers-1), 0, 1), Orders: []onsale.Order{{ID: 1, Attempt: 2}}}
	digests := []onsale.Digest{final.Digest()}

	require.NoError(t, step(arrival...))
	require.NoError(t, replay.compare(0, digests, []int{0}))
	require.NoError(t, step(departure...))
	require.NoError(t, replay.compare(0, digests, []int{1}))
	require.ErrorContains(t, step(departure[0]), "the copy lacks")
	require.NoError(t, step(arrival...))
	require.ErrorContains(t, step(departure[0]), "only some rows")
}
