package copier

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"

	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/postgres/verify"
	"zoneproof/internal/wal"
)

// Unconfirmed lists in order, for each main fork, the pages that a rewind may not keep. pg_rewind replaces only those that WAL names.
type Unconfirmed map[string][]uint32

// FindUnconfirmed reads all of some data on which no PostgreSQL runs, and whose log leaves the primary's at an LSN.
func FindUnconfirmed(ctx context.Context, source verify.Source, dir datadir.Dir, shared wal.LSN) (Unconfirmed, error) {
	files, err := dir.Pages().Files()
	if err != nil {
		return nil, err
	}
	conn, err := source.Connect(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close(ctx) }()
	found, witness := Unconfirmed{}, relfile.NewWitness(shared, primary{conn}.files(ctx))
	for _, file := range slices.DeleteFunc(files, func(file relfile.File) bool { return file.Fork != "" }) {
		err := dir.Pages().EachPage(file, func(at relfile.Place, page relfile.Page) bool {
			if !witness.Confirms(at, page) {
				found[at.Path] = append(found[at.Path], at.Index)
			}
			return ctx.Err() == nil
		})
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// Fetch replaces those that rewound data still has, unless they are among the fetched, to which it adds them. It neither
// verifies nor syncs them. The data then needs all the WAL that the primary has, which also cuts off those that the primary lacks.
func (u Unconfirmed) Fetch(ctx context.Context, source verify.Source, rewound datadir.Dir, fetched map[string][]uint32) error {
	var pieces []piece
	for path, pages := range u {
		info, err := os.Stat(rewound.Path(path))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		slices.Sort(fetched[path])
		pages = slices.DeleteFunc(slices.Clone(pages), func(index uint32) bool {
			_, isFetched := slices.BinarySearch(fetched[path], index)
			return isFetched || int64(index) >= info.Size()/relfile.PageBytes
		})
		pieces, fetched[path] = append(pieces, piecesOf(path, pages)...), append(fetched[path], pages...)
	}
	conn, err := source.Connect(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	return primary{conn}.read(ctx, pieces, func(at piece, content []byte, _ int) error {
		return at.write(rewound, content[:len(content)/relfile.PageBytes*relfile.PageBytes])
	})
}

// piecesOf joins neighbors.
func piecesOf(path string, pages []uint32) (pieces []piece) {
	for _, index := range pages {
		offset := int64(index) * relfile.PageBytes
		if last := len(pieces) - 1; last >= 0 && pieces[last].Offset+pieces[last].Bytes == offset && pieces[last].Bytes < pieceBytes {
			pieces[last].Bytes += relfile.PageBytes
		} else {
			pieces = append(pieces, piece{Path: path, Offset: offset, Bytes: relfile.PageBytes})
		}
	}
	return pieces
}
