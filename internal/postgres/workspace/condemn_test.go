package workspace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres/workspace"
)

// A listing that fails looks the same.
func TestAProgramWithNoListedChildrenIsNotCondemned(t *testing.T) {
	w, err := workspace.Open("/bin", t.TempDir(), nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, w.Close()) }()
	p, err := w.Spawn("sleep", "600")
	require.NoError(t, err)
	defer p.Kill()
	require.False(t, w.Condemn(t.Context(), p, time.Hour))
}
