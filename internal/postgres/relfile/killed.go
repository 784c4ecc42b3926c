package relfile

import "slices"

// KilledBlocks lists the pages of a table to which the dead entries on a page of its index point. A reader
// kills an entry when it finds no row there, with no record of its own. Only B-trees, GiST and hash indexes allow that.
func (p Page) KilledBlocks() (blocks []uint32) {
	const dead, pointerBytes, numberAt, infoAt, headerBytes = 3, 6, 4, 6, 8
	const isList, listLength = 0x2000, 0x0FFF
	if !p.pointsToRows() {
		return nil
	}
	blockOf := func(pointer Page) uint32 { return uint32(pointer.field(0)<<16 | pointer.field(2)) }
	for item := range p.items() {
		entry := Page(item.data)
		if item.state != dead || len(entry) < headerBytes {
			continue
		}
		at, count := 0, 1
		if entry.field(infoAt)&entry.field(numberAt)&isList != 0 { // equal keys share one entry
			at, count = int(blockOf(entry)), entry.field(numberAt)&listLength
		}
		for ; count > 0 && at+pointerBytes <= len(entry); at, count = at+pointerBytes, count-1 {
			blocks = append(blocks, blockOf(entry[at:]))
		}
	}
	slices.Sort(blocks)
	return slices.Compact(blocks)
}

// pointsToRows recognizes a leaf of a B-tree or a GiST index, and a page of a hash index's bucket.
func (p Page) pointsToRows() bool {
	const specialBytes, flagsAt, markAt = 16, 12, 14
	const lastTreeCycle, hashMark, gistMark = 0xFF7F, 0xFF80, 0xFF81
	const leaf, gistDeleted, treeDeleted, inBucket = 1, 2, 4, 3
	special := p.special()
	if len(special) != specialBytes {
		return false
	}
	flags, mark := special.field(flagsAt), special.field(markAt)
	return mark <= lastTreeCycle && flags&(leaf|treeDeleted) == leaf || mark == gistMark && flags&(leaf|gistDeleted) == leaf ||
		mark == hashMark && flags&inBucket != 0
}
