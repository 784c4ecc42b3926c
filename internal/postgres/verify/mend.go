package verify

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wal"
)

// A seat must sometimes copy a primary that has a corrupt page, or the shard would have no
// replica. It then takes that page from its own data, if that is provably the same version.

// mend repairs the bad pages of the copy, and returns those that it could not. It
// also fills the holes that should not be blank, and counts all that it has mended.
func (v *Verifier) mend(ctx context.Context, source Source, fresh datadir.Dir, bad, holes []relfile.Place) (left []relfile.Place, mended int, _ error) {
	copied, err := fresh.Log()
	if err != nil {
		return nil, 0, err
	}
	began, err := fresh.BackupCheckpoint()
	if err != nil {
		return nil, 0, err
	}
	wanting := len(bad) + len(holes)
	for _, name := range append(v.quarantine.DataDirs(), datadir.Live) {
		dir := datadir.In(v.ws, name)
		d, err := NewDonor(dir, copied, func(path string) ([]byte, error) { return os.ReadFile(fresh.Path(path)) })
		if err != nil {
			continue // that may be the reason that it was set aside
		}
		if bad, err = v.mendFrom(ctx, source, fresh, d, bad, began); err != nil {
			return nil, 0, err
		}
		if !dir.Tidy() {
			continue
		}
		// A truncation during the copy may be what left a page blank.
		if holes, err = v.mendFrom(ctx, source, fresh, d, holes, copied.End.LSN); err != nil {
			return nil, 0, err
		}
	}
	for _, at := range bad {
		// These maps only save work, and their pages change with no new LSN.
		if at.Fork != "_fsm" && at.Fork != "_vm" {
			left = append(left, at)
		} else if err := workspace.Overwrite(fresh.Path(at.Path), at.Offset(), make(relfile.Page, relfile.PageBytes)); err != nil {
			return nil, 0, err
		}
	}
	return left, wanting - len(left) - len(holes), nil
}

// mendFrom takes each page that the primary's WAL has not changed up to an LSN. The bad page's
// own LSN proves nothing, since a disk that loses a write leaves the old header.
func (v *Verifier) mendFrom(ctx context.Context, source Source, fresh datadir.Dir, d *Donor, pages []relfile.Place, until wal.LSN) (left []relfile.Place, _ error) {
	var offered []relfile.Place
	for _, at := range pages {
		if offer(d, at) != nil {
			offered = append(offered, at)
		} else {
			left = append(left, at)
		}
	}
	if len(offered) == 0 {
		return left, nil
	}
	changed, unknown := changesSince(ctx, source, fresh, d.complete, until, offered)
	if unknown != nil {
		v.ws.Log().Info("cannot tell which pages have changed since this seat's data", "err", unknown)
		return pages, ctx.Err()
	}
	for _, at := range offered {
		if ours := offer(d, at); ours == nil || changed[at] > ours.LSN() {
			left = append(left, at)
		} else if err := workspace.Overwrite(fresh.Path(at.Path), at.Offset(), ours); err != nil {
			return nil, err
		}
	}
	return left, ctx.Err()
}

// offer returns the donor's version of a page, or nil if it has none to give.
func offer(d *Donor, at relfile.Place) relfile.Page {
	ours, err := d.Dir.Pages().ReadPage(at)
	if err != nil || !d.Confirms(at, ours) {
		return nil
	}
	return ours
}

// Donor is a data directory of this seat, as compared with a copy. It may give the pages that its Witness confirms.
type Donor struct {
	*relfile.Witness
	Dir datadir.Dir
	// Its files have every change up to complete.
	complete wal.LSN
}

// NewDonor fails if no page may be taken from the data. Read gives the files of the primary that is being copied.
func NewDonor(dir datadir.Dir, copied datadir.Log, read func(path string) ([]byte, error)) (*Donor, error) {
	own, err := dir.Log()
	if err != nil {
		return nil, err
	}
	// A doubted log may lack changes that the pages have, and a copy or a rewind that has not replayed lacks pages.
	if own.System != copied.System || dir.Doubted() || dir.HasBackupLabel() || !own.ConsistentAt(own.End) {
		return nil, errors.New("not a sound copy of this shard")
	}
	shared := own.History.Shared(copied.History)
	return &Donor{Witness: relfile.NewWitness(shared, read), Dir: dir, complete: min(own.Redo, shared)}, nil
}

// changesSince reads the primary's WAL between two LSNs. For each of some
// pages it returns the end of the last record that may have changed it.
func changesSince(ctx context.Context, source Source, fresh datadir.Dir, from, until wal.LSN, pages []relfile.Place) (map[relfile.Place]wal.LSN, error) {
	copied, err := fresh.Log()
	if err != nil {
		return nil, err
	}
	conn, err := source.Connect(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close(ctx) }()

	byFile := map[uint32][]relfile.Place{}
	for _, at := range pages {
		byFile[at.Number] = append(byFile[at.Number], at)
	}
	changed := map[relfile.Place]wal.LSN{}
	err = wal.Changes(from, until, func(start wal.LSN) ([]byte, error) {
		epoch := copied.History.EpochAt(start|(wal.SegmentBytes-1), copied.End.Epoch)
		return FetchFile(ctx, conn, filepath.Join("pg_wal", wal.SegmentName(epoch, start)))
	}, func(change wal.Change) {
		for _, at := range byFile[change.File] {
			if change.Whole || change.Block == at.Block() {
				changed[at] = change.End
			}
		}
	})
	return changed, err
}
