package session

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpoolsShareALimit(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	const others = maxSpooled/spoolExtent - 2
	var shared atomic.Int64
	shared.Store(others)
	sp, row := spool{shared: &shared}, appendMessage(nil, msgDataRow, make([]byte, spoolExtent*3/4)...)
	require.NoError(t, sp.add(row))
	require.NoError(t, sp.add(row))
	require.Equal(t, codeLimit, asPgError(sp.add(row)).Code)
	sp.close()
	require.EqualValues(t, others, shared.Load())
}
