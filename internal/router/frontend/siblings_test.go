package frontend

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASiblingIsAskedOrElseCountsAsDeafWhileItLives(t *testing.T) {
	dir := t.TempDir()
	own, err := JoinSiblings(dir)
	require.NoError(t, err)
	defer own.Close()
	other, err := JoinSiblings(dir)
	require.NoError(t, err)
	defer other.Close()

	conns, deaf := own.Dial()
	require.Len(t, conns, 1)
	require.NoError(t, conns[0].Close())
	require.False(t, deaf)

	require.NoError(t, other.questions.Close()) // as in an earlier release
	conns, deaf = own.Dial()
	require.Empty(t, conns)
	require.True(t, deaf)

	require.NoError(t, other.conn.Close()) // as after a kill
	_, deaf = own.Dial()
	require.False(t, deaf)
	own.forward([]byte("key"))
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Len(t, left, 2)
}
