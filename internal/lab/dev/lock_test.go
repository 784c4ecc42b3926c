package dev

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAFolderIsFreedThoughAForkHasItsDescriptor(t *testing.T) {
	dir := t.TempDir()
	lock, err := lockFolder(dir)
	require.NoError(t, err)
	inherited, err := unix.Dup(int(lock.Fd()))
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Close(inherited)) }()
	require.NoError(t, unlockFolder(lock))
	lock, err = lockFolder(dir)
	require.NoError(t, err)
	require.NoError(t, unlockFolder(lock))
}
