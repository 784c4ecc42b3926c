package scrub

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"zoneproof/internal/node/ledger"
	"zoneproof/internal/postgres/relfile"
)

// mapPages is how many pages of a visibility map one chunk can touch.
const mapPages = 2

// buffer holds a chunk's pages, and then those of the map. It is mapped, since direct reads need aligned memory.
type buffer []byte

func newBuffer() (buffer, error) {
	return unix.Mmap(-1, 0, (ledger.ChunkPages+mapPages)*relfile.PageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
}

func (b buffer) free() { _ = unix.Munmap(b) } // it fails only for another address

func (b buffer) pages(from, to int) []byte   { return b[from*relfile.PageBytes : to*relfile.PageBytes] }
func (b buffer) page(index int) relfile.Page { return b.pages(index, index+1) }

// openDisk opens a file past the page cache, which keeps the right page long after the disk has lost it, and which a scrub would flood.
func openDisk(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if errors.Is(err, unix.EINVAL) { // a file system in memory has nothing but the cache
		return os.Open(path)
	}
	return file, err
}

// readDisk reads from such a file. Pages that it lacks are blank. It returns how many it has.
func readDisk(path string, offset int64, into []byte) (pages int, _ error) {
	file, err := openDisk(path)
	read := 0
	if err == nil {
		defer func() { _ = file.Close() }()
		read, err = file.ReadAt(into, offset)
	}
	pages = read / relfile.PageBytes
	clear(into[pages*relfile.PageBytes:])
	// After a file that ends within a sector, the next read is not aligned.
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || read > 0 && errors.Is(err, unix.EINVAL) {
		err = nil
	}
	return pages, err
}
