package relfile

import (
	"slices"

	"zoneproof/internal/wal"
)

// PostgreSQL makes some changes with no WAL and no new LSN, so an LSN doesn't show that a page is free of a history
// that the shard has lost. journal/decisions/pages.md lists them all, and must be checked for each major version.

// Witness speaks for the primary's log, to a seat that would keep some of its own pages.
type Witness struct {
	shared wal.LSN
	read   func(path string) ([]byte, error)
	// statuses are the files of pg_xact that have been read, by number.
	statuses map[uint32]Page
}

// NewWitness takes the place where the seat's log leaves the primary's, and a way to read the primary's files.
// Whatever keeps a page must replay all the WAL that the primary had when the last of those was read.
func NewWitness(shared wal.LSN, read func(path string) ([]byte, error)) *Witness {
	return &Witness{shared: shared, read: read, statuses: map[uint32]Page{}}
}

// Confirms says that a page is sound, and holds only what the primary's log had put there by the page's LSN, and true hints.
func (w *Witness) Confirms(at Place, p Page) bool {
	const gistBuild = 1 // other pages that no record has named have zero
	if at.Fork != "" || !p.IsSoundAt(at) || p.LSN() <= gistBuild || p.LSN() > w.shared {
		return false
	}
	if p.IsHeap() {
		return w.confirmsRows(p)
	}
	return p.isLoggedIndexPage(at.Block())
}

// What pg_xact says of a transaction that has ended.
const statusCommitted, statusAborted = 1, 2

// confirmsRows checks each hint of a commit or an abort.
func (w *Witness) confirmsRows(p Page) bool {
	const (
		normal, deleterAt, flagsAt, headerBytes = 1, 4, 20, 23
		// Each pair of hints reads like a status, and both of the inserter's say that the row is frozen.
		inserterShift, deleterShift, frozen, multixact = 8, 10, 3, 0x1000
	)
	for row := range p.items() {
		if row.state != normal {
			continue
		} else if len(row.data) < headerBytes {
			return false
		}
		flags := int(native.Uint16(row.data[flagsAt:]))
		inserter, deleter := flags>>inserterShift&3, flags>>deleterShift&3
		if inserter != frozen && !w.agrees(native.Uint32(row.data), inserter) ||
			deleter != 0 && flags&multixact != 0 || !w.agrees(native.Uint32(row.data[deleterAt:]), deleter) {
			return false
		}
	}
	return true
}

func (w *Witness) agrees(xid uint32, hint int) bool {
	const reserved, perFile = 3, StatusesPerPage * statusPagesPerFile
	if hint == 0 || xid < reserved {
		return true
	}
	file, known := w.statuses[xid/perFile]
	if !known {
		file, _ = w.read(statusPlace(XID(xid / StatusesPerPage)).Path) // one that can't be read confirms nothing
		w.statuses[xid/perFile] = file
	}
	index := int(xid % perFile)
	return (hint == statusCommitted || hint == statusAborted) && index < 4*len(file) && file.status(index) == hint
}

// The last two bytes of a page tell the kinds of index apart.
const lastGINFlags, brinMapMark, brinEntriesMark, gistMark, spgistMark = 0xFF, 0xF092, 0xF093, 0xFF81, 0xFF82

// The size of a page's special part. B-trees, hash indexes and GiST have the long one, and only they kill entries.
const shortSpecial, longSpecial = 8, 16

// isLoggedIndexPage is false for a sequence, and for any kind of page that it doesn't know.
func (p Page) isLoggedIndexPage(block uint32) bool {
	const killed, brinFlagsAt = 3, 4
	switch special, mark := p.special(), p.field(PageBytes-2); {
	case len(special) == longSpecial && mark <= gistMark:
		for entry := range p.items() {
			if entry.state == killed {
				return false
			}
		}
		return true
	case len(special) == shortSpecial && block > 0:
		return mark <= lastGINFlags || mark == spgistMark || mark == brinMapMark || mark == brinEntriesMark && special.field(brinFlagsAt) == 0
	}
	return false
}

// WithoutLastUsed returns the first page of an SP-GiST index as the WAL has it, or nil if the page is that already, or is no such page.
// A primary notes there which pages it last used. No record need name those, so another seat's file may end before them.
func (p Page) WithoutLastUsed() Page {
	const magic, notes, noteBytes, noBlock = 0xBA0BABEE, 8, 8, 0xFFFFFFFF
	if len(p) != PageBytes || native.Uint32(p[pageItemsAt:]) != magic || len(p.special()) != shortSpecial ||
		p.field(PageBytes-2) != spgistMark || !p.IsSound(0) {
		return nil
	}
	logged := slices.Clone(p)
	for note := range slices.Chunk(logged[pageItemsAt+4:][:notes*noteBytes], noteBytes) {
		clear(note)
		native.PutUint32(note, noBlock)
	}
	if slices.Equal(logged, p) {
		return nil
	}
	native.PutUint16(logged[pageChecksumAt:], uint16(logged.Checksum(0)))
	return logged
}
