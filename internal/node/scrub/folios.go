package scrub

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// Linux caches a file in folios, which are aligned to their size, and frees no part of one that has a locked page.
// So a page's folio is split before the page is locked. Only a dirty one refuses, and the pin then answers for all of it.

// folioPages is the most that a folio has.
const folioPages = 2 << 20 / relfile.PageBytes

// extent is an aligned run of a relation's pages. Its length is a power of two, up to folioPages.
type extent struct {
	file         wal.File
	first, pages uint32
}

// around returns the extent of some length that has e in it.
func (e extent) around(pages uint32) extent {
	return extent{e.file, e.first - e.first%pages, pages}
}

// widen doubles an extent for as long as the result qualifies.
func (e extent) widen(qualifies func(extent) bool) extent {
	for e.pages < folioPages && qualifies(e.around(2*e.pages)) {
		e = e.around(2 * e.pages)
	}
	return e
}

// inFile says where it lies in its file.
func (e extent) inFile() (offset, length int64) {
	return int64(e.first%relfile.FilePages) * relfile.PageBytes, int64(e.pages) * relfile.PageBytes
}

// split leaves a mapped page in a folio of its own if it can, and returns an extent that has all of its folio.
// A kernel that lacks this advice has no large folios.
func split(file int, page extent, mapping []byte) extent {
	_ = unix.Madvise(mapping, unix.MADV_POPULATE_READ)
	_ = unix.Madvise(mapping, unix.MADV_COLD) // which splits a folio of which it covers only a part
	return page.widen(func(e extent) bool {
		var cached unix.Cachestat_t
		offset, length := e.inFile()
		err := unix.Cachestat(uint(file), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &cached, 0)
		return err == nil && int64(cached.Dirty+cached.Writeback)*int64(os.Getpagesize()) >= length
	})
}

// startCleaning has the kernel write an extent out. It must not wait for that, or it would take a failure's report from PostgreSQL's fsync.
func startCleaning(file int, e extent) {
	offset, length := e.inFile()
	_ = unix.SyncFileRange(file, offset, length, unix.SYNC_FILE_RANGE_WRITE) // the kernel will in time
}

// footprint is the memory that locked pages hold.
type footprint struct {
	// holders counts the extents that have each page.
	holders map[extent]*[folioPages]uint16
	// locks counts the extents, and pages those that are in any.
	locks, pages int
}

// of may be changed only if the extent has been added.
func (f *footprint) of(e extent) []uint16 {
	holders := f.holders[e.around(folioPages)]
	if holders == nil {
		holders = &noHolders
	}
	return holders[e.first%folioPages:][:e.pages]
}

var noHolders [folioPages]uint16

func (f *footprint) has(e extent) bool { return !slices.Contains(f.of(e), 0) }

// growth is how many pages an extent would add.
func (f *footprint) growth(e extent) (pages int) {
	for _, holders := range f.of(e) {
		if holders == 0 {
			pages++
		}
	}
	return pages
}

func (f *footprint) add(e extent) {
	if f.holders[e.around(folioPages)] == nil {
		f.holders[e.around(folioPages)] = new([folioPages]uint16)
	}
	f.locks, f.pages = f.locks+1, f.pages+f.growth(e)
	for holders, i := f.of(e), uint32(0); i < e.pages; i++ {
		holders[i]++
	}
}

func (f *footprint) remove(e extent) {
	for holders, i := f.of(e), uint32(0); i < e.pages; i++ {
		holders[i]--
	}
	f.locks, f.pages = f.locks-1, f.pages-f.growth(e)
	if *f.holders[e.around(folioPages)] == noHolders {
		delete(f.holders, e.around(folioPages))
	}
}
