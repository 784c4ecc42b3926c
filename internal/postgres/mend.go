package postgres

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"zoneproof/internal/wal"
)

// A seat must sometimes copy a primary that has a corrupt page, or the shard would have no
// replica. It then takes that page from its own data, if that is provably the same version.

// tidyFile lies in data that has no page where the shard rightly has a blank one. An earlier release could leave
// such pages (see setNewFilesAside), and no WAL shows that. A copy or a rewind brings the file along.
const tidyFile = "zoneproof.tidy"

// Tidy may be called at any time.
func (i *Instance) Tidy() bool { return i.exists(filepath.Join(dataDir, tidyFile)) }

// NoteTidy says that all three seats have the same pages. It may be called while PostgreSQL runs.
func (i *Instance) NoteTidy() error { return i.writeDurably(filepath.Join(dataDir, tidyFile), "") }

// mend repairs the bad pages of the copy in buildingDir, and returns those that it could not. It
// also fills the holes that should not be blank, and counts all that it has mended.
func (i *Instance) mend(ctx context.Context, source Source, bad, holes []place) (left []place, mended int, _ error) {
	copied, err := i.readLog(buildingDir)
	if err != nil {
		return nil, 0, err
	}
	began, err := i.backupCheckpoint(buildingDir)
	if err != nil {
		return nil, 0, err
	}
	wanting := len(bad) + len(holes)
	for _, dir := range append(i.dataAside(), dataDir) {
		d, err := i.newDonor(ctx, dir, copied)
		if err != nil {
			continue // that may be the reason that it was set aside
		}
		if bad, err = i.mendFrom(ctx, source, d, bad, began); err != nil {
			return nil, 0, err
		}
		if !i.exists(filepath.Join(dir, tidyFile)) {
			continue
		}
		// A truncation during the copy may be what left a page blank.
		if holes, err = i.mendFrom(ctx, source, d, holes, copied.end.LSN); err != nil {
			return nil, 0, err
		}
	}
	for _, at := range bad {
		// These maps only save work, and their pages change with no new LSN.
		if at.fork != "_fsm" && at.fork != "_vm" {
			left = append(left, at)
		} else if err := overwrite(i.ws.Path(buildingDir, at.path), at.offset(), make(page, pageBytes)); err != nil {
			return nil, 0, err
		}
	}
	return left, wanting - len(left) - len(holes), nil
}

// mendFrom takes each page that the primary's WAL has not changed up to an LSN. The bad page's
// own LSN proves nothing, since a disk that loses a write leaves the old header.
func (i *Instance) mendFrom(ctx context.Context, source Source, d *donor, pages []place, until wal.LSN) (left []place, _ error) {
	var offered []place
	for _, at := range pages {
		if i.offer(d, at) != nil {
			offered = append(offered, at)
		} else {
			left = append(left, at)
		}
	}
	if len(offered) == 0 {
		return left, nil
	}
	changed, unknown := i.changesSince(ctx, source, d.complete, until, offered)
	if unknown != nil {
		i.ws.log.Info("cannot tell which pages have changed since this seat's data", "err", unknown)
		return pages, ctx.Err()
	}
	for _, at := range offered {
		if ours := i.offer(d, at); ours == nil || changed[at] > ours.lsn() {
			left = append(left, at)
		} else if err := overwrite(i.ws.Path(buildingDir, at.path), at.offset(), ours); err != nil {
			return nil, err
		}
	}
	return left, ctx.Err()
}

// offer returns the donor's version of a page, or nil if it has none to give.
func (i *Instance) offer(d *donor, at place) page {
	ours, err := i.readPage(d.dir, at)
	if err != nil || at.fork != "" || !ours.isSound(at) || !d.mayGive(ours) {
		return nil
	}
	return ours
}

// dataLog describes the WAL of a data directory.
type dataLog struct {
	control
	end wal.Position
	// history ends with end.
	history wal.History
}

func (i *Instance) readLog(dir string) (log dataLog, err error) {
	if log.control, log.end, err = i.readDiskIn(dir); err == nil {
		log.history, err = wal.Dir(i.ws.Path(dir, "pg_wal")).History(log.end.Epoch)
	}
	log.history = append(log.history, log.end)
	return log, err
}

// donor is a data directory of this seat, as compared with a copy.
type donor struct {
	dir string
	// shared is where the two logs part, and its files have every change up to complete.
	shared, complete wal.LSN
	// stray are the transactions that committed only here.
	stray []uint32
}

func (i *Instance) newDonor(ctx context.Context, dir string, copied dataLog) (*donor, error) {
	own, err := i.readLog(dir)
	if err != nil {
		return nil, err
	}
	// A doubted log may lack commits that the pages know of, and a copy or a rewind that has not replayed lacks pages.
	if own.system != copied.system || i.exists(filepath.Join(dir, doubtFile)) || i.exists(filepath.Join(dir, backupLabel)) || !own.consistentAt(own.end) {
		return nil, errors.New("not a sound copy of this shard")
	}
	d := &donor{dir: dir, shared: own.history.Shared(copied.history)}
	d.complete = min(own.redo, d.shared)
	d.stray, err = wal.Dir(i.ws.Path(dir, "pg_wal")).Commits(ctx, d.shared, own.end)
	return d, err
}

// mayGive says that a page holds only what the shared WAL put there. A reader's hint that a
// transaction has committed gets no LSN, and neither do most values of a sequence.
func (d *donor) mayGive(p page) bool {
	const sequenceMark, deadItem = 0x1717, 3
	special := p.field(pageSpecialAt)
	if p.lsn() == 0 || p.lsn() > d.shared || special == pageBytes-8 && native.Uint32(p[special:]) == sequenceMark {
		return false
	}
	for at := pageItemsAt; at < pageBytes && len(d.stray) > 0; at += 4 {
		word := native.Uint32(p[at:])
		killedEntry := special < pageBytes && at < p.field(pageLowerAt) && word>>15&3 == deadItem
		if killedEntry || slices.Contains(d.stray, word) {
			return false
		}
	}
	return true
}

// changesSince reads the primary's WAL between two LSNs. For each of some
// pages it returns the end of the last record that may have changed it.
func (i *Instance) changesSince(ctx context.Context, source Source, from, until wal.LSN, pages []place) (map[place]wal.LSN, error) {
	copied, err := i.readLog(buildingDir)
	if err != nil {
		return nil, err
	}
	conn, err := source.Connect(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close(ctx) }()

	byFile := map[uint32][]place{}
	for _, at := range pages {
		byFile[at.number] = append(byFile[at.number], at)
	}
	changed := map[place]wal.LSN{}
	err = wal.Changes(from, until, func(start wal.LSN) ([]byte, error) {
		epoch := copied.history.EpochAt(start|(wal.SegmentBytes-1), copied.end.Epoch)
		return readFile(ctx, conn, filepath.Join("pg_wal", wal.SegmentName(epoch, start)))
	}, func(change wal.Change) {
		for _, at := range byFile[change.File] {
			if change.Whole || change.Block == at.block() {
				changed[at] = change.End
			}
		}
	})
	return changed, err
}
