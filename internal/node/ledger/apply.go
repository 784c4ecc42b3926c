package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"

	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// mostTracked bounds the pages whose pointers are kept, and the deletions, at up to 150 bytes each and 2 for a row.
const mostTracked = 1 << 18

// Operations of the managers, as PostgreSQL's headers number them.
const (
	logHint, logImage, logRedo = 0xA0, 0xB0, 0xE0

	treeSplitLeft, treeSplitRight, treeUnlink, treeUnlinkMeta, treeNewRoot = 0x30, 0x40, 0x80, 0x90, 0xA0

	hashMove, hashSqueeze, hashDelete = 0x70, 0x80, 0x90

	statusZero, statusTruncate = 0x00, 0x10

	storageCreate = 0x10
)

// Path names the first file of a relation's main fork, within the data directory.
func Path(file wal.File) string {
	if file.Database == 0 {
		return fmt.Sprint("global/", file.Number)
	}
	return fmt.Sprintf("base/%d/%d", file.Database, file.Number)
}

// Locate says where a block of one of a relation's forks lies, given the fork's suffix.
func Locate(file wal.File, fork string, block uint32) (name string, offset int64) {
	name = Path(file) + fork
	if part := block / relfile.FilePages; part > 0 {
		name += fmt.Sprint(".", part)
	}
	return name, int64(block%relfile.FilePages) * relfile.PageBytes
}

// FileAt is the reverse of Path.
func FileAt(path string) (file wal.File, ok bool) {
	_, err := fmt.Sscanf(path, "base/%d/%d", &file.Database, &file.Number)
	if err != nil {
		_, err = fmt.Sscanf(path, "global/%d", &file.Number)
	}
	return file, err == nil
}

func stale(file wal.File, block uint32, how string) error {
	return fmt.Errorf("page %d of %s %s", block, Path(file), how)
}

// apply takes the next record. An error says that the record was made from a stale page. The ledger has taken it all the same.
func (l *ledger) apply(record *wal.Record) (fault error) {
	manager, operation := record.Kind()
	if l.tracked > mostTracked {
		l.forgetPointers()
	}
	var main []byte
	l.unshown, l.kills = l.unshown[:0], l.kills[:0]
	l.blocks, main = record.Parse(l.blocks[:0])
	l.multixacts.apply(record, l.blocks, main, l.redo)
	switch {
	case manager == wal.ManagerTransaction:
		record.Ending(func(xid uint32) { l.commit(xid, record.End) }, l.drop)
	case manager == wal.ManagerStorage:
		return l.resize(record)
	case manager == wal.ManagerStatus && len(main) >= 8:
		l.resetCommits(operation, uint32(binary.NativeEndian.Uint64(main)), record.End)
	case manager == wal.ManagerLog && operation == logHint && len(l.blocks) == 1 && !l.blocks[0].HasImage():
		return nil // another backend has just logged the page
	case manager == wal.ManagerLog && operation == logRedo:
		l.redo = record.Start
		l.forgetPointers()
	}
	for i := range l.blocks {
		if block := &l.blocks[i]; block.Fork == wal.MainFork {
			fault = cmp.Or(fault, l.change(record, block, main))
		}
	}
	for i := range l.blocks {
		if block := &l.blocks[i]; block.Fork == wal.VisibilityFork {
			fault = cmp.Or(fault, l.checkMap(block))
		}
	}
	return fault
}

// imageOf returns nil if the block has no image that can be read.
func imageOf(block *wal.Block) relfile.Page {
	const headerBytes = 24
	if image := block.Image(); len(image) >= headerBytes {
		return image
	}
	return nil
}

// change takes a record's effect on one page.
func (l *ledger) change(record *wal.Record, block *wal.Block, main []byte) (fault error) {
	manager, operation := record.Kind()
	r, image := l.relation(block.File), imageOf(block)
	was, next := r.get(block.Number), Entry(record.End)
	// Bulk writes log pages that they have built from nothing.
	built := manager == wal.ManagerLog && operation == logImage
	if image != nil && !block.Anew && !built && was.Belies(image) {
		fault = stale(block.File, block.Number, "was older than its last change")
	}
	isHeap, isHint := manager == wal.ManagerHeap || manager == wal.ManagerHeap2, manager == wal.ManagerLog && operation == logHint
	if !isHeap && !built {
		l.noteUnshown(block, image, was)
	}
	l.noteKills(block.File, image)
	l.renewPointers(r, block, image, isHeap)
	var rows rowChange
	if isHeap {
		rows = rowChangeOf(manager, operation, block, main, len(l.blocks) == 1 || l.blocks[1].Fork != wal.MainFork)
	}
	if r.sumUp(block, rows) && (isHeap || isHint) {
		fault = cmp.Or(fault, stale(block.File, block.Number, "had other rows than the WAL has put there, as bad memory can cause"))
	}
	switch {
	case isHeap:
		flags, how := l.changeRows(record.XID(), r, block, was, rows)
		if next |= flags; how != "" {
			fault = stale(block.File, block.Number, how)
		}
	case isHint:
		return fault // two backends may both log a hint, and only one of them dates the page
	case manager == wal.ManagerHash && operation >= hashMove && operation <= hashDelete && block.ID <= 1:
		return fault // these may name a page only to have it locked
	case built && (image == nil || image.IsSpare()), manager == wal.ManagerBtree && (operation == treeUnlink || operation == treeUnlinkMeta) && block.ID == 0:
		next |= spare
	case built && image.IsHeap() && usedIn(image).any():
		next |= occupied
	case manager == wal.ManagerBtree && was.Binds() && takesFreePage(operation, block):
		fault = stale(block.File, block.Number, "was taken for unused, though it has entries")
	}
	r.entries.set(block.Number, next)
	l.lastChange = record.End
	l.watcher.Changed(block.File, block.Number, record.End, built || manager == wal.ManagerHeap2 && block.Anew)
	return fault
}

