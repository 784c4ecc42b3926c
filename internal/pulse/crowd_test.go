package pulse

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadIsRead(t *testing.T) {
	require.Equal(t, 249, runnable([]byte("13.37 9.85 26.52 249/12215 30750\n")))
	require.Zero(t, runnable(nil))
	require.GreaterOrEqual(t, cores(), runtime.NumCPU())
}
