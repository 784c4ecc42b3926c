package verify

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wal"
)

// ErrUnusable says that the data can't be a copy of the shard as it is. It has no position, and
// is kept until a copy has taken its place and the shard is whole.
var ErrUnusable = errors.New("its data is unusable")

// Survey is what a seat holds.
type Survey struct {
	// Position is zero if there is no data.
	Position wal.Position
	// Doubted says that the data must give way to a copy, and never follow in place.
	Doubted bool
	// Corrupt says that it was copied with bad pages, and still has one. It is read only while PostgreSQL is stopped.
	Corrupt bool
	// Inspection, if any, is yet to run. It may add a doubt.
	Inspection *Inspection
	// Deferred says that one is running. The data must be surveyed again once that has ended.
	Deferred bool
}

// Inspect runs the Inspection now.
func (s *Survey) Inspect(ctx context.Context) error {
	in := s.Inspection
	if in == nil {
		return nil
	}
	if err := in.Run(ctx); err != nil {
		*s = Survey{}
		return err
	}
	s.Inspection, s.Doubted = nil, in.verifier.data.Doubted()
	return nil
}

// Stopped describes the last run of a PostgreSQL that has ended.
type Stopped struct {
	// HandedOver says that a successor had all of its WAL, so that nothing waits for its replay.
	HandedOver bool
	// LoggedBy is a time by which the seat's mark covered all the WAL of that run.
	LoggedBy time.Time
	// Inspected is where the log ended for an inspection since, or zero.
	Inspected wal.Position
}

// Survey makes the WAL durable from known on. Unless stopped is nil, it also plans the inspection of what a crash has left.
func (v *Verifier) Survey(known wal.Position, stopped *Stopped) (survey Survey, err error) {
	if !v.data.Exists() {
		return Survey{}, nil
	}
	control, end, err := v.data.ControlAndEnd()
	switch {
	case errors.Is(err, datadir.ErrDamagedControl), errors.Is(err, wal.ErrInvalid), errors.Is(err, fs.ErrNotExist), relfile.IsMisread(err):
		return Survey{}, fmt.Errorf("%w: %w", ErrUnusable, err)
	case err != nil:
		return Survey{}, fmt.Errorf("read the position: %w", err)
	case !control.ConsistentAt(end):
		return Survey{}, fmt.Errorf("%w: %w", ErrUnusable, datadir.ErrInconsistent)
	}
	if err := v.secure(known, end); err != nil {
		return Survey{}, err
	}
	if stopped != nil {
		if survey.Corrupt, err = v.isStillCorrupt(); err == nil {
			survey.Inspection, err = v.planInspection(control, known, end, stopped)
		}
		if relfile.IsMisread(err) { // its log still counts
			survey.Inspection, err = nil, v.data.Doubt()
		}
	}
	if err != nil {
		return Survey{}, err
	}
	survey.Position, survey.Doubted = end, v.data.Doubted()
	return survey, nil
}

// secure makes the WAL durable from known to end. PostgreSQL's own sync of it may have failed.
// Linux then takes the pages for clean, so a second sync would succeed and write nothing.
func (v *Verifier) secure(known, end wal.Position) error {
	if known == end {
		return nil
	}
	// PostgreSQL syncs a segment before it writes to the next.
	name, start := wal.SegmentName(end.Epoch, end.LSN-1), (end.LSN-1)/wal.SegmentBytes*wal.SegmentBytes
	from := start
	if known.Epoch == end.Epoch && known.LSN < end.LSN {
		from = max(from, known.LSN)
	}
	content, err := os.ReadFile(filepath.Join(v.data.WALDir(), name))
	if relfile.IsMisread(err) {
		return fmt.Errorf("%w: %w", ErrUnusable, err)
	} else if err == nil {
		content = content[:min(len(content), int(end.LSN-start))]
		err = workspace.Overwrite(filepath.Join(v.data.WALDir(), name), int64(from-start), content[min(len(content), int(from-start)):])
	}
	if err = errors.Join(err, workspace.Sync(v.data.WALDir())); err != nil {
		return fmt.Errorf("sync the WAL: %w", err)
	}
	// The kernel may have dropped those pages since the end was read.
	if now, err := wal.Dir(v.data.WALDir()).End(); err != nil || now != end {
		return errors.Join(fmt.Errorf("the WAL no longer ends at %s", end), err)
	}
	return nil
}
