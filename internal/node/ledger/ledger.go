// Package ledger remembers, from the WAL alone, what each page of a seat's data must at least be. A disk
// that loses a write gives back an older page with a valid checksum, and only the ledger can tell (rule 26).
//
// All that it holds is a lower bound. So to forget is always safe, and it forgets whatever it is unsure of.
package ledger

import (
	"maps"

	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// Entry is what is known of one page of a main fork: an LSN, and flags above it. Zero is nothing.
type Entry uint64

const (
	// spare says that the page holds nothing as of the LSN, and may be in any state.
	spare Entry = 1 << (56 + iota)
	// occupied says that a table's page has a line pointer in use.
	occupied
	// changed says that a record has cleared the page's bit in its table's visibility map, and none has set it since.
	changed
	// seeded says that the entry was read from this disk. It doesn't hold for a peer's, where a hint may have left another LSN.
	seeded
)

// LSN is the end of the page's last change. Its own LSN is no lower, once that change has reached the disk.
func (e Entry) LSN() wal.LSN { return wal.LSN(e & (spare - 1)) }

// Binds says that the page must exist.
func (e Entry) Binds() bool { return e != 0 && e&spare == 0 }

// Belies says that a page is older than the entry.
func (e Entry) Belies(page relfile.Page) bool {
	return e.Binds() && page.LSN() < e.LSN() && !page.IsUnlogged()
}

// Seed is the entry for a page that the WAL has not mentioned since the ledger began.
func Seed(page relfile.Page) Entry {
	if page.LSN() == 0 || page.IsSpare() {
		return 0
	}
	entry := Entry(page.LSN()) | seeded
	if page.IsHeap() && usedIn(page).any() {
		entry |= occupied
	}
	return entry
}

// relation is the ledger of one main fork.
type relation struct {
	entries column[Entry]
	// sums hold only for this seat's data. A copy has its source's pages, whatever the WAL once put there.
	sums column[Sum]
	// resized is the end of the last record that made or truncated it.
	resized wal.LSN
	// maker is the transaction that made it, if that is known. committed says that it has.
	maker     uint32
	committed bool
	// pointers has the pages that were logged whole since the last checkpoint began. No image will show a write of theirs to be lost.
	pointers map[uint32]*pointers
	// sought says that the catalog has been asked for its table since then.
	sought bool
	// nextCut is the end of a record that truncates or drops it, if a look ahead has found one.
	nextCut wal.LSN
}

func (r *relation) get(block uint32) Entry { return r.entries.get(block) }
func (r *relation) length() uint32         { return r.entries.length() }

func (r *relation) truncate(pages uint32) {
	r.entries.truncate(pages)
	r.sums.truncate(pages)
	maps.DeleteFunc(r.pointers, func(block uint32, _ *pointers) bool { return block >= pages })
}

// Commits is what is known of one page of pg_xact.
type Commits struct {
	// From is the first of the page's transactions that is counted. The ledger may have begun after earlier ones had ended.
	From uint16
	// Earlier counts the commits before From that this disk was seen to have.
	Earlier uint16
	// Now counts all commits so far, and Before those before the checkpoint that last began. Without Before, a page in use could never be checked.
	Now, Before Count
}

// Count is a number of commits, the last of which ends at an LSN.
type Count struct {
	Commits uint16
	LSN     wal.LSN
}

// By is how many commits the page must have, once a checkpoint that began at redo has ended.
func (c Commits) By(redo wal.LSN) int {
	for _, count := range [...]Count{c.Now, c.Before} {
		if count.LSN <= redo {
			return int(count.Commits)
		}
	}
	return 0
}

// unshown is a page that a record has written anew from its old contents, as a sequence's are. No image shows how old those were.
type unshown struct {
	file  wal.File
	block uint32
	was   Entry
}

// Watcher hears what the WAL does to main forks. It must not wait.
type Watcher interface {
	// Changed tells of the end of a record that has changed a page. In bulk, as by COPY, one record has filled it.
	Changed(file wal.File, block uint32, end wal.LSN, inBulk bool)
	// Cut says that only so many pages are left.
	Cut(file wal.File, pages uint32)
}

// ledger has no I/O and no lock.
type ledger struct {
	watcher Watcher
	// since is where it began to follow the WAL.
	since      wal.LSN
	relations  map[wal.File]*relation
	commits    map[uint32]Commits
	multixacts multixacts
	// seeded says that each page from before since has had its chance to get an entry.
	seeded bool

	// redo is where the last checkpoint began, and lastChange is the end of the last record that dated a page.
	redo, lastChange wal.LSN
	// deletions wait for their transactions to commit. Tracked counts those, and the pages whose pointers are kept.
	deletions map[uint32][]deletion
	tracked   int
	// made has the files of each transaction that is open.
	made map[uint32][]*relation
	// lastMade is the end of the last commit that had made one.
	lastMade wal.LSN
	// statusesCut is the end of the last record that removed pages of pg_xact.
	statusesCut wal.LSN
	// unshown, kills and blocks are those of the last record.
	unshown []unshown
	kills   []kills
	blocks  []wal.Block
}

func newLedger(since wal.LSN) *ledger {
	return &ledger{
		since: since, relations: map[wal.File]*relation{}, commits: map[uint32]Commits{},
		deletions: map[uint32][]deletion{}, made: map[uint32][]*relation{},
	}
}

func (l *ledger) relation(file wal.File) *relation {
	r := l.relations[file]
	if r == nil {
		r = &relation{}
		l.relations[file] = r
	}
	return r
}

// snapshot takes time by the number of chunks. Its result may be read while the ledger changes.
func (l *ledger) snapshot(at wal.Position) *stored {
	s := &stored{Format: format, Position: at, Since: l.since, Seeded: l.seeded, Commits: maps.Clone(l.commits), Multixacts: l.multixacts.clone()}
	for file, r := range l.relations {
		s.Relations = append(s.Relations, storedRelation{File: file, Resized: r.resized, Committed: r.committed, Chunks: r.entries.share(), Sums: r.sums.share()})
	}
	return s
}
