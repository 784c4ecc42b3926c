package datadir

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wal"
)

const blankFile = workspace.RunDir + "/blank"

// Blank is a segment that is kept for the next timeline. After a failover, a walreceiver would otherwise fill its first segment
// with zeros, sync it four times, and fetch again all that comes before the fork. The zero value has none.
type Blank struct {
	mu sync.Mutex
	// made says that this process wrote the file. One that it finds may be a link to a segment in use.
	made bool
}

// Keep makes one or removes it, unless another call is still at that.
func (b *Blank) Keep(d Dir, wanted bool) (err error) {
	if !b.mu.TryLock() {
		return nil
	}
	defer b.mu.Unlock()
	if wanted == b.made {
		return nil
	}
	if b.made = false; wanted {
		if err = d.draftSegment(blankFile, blankSegment()); err == nil {
			b.made = true
			return nil
		}
	}
	return errors.Join(err, d.ws.Remove(blankFile))
}

// Begin durably makes an epoch's first segment, with the log up to its fork, and reports whether it has.
// No walreceiver may be writing. After an error none may start, since the segment's name may not last.
func (b *Blank) Begin(d Dir, epoch wal.Epoch, fork wal.Position) (begun bool, _ error) {
	if !b.mu.TryLock() {
		return false, nil
	}
	defer b.mu.Unlock()
	if !b.made || !d.HoldsPage(fork) {
		return false, nil
	}
	b.made = false
	defer func() { _ = d.ws.Remove(blankFile) }() // so does the next Keep
	name := wal.SegmentName(epoch, fork.LSN)
	if d.repeat(fork, d.ws.Path(blankFile)) != nil || os.Link(d.ws.Path(blankFile), filepath.Join(d.WALDir(), name)) != nil {
		return false, nil //nolint:nilerr // the walreceiver makes its own
	}
	if err := workspace.Sync(d.WALDir()); err != nil {
		return false, d.removeSegments([]string{name})
	}
	return true, nil
}

// repeat copies the segment in which a log ends, up to there, over the start of a file.
func (d Dir) repeat(end wal.Position, path string) error {
	from, err := os.Open(filepath.Join(d.WALDir(), wal.SegmentName(end.Epoch, end.LSN)))
	if err != nil {
		return err
	}
	defer func() { _ = from.Close() }()
	to, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = io.CopyN(to, from, int64(end.LSN%wal.SegmentBytes))
	return errors.Join(err, to.Sync(), to.Close())
}

// HoldsPage reports whether a position is inside a segment whose file, of that epoch, has been written as far as its page.
func (d Dir) HoldsPage(end wal.Position) bool {
	return end.LSN%wal.SegmentBytes != 0 && wal.Dir(d.WALDir()).HasPage(end.Epoch, (end.LSN-1).PageStart())
}
