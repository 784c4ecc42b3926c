package ledger

import (
	"hash/crc32"

	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// This file finds a table's page whose rows have changed with no WAL, as in bad memory. Its LSN and its checksum are
// right, and its next image would replace the page on every seat. PostgreSQL changes a stored row's header with no
// WAL, but never its values or its pointer's number. So only those count.

// Sum stands for the values of all rows in a table's page. Zero is unknown.
type Sum uint16

// rowSums has a sum for each line pointer, which is zero if that has no row. It is nil if any is unknown.
type rowSums []uint16

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func sumOfRow(number int, values []byte) uint16 {
	return max(uint16(crc32.Update(uint32(number), castagnoli, values)), 1)
}

func sumsIn(page relfile.Page) rowSums {
	sums := rowSums{}
	for number, values := range page.Values() {
		sums.put(number, sumOfRow(number, values))
	}
	return sums
}

func (s *rowSums) put(number int, sum uint16) {
	if *s != nil {
		*s = append(*s, make(rowSums, max(number+1-len(*s), 0))...)
		(*s)[number] = sum
	}
}

// total leaves some rows out.
func (s rowSums) total(but numbers) Sum {
	if s == nil {
		return 0
	}
	var total uint16
	for _, sum := range s {
		total += sum
	}
	for i := range but.len() {
		if but.at(i) < len(s) {
			total -= s[but.at(i)]
		}
	}
	return Sum(max(total, 1))
}

// sumUp takes a record, once the page's pointers are those of its image if it has one. It reports whether that
// image differs from the page before by more than the record's own change. It can't tell if that removes or overwrites rows.
func (r *relation) sumUp(block *wal.Block, change rowChange) (differs bool) {
	was, next := r.sums.get(block.Number), Sum(0)
	if page := r.pointers[block.Number]; page != nil {
		if block.Anew || !block.HasImage() {
			page.sums.apply(change, block)
		} else if was != 0 && !change.removes && !change.overwrites {
			differs = page.sums.total(change.taken) != was
		}
		next = page.sums.total(nil)
	}
	if next != was { // so that an index has no sums
		r.sums.set(block.Number, next)
	}
	return differs
}

// apply takes a change that has no image.
func (s *rowSums) apply(change rowChange, block *wal.Block) {
	// A record has the last bytes of a row's header. Each of many rows has its length before those, at an even offset.
	const headerBytes, lengthBytes = 5, 2
	if change.overwrites || change.abridged {
		*s = nil
	}
	for i := range change.redirected.len() / 2 {
		s.put(change.redirected.at(2*i), 0)
	}
	for _, gone := range [...]numbers{change.dead, change.freed} {
		for i := range gone.len() {
			s.put(gone.at(i), 0)
		}
	}
	data := block.Data
	for i := range change.first + change.taken.len() {
		number, from, to := change.taken.at(i), headerBytes, len(data)
		if change.first > 0 {
			number = i + 1
		}
		if change.many {
			from += lengthBytes
			to = from + numbers(data).at(0)
		}
		if from > to || to > len(data) {
			*s = nil
			return
		}
		s.put(number, sumOfRow(number, data[from:to]))
		data = data[min(to+to%2, len(data)):]
	}
}
