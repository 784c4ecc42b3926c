package postgres

import "slices"

// Extent is all that a part of a base backup stands for: the bytes that it has, and the absence of those that a restore will lack.
type Extent struct {
	// from and to are paths. To is empty in the last part.
	from, to string
	pieces   map[string]piece
}

func newExtent(from, to Cursor, pieces []piece) Extent {
	e := Extent{from: from.Path, to: to.Path, pieces: map[string]piece{}}
	for _, p := range pieces {
		e.pieces[p.Path] = p
	}
	return e
}

// Overlaps says that it reaches some path from first to last, whether or not there is such a file.
func (e Extent) Overlaps(first, last string) bool {
	return e.from <= last && (e.to == "" || first <= e.to)
}

// Decides says that the part has a byte of a path that it overlaps, or that it leaves the file with no such byte.
func (e Extent) Decides(path string, offset int64) bool {
	p, exists := e.pieces[path]
	_, has := slices.BinarySearchFunc(p.Runs, offset, func(r run, offset int64) int {
		return int(max(r[0]-offset, 0) + min(r[0]+r[1]-1-offset, 0))
	})
	return has || !exists || p.Size != nil && offset >= *p.Size
}
