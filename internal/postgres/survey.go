package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"zoneproof/internal/wal"
)

// ErrUnusable says that the data can't be a copy of the shard as it is. It has no position, and
// is kept until a copy has taken its place and the shard is whole.
var ErrUnusable = errors.New("its data is unusable")

// doubtFile lies in data whose pages may know of WAL that its log has lost. No copy
// brings along a file whose name begins like this.
const doubtFile = "global/pgsql_tmp.doubted"

// Survey is what a seat holds.
type Survey struct {
	// Position is zero if there is no data.
	Position wal.Position
	// Doubted says that the data must give way to a copy, and never follow in place.
	Doubted bool
	// Corrupt says that it was copied with bad pages, and still has one. It is read only while PostgreSQL is stopped.
	Corrupt bool
}

// Survey is Position for a seat that is about to answer for it. known is how far the
// seat has found its WAL durable since the machine started, or zero.
func (i *Instance) Survey(ctx context.Context, known wal.Position) (survey Survey, err error) {
	stopped := i.requireStopped() == nil
	if stopped {
		err = i.finishSwap()
	}
	if err != nil || !i.HasData() {
		return Survey{}, err
	}
	control, end, err := i.readDisk()
	switch {
	case errors.Is(err, errDamagedControl), errors.Is(err, wal.ErrInvalid), errors.Is(err, fs.ErrNotExist), isMisread(err):
		return Survey{}, fmt.Errorf("%w: %w", ErrUnusable, err)
	case err != nil:
		return Survey{}, fmt.Errorf("read the position: %w", err)
	case !control.consistentAt(end):
		return Survey{}, fmt.Errorf("%w: %w", ErrUnusable, ErrInconsistent)
	}
	if err := i.secure(known, end); err != nil {
		return Survey{}, err
	}
	if stopped {
		if survey.Corrupt, err = i.isStillCorrupt(); err == nil {
			err = i.examineCrash(ctx, control, known, end)
		}
		if isMisread(err) { // its log still counts
			err = i.doubt()
		}
	}
	if err != nil {
		return Survey{}, err
	}
	survey.Position, survey.Doubted = end, i.exists(filepath.Join(dataDir, doubtFile))
	return survey, nil
}

// isMisread says that the disk did not give back what a file holds.
func isMisread(err error) bool {
	failure, ok := errors.AsType[*fs.PathError](err)
	return ok && (failure.Op == "read" || failure.Op == "open") && errors.Is(err, syscall.EIO)
}

func (i *Instance) doubt() error { return i.writeDurably(filepath.Join(dataDir, doubtFile), "") }

// secure makes the WAL durable from known to end. PostgreSQL's own sync of it may have failed.
// Linux then takes the pages for clean, so a second sync would succeed and write nothing.
func (i *Instance) secure(known, end wal.Position) error {
	if known == end {
		return nil
	}
	// PostgreSQL syncs a segment before it writes to the next.
	name, start := wal.SegmentName(end.Epoch, end.LSN-1), (end.LSN-1)/wal.SegmentBytes*wal.SegmentBytes
	from := start
	if known.Epoch == end.Epoch && known.LSN < end.LSN {
		from = max(from, known.LSN)
	}
	content, err := os.ReadFile(i.ws.Path(walDir, name))
	if isMisread(err) {
		return fmt.Errorf("%w: %w", ErrUnusable, err)
	} else if err == nil {
		content = content[:min(len(content), int(end.LSN-start))]
		err = overwrite(i.ws.Path(walDir, name), int64(from-start), content[min(len(content), int(from-start)):])
	}
	if err = errors.Join(err, syncPath(i.WALDir())); err != nil {
		return fmt.Errorf("sync the WAL: %w", err)
	}
	// The kernel may have dropped those pages since the end was read.
	if now, err := wal.Dir(i.WALDir()).End(); err != nil || now != end {
		return errors.Join(fmt.Errorf("the WAL no longer ends at %s", end), err)
	}
	return nil
}

// examineCrash looks at the data of a primary that did not shut down. A standby's pg_control
// says how much WAL its pages need, but nothing says that of a primary's.
func (i *Instance) examineCrash(ctx context.Context, control control, known, end wal.Position) error {
	if !control.crashedAsPrimary || i.exists(filepath.Join(dataDir, backupLabel)) {
		return nil
	}
	tail, err := wal.Dir(i.WALDir()).Tail(end)
	if err != nil {
		return err
	}
	fallen, rebooted := end.Before(known), known == wal.Position{}
	var since time.Time
	if !fallen && !rebooted && tail != wal.Holed {
		since = i.loggedBy()
	}
	recent, err := i.filesWritten(since)
	if err != nil {
		return err
	}
	ahead, misread, err := i.findAhead(ctx, end.LSN, recent)
	if err != nil {
		return err
	}
	// A power cut can leave any tail, and a kill a ragged one. A survey after a power cut leaves a doubt and a mark.
	damaged := fallen || tail == wal.Holed && !rebooted && !i.exists(filepath.Join(dataDir, doubtFile))
	if damaged && len(ahead) > 0 {
		if err := errors.Join(i.doubt(), i.setAside(dataDir)); err != nil {
			return err
		}
		return fmt.Errorf("%w: its WAL is damaged at %s, and %s has changes from beyond that", ErrUnusable, end, ahead[0].path)
	}
	unreserved, unread := i.unreserved(ctx, control, end, recent)
	if ctx.Err() != nil {
		return ctx.Err()
	} else if unread != nil {
		unreserved = nil
	}
	old, unsure, err := i.setNewFilesAside(slices.Concat(ahead, unreserved))
	if err != nil {
		return err
	}
	ahead = slices.DeleteFunc(ahead, func(file relationFile) bool { return !slices.Contains(old, file) })
	// A commit that the log has lost leaves only hints, so there may be cause for doubt with no page ahead.
	if ahead = append(ahead, misread...); len(ahead) == 0 && !damaged && !unsure && unread == nil && (tail == wal.Clean || !rebooted) {
		return nil
	}
	return errors.Join(i.doubt(), i.noteAhead(ahead))
}

// System identifies the founding from which the data descends. It is zero if there is no data,
// or none that can be read.
func (i *Instance) System() uint64 {
	control, _ := i.readControl()
	return control.system
}
