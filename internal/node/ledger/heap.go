package ledger

import (
	"encoding/binary"

	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// pointers describes a page's line pointers.
type pointers struct {
	// deleted are those of rows that a transaction has updated or deleted, and then committed.
	used, deleted pointerSet
	sums          rowSums
}

func (p *pointers) any() bool { return p.used != pointerSet{} }

// deletion is a row that a transaction has updated or deleted.
type deletion struct {
	page    *pointers
	pointer int
}

// pointerSet has a bit for each. A table's page has at most 291.
type pointerSet [5]uint64

func (p *pointerSet) has(number int) bool {
	return number/64 < len(p) && p[number/64]>>(number%64)&1 != 0
}

func (p *pointerSet) put(number int, used bool) {
	if number/64 < len(p) && p.has(number) != used {
		p[number/64] ^= 1 << (number % 64)
	}
}

func usedIn(page relfile.Page) *pointers {
	p := pointers{sums: sumsIn(page)}
	for number := range page.Used() {
		p.used.put(number, true)
	}
	return &p
}

// numbers is a list of 16-bit numbers in a record. Past its end all is zero.
type numbers []byte

func (n numbers) len() int { return len(n) / 2 }

func (n numbers) at(index int) int {
	if index >= n.len() {
		return 0
	}
	return int(binary.NativeEndian.Uint16(n[2*index:]))
}

func (n numbers) slice(from, count int) numbers {
	return n[min(2*from, len(n)):min(2*(from+count), len(n))]
}

// rowChange is what a record does to a table's page.
type rowChange struct {
	// taken and freed are line pointers. A page that begins anew takes the first so many instead.
	taken, freed numbers
	first        int
	// deleted is the pointer of a row that is updated or deleted, or zero.
	deleted int
	// redirected has pairs of pointers. The first of each loses its row, as the dead do.
	redirected, dead numbers
	// frees is of pointers, and removes of rows. Both are set even if an image stands in for the lists.
	frees, removes bool
	// many is for an insert of several rows. An abridged update leaves out what its two rows share. One that overwrites keeps its row's place.
	many, abridged, overwrites bool
	// clearsMap and setsMap are of the page's bit in the visibility map.
	clearsMap, setsMap bool
}

// rowChangeOf reads the records of PostgreSQL's heapam_xlog.h. An update names its old row's page only if that is another.
func rowChangeOf(manager wal.Manager, operation uint8, block *wal.Block, main numbers, onePage bool) (change rowChange) {
	const (
		operationMask                     = 0x70
		insert, remove, update, updateHot = 0x00, 0x10, 0x20, 0x40
		firstPrune, lastPrune             = 0x10, 0x30
		overwrite, keepsEnds              = 0x70, 1<<5 | 1<<6
		visible, insertMany               = 0x40, 0x50
		newPointerAt, countAt, pointersAt = 6, 1, 2
		insertFlagsAt, rowFlagsAt         = 2, 7
		cleared, clearedNew, undoesInsert = 1, 2, 8
		oldPointerAt                      = 2
	)
	flag := func(at int, mask byte) bool { return at < len(main) && main[at]&mask != 0 }
	isUpdate := manager == wal.ManagerHeap && (operation&operationMask == update || operation&operationMask == updateHot)
	switch operation &= operationMask; {
	case isUpdate && block.ID == 0:
		change.taken, change.clearsMap = main.slice(newPointerAt, 1), flag(rowFlagsAt, clearedNew) || onePage && flag(rowFlagsAt, cleared)
		change.abridged = flag(rowFlagsAt, keepsEnds)
		if onePage {
			change.deleted = main.at(oldPointerAt)
		}
	case isUpdate, manager == wal.ManagerHeap && operation == remove:
		change.clearsMap = flag(rowFlagsAt, cleared)
		if isUpdate || !flag(rowFlagsAt, undoesInsert) { // such a row's pointer is free before its transaction ends
			change.deleted = main.at(oldPointerAt)
		}
	case manager == wal.ManagerHeap && operation == insert:
		change.taken, change.clearsMap = main.slice(0, 1), flag(insertFlagsAt, cleared)
	case manager == wal.ManagerHeap:
		change.overwrites = operation == overwrite
	case operation == insertMany && block.Anew:
		change.first, change.clearsMap, change.many = main.at(countAt), flag(0, cleared), true
	case operation == insertMany:
		change.taken, change.clearsMap, change.many = main.slice(pointersAt, main.at(countAt)), flag(0, cleared), true
	case operation >= firstPrune && operation <= lastPrune && len(main) > 1:
		change = pruningOf(main[1], block.Data)
	case operation == visible:
		change.setsMap = true
	}
	return change
}

func pruningOf(flags byte, data numbers) (change rowChange) {
	const hasPlans, hasRedirected, hasDead, hasFreed = 1 << 4, 1 << 5, 1 << 6, 1 << 7
	at := 0
	list := func(flag byte, head, item int) (items numbers) {
		if flags&flag != 0 {
			items = data.slice(at+head, item*data.at(at))
			at += head + items.len()
		}
		return items
	}
	list(hasPlans, 2, 6)
	change.redirected, change.dead, change.freed = list(hasRedirected, 1, 2), list(hasDead, 1, 1), list(hasFreed, 1, 1)
	change.frees, change.removes = flags&hasFreed != 0, flags&(hasRedirected|hasDead|hasFreed) != 0
	return change
}

// applyTo says how the page must have been stale, if the change makes no sense on it.
func (c *rowChange) applyTo(p *pointers) (how string) {
	if p.deleted.has(c.deleted) {
		how = "still had a row that was since updated or deleted"
	}
	for number := 1; number <= c.first; number++ {
		p.used.put(number, true)
	}
	for i := range c.taken.len() {
		if p.used.has(c.taken.at(i)) {
			how = "lacked a row, whose place was given to another"
		}
		p.used.put(c.taken.at(i), true)
		p.deleted.put(c.taken.at(i), false)
	}
	for i := range c.freed.len() {
		p.used.put(c.freed.at(i), false)
	}
	return how
}
