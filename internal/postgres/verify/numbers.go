package verify

import (
	"context"
	"slices"

	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/relfile"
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
func (v *Verifier) unreserved(ctx context.Context, control datadir.Control, end wal.Position, files []relfile.File) (beyond []relfile.File, err error) {
	// Only a shutdown gives numbers back, and nothing follows one in its epoch.
	isOpen := func(next uint32, last bool) bool {
		beyond = slices.DeleteFunc(slices.Clone(files), func(file relfile.File) bool { return !isFrom(file.Number, next) })
		return len(beyond) > 0 || !last
	}
	files = slices.DeleteFunc(slices.Clone(files), func(file relfile.File) bool { return !isFrom(file.Number, control.NextOID-wal.OIDBlock) })
	if len(files) > 0 && isOpen(control.NextOID, control.Checkpoint.Epoch == end.Epoch) {
		err = wal.Dir(v.data.WALDir()).NextOIDs(ctx, control.Redo, end, isOpen)
	}
	return beyond, err
}
