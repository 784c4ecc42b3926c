package postgres

import (
	"context"
	"fmt"
	"slices"

	"zoneproof/internal/wal"
)

// A primary makes a file before the WAL that reserves its number is durable. If the shard loses that WAL, another
// table gets the number, and replay takes the file as it finds it. No page need show that: the build of a GIN, GiST or
// SP-GiST index logs its pages only at its end, and an empty file named for an unlogged table has a logged one wiped.

// isFrom says that a number comes at or soon after another. They wrap around, so an old file may pass too.
func isFrom(number, first uint32) bool {
	const firstUserOID, soon = 16384, 1 << 24
	return number >= firstUserOID && number-first < soon
}

// unreserved returns those of some files whose numbers the log has yet to give out. It reads no more WAL than it must.
func (i *Instance) unreserved(ctx context.Context, control control, end wal.Position, files []relationFile) (beyond []relationFile, err error) {
	// Only a shutdown gives numbers back, and nothing follows one in its epoch.
	isOpen := func(next uint32, last bool) bool {
		beyond = slices.DeleteFunc(slices.Clone(files), func(file relationFile) bool { return !isFrom(file.number, next) })
		return len(beyond) > 0 || !last
	}
	files = slices.DeleteFunc(slices.Clone(files), func(file relationFile) bool { return !isFrom(file.number, control.nextOID-wal.OIDBlock) })
	if len(files) > 0 && isOpen(control.nextOID, control.checkpoint.Epoch == end.Epoch) {
		err = wal.Dir(i.WALDir()).NextOIDs(ctx, control.redo, end, isOpen)
	}
	return beyond, err
}

// requireNoUnloggedPages checks the files whose numbers this log reserved after it left the primary's.
// The primary may have others of those names, and pg_rewind replaces only the pages that this log names.
func (i *Instance) requireNoUnloggedPages(ctx context.Context, fork wal.LSN, end wal.Position) error {
	var limits []uint32
	err := wal.Dir(i.WALDir()).NextOIDs(ctx, fork, end, func(next uint32, _ bool) bool {
		limits = append(limits, next)
		return true
	})
	if err != nil || len(limits) == 0 {
		return err
	}
	files, err := i.relationFiles(dataDir)
	if err != nil {
		return err
	}
	files = slices.DeleteFunc(files, func(file relationFile) bool {
		return file.fork != "" || !isFrom(file.number, limits[0]-wal.OIDBlock)
	})
	const gistBuild = 1 // the others leave zero
	found, err := i.findPagesIn(ctx, dataDir, files, func(_ place, p page) bool { return p.lsn() <= gistBuild && !wal.IsBlank(p) })
	if err == nil && len(found) > 0 {
		err = fmt.Errorf("%s has pages that no WAL names, and the primary may give its number to another file", found[0].path)
	}
	return err
}
