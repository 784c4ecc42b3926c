package audit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// afterAMove is a true history. One commit writes keys 1 and 2 on shard 0. Key 1 then moves to shard 1, and is written there.
func afterAMove() *History {
	first, second, later := Row{Key: 1, Version: 1, Writer: 1}, Row{Key: 2, Version: 1, Writer: 1}, Row{Key: 1, Version: 2, Writer: 2}
	return &History{
		Requests: []*Request{
			{ID: 1, Span: Span{10, 20}, Outcome: Committed, Writes: []int64{1, 2}},
			{ID: 2, Span: Span{40, 50}, Outcome: Committed, Writes: []int64{1}},
		},
		Deliveries: [][]Delivery{
			{{Lines: []Line{
				{Position: "1", Row: Row{Key: 1}}, {Position: "2", Row: Row{Key: 2}, Last: true},
				{Position: "3", Row: first}, {Position: "4", Row: second, Last: true},
				{Position: "5", Row: first, Last: true, Moved: true, Deleted: true},
			}}},
			{{Lines: []Line{{Position: "1", Row: first, Last: true, Moved: true, Tenure: 1}, {Position: "2", Row: later, Last: true, Tenure: 1}}}},
		},
		Stored: []Row{later, second},
	}
}

func TestAMoveHidesNoLie(t *testing.T) {
	require.Empty(t, Check(afterAMove()))
	for breaks, plant := range map[Promise]func(*History){
		TwoZones: func(h *History) { h.Outages = []Outage{{Span: Span{0, 60}, Shard: 0}} },
		ShardWhole: func(h *History) {
			half := Result{Span: Span{15, 16}, Replica: true, Rows: []Row{{Key: 1}, h.Stored[1]}}
			h.Requests = append(h.Requests, &Request{ID: 3, Outcome: Committed, Results: []Result{half}})
		},
		Durable: func(h *History) {
			h.Requests, h.Deliveries[1], h.Stored = h.Requests[:1], nil, h.Stored[1:]
		},
	} {
		h := afterAMove()
		plant(h)
		found := Check(h)
		require.Len(t, found, 1, breaks)
		require.Equal(t, breaks, found[0].Promise)
	}
}
