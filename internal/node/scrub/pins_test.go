package scrub

import (
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

func TestPagesThatAreLockedTogetherAreFreedAlone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "table")
	require.NoError(t, os.WriteFile(path, make([]byte, 5*relfile.PageBytes), 0o600))
	locked := func() int {
		self, err := procfs.Self()
		require.NoError(t, err)
		status, err := self.NewStatus()
		require.NoError(t, err)
		return int(status.VmLck) / max(relfile.PageBytes, os.Getpagesize())
	}
	pins := NewPins(func(string) string { return path }, 100, slog.Default())
	for i, block := range []uint32{0, 2, 3, 4, 5, 6, 2} {
		pins.Changed(wal.File{}, block, wal.LSN(i+1), false)
	}
	early := pins.settle(pins.takeDue())
	require.Equal(t, 4, locked())

	require.NoError(t, os.Truncate(path, 8*relfile.PageBytes))
	require.Empty(t, pins.settle(early))
	for upTo, left := range []int{6, 5, 5, 4, 3, 2, 1, 0} {
		pins.Release(wal.LSN(upTo))
		pins.settle(pins.takeDue())
		require.Equal(t, left, locked())
	}
}

// cachedTable is a file that was written in one piece, and so has large folios where the file system makes any.
type cachedTable struct {
	t    *testing.T
	file *os.File
	pins *Pins
}

const tableFolios, mostHeld = 16, 5 * folioPages

func newCachedTable(t *testing.T) cachedTable {
	file, err := os.Create(filepath.Join(t.TempDir(), "table"))
	require.NoError(t, err)
	c := cachedTable{t, file, NewPins(func(string) string { return file.Name() }, mostHeld, slog.Default())}
	t.Cleanup(func() {
		c.release(math.MaxUint64)
		require.Equal(t, footprint{holders: map[extent]*[folioPages]uint16{}}, c.pins.footprint)
		require.NoError(t, file.Close())
	})
	_, err = file.Write(make([]byte, tableFolios*folioPages*relfile.PageBytes))
	require.NoError(t, err)
	return c
}

// pinEachFolio dates each change by its page.
func (c cachedTable) pinEachFolio(page uint32) (early []*pin) {
	for folio := range uint32(tableFolios) {
		c.pins.Changed(wal.File{}, folio*folioPages+page, wal.LSN(page), false)
	}
	return c.pins.settle(c.pins.takeDue())
}

func (c cachedTable) release(upTo wal.LSN) {
	c.pins.Release(upTo)
	c.pins.settle(c.pins.takeDue())
}

// unfreeable lists the pages that stay when the kernel drops all that it can.
func (c cachedTable) unfreeable() (pages []uint32) {
	const size = tableFolios * folioPages * relfile.PageBytes
	require.NoError(c.t, c.file.Sync())
	require.NoError(c.t, unix.Fadvise(int(c.file.Fd()), 0, 0, unix.FADV_DONTNEED))
	mapping, err := unix.Mmap(int(c.file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(c.t, err)
	defer func() { require.NoError(c.t, unix.Munmap(mapping)) }()
	cached := make([]byte, size/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), size, uintptr(unsafe.Pointer(&cached[0])))
	require.Zero(c.t, errno)
	for page := range size / relfile.PageBytes {
		if cached[page*relfile.PageBytes/os.Getpagesize()]&1 != 0 {
			pages = append(pages, uint32(page))
		}
	}
	return pages
}

// requireHeld fails unless the kernel keeps a page of each folio, and no more than so many in all.
func (c cachedTable) requireHeld(page uint32, most int) {
	c.t.Helper()
	var kept []uint32
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) { // it passes over a folio that is in use
		if kept = c.unfreeable(); len(kept) <= most || time.Since(began) > 5*time.Second {
			break
		}
	}
	require.LessOrEqual(c.t, len(kept), most)
	for folio := range uint32(tableFolios) {
		require.Contains(c.t, kept, folio*folioPages+page)
	}
}

func TestPinHoldsOnlyItsPageOfACleanFolio(t *testing.T) {
	c := newCachedTable(t)
	require.NoError(t, c.file.Sync())
	require.Empty(t, c.pinEachFolio(100))
	c.requireHeld(100, folioPages+8*tableFolios) // one that the kernel was using may have refused
}

func TestPinsOfDirtyFoliosHoldNoMoreThanTheirBound(t *testing.T) {
	c := newCachedTable(t)
	early := append(c.pinEachFolio(100), c.pinEachFolio(101)...)
	require.NoError(t, c.file.Sync())
	require.Empty(t, c.pins.settle(early))
	require.Empty(t, c.pinEachFolio(102))
	c.requireHeld(100, mostHeld)
	c.requireHeld(101, mostHeld)
	c.release(101)
	c.requireHeld(102, mostHeld)
}
