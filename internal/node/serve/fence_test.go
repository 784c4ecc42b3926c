package serve_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestAFenceSettlesAnotherRoutersCommits(t *testing.T) {
	n := startNode(t, 4)
	n.must(query("INSERT INTO t VALUES (3, 0)"))
	since, began := n.seat.Durable(), time.Now()
	send := func(x *txn, seed byte, serial uint8, end wire.End, steps []wire.Step) *txn {
		tag := wire.Claim{seed}.Tag(wire.Shape{Serial: serial, Steps: uint8(len(steps))})
		x.conn.Send(wire.KindRequest, wire.Request{Stream: x.id, Open: x.open, Catalog: x.catalog, End: end, Tag: tag, Fences: 1, Steps: steps})
		x.open = nil
		return x
	}
	const applied, idle, waiting, late = 1, 2, 3, 4
	first := send(n.begin(block), applied, 1, wire.Stay, increment(1))
	first.expect(wire.Done)
	output := send(first, applied, 2, wire.Commit, increment(1)).expect(wire.Done).Data
	open := send(n.begin(block), idle, 1, wire.Stay, increment(2))
	open.expect(wire.Done)
	holder := n.begin(block)
	holder.do(wire.Stay, increment(3))
	blocked := send(n.begin(), waiting, 1, wire.Commit, increment(3))
	n.awaitLockWaiters(1)

	other := n.dial(wire.Hello{Run: 7, Attempt: 1})
	other.awaitStatus(func(s wire.Status) bool { return s.Fences == 1 })
	var fence wire.Fence
	for _, seed := range []byte{applied, idle, waiting, late} {
		fence.Resolves = append(fence.Resolves, wire.Resolve{Tag: wire.Tag{seed}, Since: since})
	}
	fence.Resolves = append(fence.Resolves, wire.Resolve{Tag: wire.Tag{applied}})
	findings := other.call(wire.Call{Fence: &fence}).Findings
	require.WithinRange(t, time.UnixMicro(findings[0].Time), began, time.Now())
	require.Equal(t, []wire.Finding{
		{Fate: wire.Applied, Shape: wire.Shape{Serial: 2, Steps: uint8(len(increment(1)))}, Output: output, Time: findings[0].Time},
		{Fate: wire.NotApplied}, {Fate: wire.NotApplied}, {Fate: wire.NotApplied}, {Fate: wire.Unknown},
	}, findings)

	holder.do(wire.Rollback)
	open.expect(wire.Aborted)
	blocked.expect(wire.Aborted)
	send(n.begin(), late, 1, wire.Commit, increment(2)).expect(wire.Aborted)
	require.Equal(t, []string{"2", "0", "0"}, []string{n.counter(1), n.counter(2), n.counter(3)})
}
