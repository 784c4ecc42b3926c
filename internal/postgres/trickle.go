package postgres

import (
	"context"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"zoneproof/internal/link"
)

const trickleBytes = 16 << 20

// trickle has what comes from source written out as it fills the folder.
// Synced only at the end, gigabytes would queue ahead of the WAL of
// every other seat on that disk.
func (r rebuild) trickle(source Source) Source {
	return func(ctx context.Context) (net.Conn, error) {
		conn, err := source(ctx)
		if err != nil {
			return nil, err
		}
		since := time.Now()
		return link.Paced(conn, trickleBytes, func() {
			const coarseness = 10 * time.Millisecond // of files' times
			last := since.Add(-coarseness)
			since = time.Now()
			writeOut(r.ws.Path(r.dir), last)
		}), nil
	}
}

// writeOut starts to write the files that have changed. It promises nothing, and leaves
// errors for publish to meet.
func writeOut(dir string, since time.Time) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil //nolint:nilerr // files come and go
		}
		if info, err := entry.Info(); err == nil && info.ModTime().After(since) {
			if file, err := os.Open(path); err == nil {
				// Waiting here would take a write's error, which the kernel reports only once.
				_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
				_ = file.Close()
			}
		}
		return nil
	})
}
