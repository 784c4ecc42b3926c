package creds_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/creds"
)

// A file that is written in place can be found empty after a crash. One that is replaced is old or new.
func TestSaveReplacesFilesWhole(t *testing.T) {
	dir, link := filepath.Join(t.TempDir(), "new", "config"), filepath.Join(t.TempDir(), "old key")
	save := func() []byte {
		id, err := creds.NewAuthority("test")
		require.NoError(t, err)
		require.NoError(t, id.Save(dir))
		key, err := os.ReadFile(filepath.Join(dir, creds.KeyFile))
		require.NoError(t, err)
		return key
	}
	old := save()
	require.NoError(t, os.Link(filepath.Join(dir, creds.KeyFile), link))
	require.NotEqual(t, old, save())
	kept, err := os.ReadFile(link)
	require.NoError(t, err)
	require.Equal(t, old, kept)

	id, err := creds.Load(dir)
	require.NoError(t, err)
	require.NoError(t, id.ValidAt(time.Now()))
	require.ErrorContains(t, id.ValidAt(time.Now().AddDate(11, 0, 0)), "reissue")
	require.ErrorContains(t, id.ValidAt(time.Now().AddDate(-1, 0, 0)), "clock")
}
