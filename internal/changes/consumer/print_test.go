package consumer

import (
	"context"
	"io"
	"log/slog"
	"net"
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
	p := &printer{out: output{w: out}}
	p.state, err = openState(filepath.Join(dir, "state"), "cluster")
	require.NoError(t, err)
	require.NoError(t, p.print(0, []byte("kept\n"), "first"))
	require.NoError(t, p.finish())

	out.pending = syscall.EIO
	require.NoError(t, p.print(0, []byte("lost\n"), "second"))
	require.ErrorIs(t, p.finish(), syscall.EIO)
	require.ErrorIs(t, p.finish(), syscall.EIO)
	p.state.close()

	next, err := openState(filepath.Join(dir, "state"), "cluster")
	require.NoError(t, err)
	defer next.close()
	require.Equal(t, "first", next.start(0, ""))
}

func socketPair() (reader, writer *os.File, _ error) {
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	return os.NewFile(uintptr(fds[0]), "reader"), os.NewFile(uintptr(fds[1]), "writer"), err
}

func TestNoPlaceIsSavedPastLinesThatNobodyRead(t *testing.T) {
	for name, pair := range map[string]func() (reader, writer *os.File, _ error){"pipe": os.Pipe, "socket": socketPair} {
		t.Run(name, func(t *testing.T) {
			reader, writer, err := pair()
			require.NoError(t, err)
			defer func() { _ = writer.Close() }()
			p := &printer{out: output{w: writer}}
			p.state, err = openState(filepath.Join(t.TempDir(), "state"), "cluster")
			require.NoError(t, err)
			defer p.state.close()
			// A socket counts its overhead as unread, so the lines that are read are the longer.
			write := func(position string, bytes int) { require.NoError(t, p.print(0, make([]byte, bytes), position)) }
			read := func(bytes int) {
				_, err := io.ReadFull(reader, make([]byte, bytes))
				require.NoError(t, err)
			}
			saved := func() string {
				_, err := p.save()
				require.NoError(t, err)
				return p.state.saved.Positions[0]
			}

			write("first", 100)
			require.Empty(t, saved())
			read(99)
			require.Empty(t, saved())
			read(1)
			require.Equal(t, "first", saved())

			write("second", 100)
			require.Equal(t, "first", saved())
			write("third", 8000)
			write("fourth", 100)
			read(8100)
			require.Equal(t, "second", saved(), "a reader that is always behind still gets on")

			require.NoError(t, reader.Close())
			require.NoError(t, p.finish())
			require.Equal(t, "second", saved())
		})
	}
}

func TestASignalBeforeAnyRouterAnswersIsNoError(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = silent.Close() }()
	ctx, signal := context.WithCancel(t.Context())
	go func() {
		conn, err := silent.Accept()
		if signal(); err == nil {
			_ = conn.Close()
		}
	}()
	config := Config{URLs: []string{"postgres://app@" + silent.Addr().String()}, Log: slog.New(slog.DiscardHandler)}
	require.NoError(t, Print(ctx, config, io.Discard))
}