func (l *ledger) noteUnshown(block *wal.Block, image relfile.Page, was Entry) {
	if was.Binds() && was.LSN() <= l.redo && (block.Anew || image != nil && image.IsUnlogged()) {
		l.unshown = append(l.unshown, unshown{block.File, block.Number, was})
	}
}

func (l *ledger) noteKills(index wal.File, image relfile.Page) {
	if image == nil {
		return
	}
	if blocks := image.KilledBlocks(); len(blocks) > 0 {
		l.kills = append(l.kills, kills{index, blocks})
	}
}

func takesFreePage(operation uint8, block *wal.Block) bool {
	return (operation == treeSplitLeft || operation == treeSplitRight) && block.ID == 1 || operation == treeNewRoot && block.ID == 0
}

// changeRows returns the flags of a table's page, and how it was stale if it was.
func (l *ledger) changeRows(xid uint32, r *relation, block *wal.Block, was Entry, change rowChange) (flags Entry, how string) {
	if block.Anew && was&occupied != 0 {
		how = "was taken for empty, though it has rows"
	}
	used := r.pointers[block.Number]
	if used != nil && (!block.HasImage() || block.Anew) {
		how = cmp.Or(how, change.applyTo(used))
	}
	if used != nil && change.deleted != 0 {
		l.tracked++
		l.deletions[xid] = append(l.deletions[xid], deletion{used, change.deleted})
	}
	if used != nil && used.any() || used == nil && (change.taken.len() > 0 || was&occupied != 0 && !change.frees) {
		flags |= occupied
	}
	if change.clearsMap || was&changed != 0 && !change.setsMap {
		flags |= changed
	}
	return flags, how
}

// renewPointers begins a page's anew if the record shows all of it, and forgets them if its change can't be followed.
func (l *ledger) renewPointers(r *relation, block *wal.Block, image relfile.Page, isHeap bool) {
	switch {
	case isHeap && block.Anew:
		l.track(r, block.Number, &pointers{sums: rowSums{}})
	case image != nil && image.IsHeap():
		l.track(r, block.Number, usedIn(image))
	case block.HasImage() || !isHeap:
		delete(r.pointers, block.Number)
	}
}

func (l *ledger) track(r *relation, block uint32, used *pointers) {
	l.tracked++
	if r.pointers == nil {
		r.pointers = map[uint32]*pointers{}
	}
	r.pointers[block] = used
}

func (l *ledger) forgetPointers() {
	for _, r := range l.relations {
		r.pointers, r.sought = nil, false
	}
	l.tracked, l.deletions = 0, map[uint32][]deletion{}
}

// checkMap goes by the bits of a visibility map's image, since replay doesn't always date such a page.
func (l *ledger) checkMap(block *wal.Block) error {
	image, r := imageOf(block), l.relations[block.File]
	if len(image) != relfile.PageBytes || r == nil {
		return nil
	}
	first := block.Number * relfile.MapPages
	for number, end := first, min(first+relfile.MapPages, r.length()); number < end; number++ {
		if image.MapsAsVisible(number) && r.get(number)&changed != 0 {
			return stale(block.File, number, "was all visible in the table's map, though it has changed")
		}
	}
	return nil
}

// resize finds a vacuum that cuts off pages which it took for empty. A TRUNCATE cuts off all, but only in the transaction that made the file.
func (l *ledger) resize(record *wal.Record) (fault error) {
	file, pages, ok := record.Resize()
	if !ok {
		return nil
	}
	r := l.relation(file)
	if _, operation := record.Kind(); operation == storageCreate {
		r.committed, r.maker = false, record.XID()
		if r.maker != 0 {
			l.made[r.maker] = append(l.made[r.maker], r)
		}
	}
	for block := pages; (pages > 0 || r.committed) && block < r.length() && fault == nil; block++ {
		if r.get(block)&occupied != 0 {
			fault = stale(file, block, "was cut off as empty, though it has rows")
		}
	}
	r.truncate(pages)
	l.watcher.Cut(file, pages)
	r.resized = record.End
	return fault
}

func (l *ledger) drop(file wal.File) {
	if r := l.relations[file]; r != nil {
		delete(l.made, r.maker) // which has ended
	}
	delete(l.relations, file)
	l.watcher.Cut(file, 0)
}

func (l *ledger) commit(xid uint32, end wal.LSN) {
	for _, r := range l.made[xid] {
		r.committed, l.lastMade = r.maker == xid, end
	}
	delete(l.made, xid)
	for _, d := range l.deletions[xid] {
		d.page.deleted.put(d.pointer, true)
	}
	delete(l.deletions, xid)
	number, index := xid/relfile.StatusesPerPage, uint16(xid%relfile.StatusesPerPage)
	page, known := l.commits[number]
	if !known {
		page.From = index
	}
	if index < page.From {
		return
	}
	if page.Now.LSN <= l.redo {
		page.Before = page.Now
	}
	page.Now = Count{Commits: page.Now.Commits + 1, LSN: end}
	l.commits[number] = page
}

// resetCommits takes a new page of pg_xact, or the removal of those before one. Their numbers wrap around.
func (l *ledger) resetCommits(operation uint8, number uint32, end wal.LSN) {
	switch operation {
	case statusZero:
		l.commits[number] = Commits{Now: Count{LSN: end}}
	case statusTruncate:
		l.statusesCut = end
		maps.DeleteFunc(l.commits, func(other uint32, _ Commits) bool { return int32((other-number)*relfile.StatusesPerPage) < 0 })
	}
}
