package serve_test

import (
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestABackendThatHeedsNoSignalHoldsUpOnlyItsOwnResolve(t *testing.T) {
	n := startNode(t, 4)
	first := n.dial(wire.Hello{Run: 7, Attempt: 1})
	first.awaitStatus(func(s wire.Status) bool { return s.Catalog > 0 })
	since, done := n.seat.Durable(), first.begin()
	done.do(wire.Commit, increment(2))
	stuck := first.begin(block)
	pid, err := strconv.Atoi(stuck.do(wire.Stay, query("SELECT zoneproof.backend_pid()"), increment(1)).rows[0])
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
	thaw := func() { _ = syscall.Kill(pid, syscall.SIGCONT) } // it may have exited
	defer thaw()
	stuck.send(wire.Commit)
	first.call(wire.Call{Inspect: &wire.Inspect{}}) // so the commit has arrived

	second := n.dial(wire.Hello{Run: 7, Attempt: 2})
	second.awaitStatus(func(s wire.Status) bool { return s.Catalog > 0 })
	require.Equal(t, []string{"2"}, second.must(increment(2)).rows)
	require.Equal(t, wire.Applied, second.call(wire.Call{Resolve: &wire.Resolve{Tag: done.tag, Since: since}}).Fate)
	asked := second.startCall(wire.Call{Resolve: &wire.Resolve{Tag: stuck.tag, Since: since}})
	requireSilence(t, asked)
	thaw()
	fate := within(t, asked).Fate
	require.Equal(t, map[string]wire.Fate{"0": wire.NotApplied, "1": wire.Applied}[n.counter(1)], fate)
}
