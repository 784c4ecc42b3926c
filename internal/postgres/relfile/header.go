package relfile

import "iter"

// IsSound says that PostgreSQL would read the page as that block.
func (p Page) IsSound(block uint32) bool { return p.IsSoundAt(Place{Index: block}) }

// IsNew says that the page has never been set up, or has been zeroed.
func (p Page) IsNew() bool { return p.field(pageUpperAt) == 0 }

// special is the end of the page, in which an index or a sequence has fields of its own.
func (p Page) special() Page {
	if p.IsNew() {
		return nil
	}
	return p[max(len(p)-max(PageBytes-p.field(pageSpecialAt), 0), 0):]
}

// IsHeap says that the page is a table's, if it is of a main fork.
func (p Page) IsHeap() bool { return !p.IsNew() && len(p.special()) == 0 }

// IsAllVisible says that the visibility map may have a table's page as that too.
func (p Page) IsAllVisible() bool {
	const flagsAt, allVisible = 10, 4
	return p.field(flagsAt)&allVisible != 0
}

// IsSpare says that the page holds nothing, and may be blank or missing on a sound disk. A split that fails
// blanks a B-tree's deleted page. A hash index's unused last page is logged before it is written, and no checkpoint waits for that.
func (p Page) IsSpare() bool {
	const specialBytes, flagsAt, markAt = 16, 12, 14
	const treeDeleted, lastTreeCycle, hashMark = 4, 0xFF7F, 0xFF80
	special := p.special()
	if len(special) != specialBytes {
		return p.IsNew()
	}
	flags, mark := special.field(flagsAt), special.field(markAt)
	return mark == hashMark && flags == 0 || mark <= lastTreeCycle && flags&treeDeleted != 0
}

// IsUnlogged says that an index has set the page up for a change that has not come. It does that with no WAL, even to a page that it has used before.
func (p Page) IsUnlogged() bool { return p.LSN() == 0 && len(p.special()) > 0 }

// Used yields the numbers of the line pointers that are in use, from 1.
func (p Page) Used() iter.Seq[int] {
	return func(yield func(int) bool) {
		for at, end := pageItemsAt, min(p.field(pageLowerAt), len(p)); at+4 <= end; at += 4 {
			if native.Uint32(p[at:])>>15&3 != 0 && !yield((at-pageItemsAt)/4+1) {
				return
			}
		}
	}
}

// Values yields each row of a table's page, dead or alive: the number of its pointer, and all that follows its fixed header.
func (p Page) Values() iter.Seq2[int, []byte] {
	const normal, valuesAt = 1, 23
	return func(yield func(int, []byte) bool) {
		number := 0
		for row := range p.items() {
			if number++; row.state == normal && !yield(number, row.data[min(valuesAt, len(row.data)):]) {
				return
			}
		}
	}
}

// MapPages is how many pages of a table one page of its visibility map covers.
const MapPages = (PageBytes - pageItemsAt) * 4

// MapsAsVisible reads a page of a visibility map, for a block of the table that it covers.
func (p Page) MapsAsVisible(block uint32) bool {
	at := pageItemsAt + int(block%MapPages/4)
	return at < len(p) && p[at]>>(block%4*2)&1 != 0
}

// Commits reads a page of pg_xact, and counts from one of its transactions on.
func (p Page) Commits(from int) (count int) {
	for index := from; index < 4*len(p); index++ {
		if p.hasCommitted(index) {
			count++
		}
	}
	return count
}

// StatusPage says where a page of pg_xact lies.
func StatusPage(number uint32) (name string, offset int64) {
	at := statusPlace(XID(number))
	return at.Path, at.Offset()
}

// IsSpareOfHash recognizes the empty page with which a hash index grows, also before its WAL is flushed.
func (p Page) IsSpareOfHash() bool {
	const specialBytes, hashMark = 16, 0xFF80
	return p.field(pageSpecialAt) == PageBytes-specialBytes && p.field(PageBytes-2) == hashMark && p.field(PageBytes-4) == 0
}
