package datadir

import (
	"context"
	"slices"

	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/postgres/workspace"
)

// ClearTornMaps blanks the bad pages of free space and visibility maps, which a power cut can tear since the WAL need have no image
// of them. PostgreSQL would blank them too, but would count each as a failed checksum, which makes a seat sick. It must be stopped.
func (d Dir) ClearTornMaps(ctx context.Context) error {
	files, err := d.Pages().Files()
	if err != nil {
		return err
	}
	files = slices.DeleteFunc(files, func(file relfile.File) bool { return file.Fork != "_fsm" && file.Fork != "_vm" })
	torn, err := d.Pages().FindPagesIn(ctx, files, func(at relfile.Place, page relfile.Page) bool { return !page.IsSoundAt(at) })
	for _, at := range torn {
		if err := workspace.Overwrite(d.Path(at.Path), at.Offset(), make([]byte, relfile.PageBytes)); err != nil {
			return err
		}
	}
	return err
}
