package consumer

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// failingFile reports a failed write-back once, as Linux does.
type failingFile struct {
	*os.File
	pending error
}

func (f *failingFile) Sync() (err error) {
	err, f.pending = f.pending, nil
	return err
}

func TestNoPlaceIsSavedAfterAFailedSync(t *testing.T) {
	dir := t.TempDir()
	file, err := os.Create(filepath.Join(dir, "out"))
	require.NoError(t, err)
	defer func() { _ = file.Close() }()
	out := &failingFile{File: file}
	p := &printer{out: out}
	p.state, err = openState(filepath.Join(dir, "state"), "cluster")
	require.NoError(t, err)
	require.NoError(t, p.print(0, []byte("kept\n"), "first"))
	require.NoError(t, p.save())

	out.pending = syscall.EIO
	require.NoError(t, p.print(0, []byte("lost\n"), "second"))
	require.ErrorIs(t, p.save(), syscall.EIO)
	require.ErrorIs(t, p.save(), syscall.EIO)
	p.state.close()

	next, err := openState(filepath.Join(dir, "state"), "cluster")
	require.NoError(t, err)
	defer next.close()
	require.Equal(t, "first", next.start(0, ""))
}
