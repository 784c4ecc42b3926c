package seat

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAYieldOvertakesPlannedFailoversUntilItIsCalledOff(t *testing.T) {
	var l leaving
	before, cancel := l.plan(t.Context())
	defer cancel()
	require.True(t, l.yield())
	require.False(t, l.yield())
	<-before.Done()
	during, cancel := l.plan(t.Context())
	defer cancel()
	<-during.Done()

	l.yielding = false
	after, cancel := l.plan(t.Context())
	defer cancel()
	require.NoError(t, l.overtaken.Err())
	require.True(t, l.yield())
	<-after.Done()
}
