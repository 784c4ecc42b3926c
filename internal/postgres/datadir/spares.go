package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/chans"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wal"
)

const (
	// batchBytes of segments are made at once. The next batch begins when half of that is left.
	batchBytes = 16 * wal.SegmentBytes
	// rivalPatience is for PostgreSQL to finish a segment of its own.
	rivalPatience = 2 * time.Second
)

var blankSegment = sync.OnceValue(func() string { return string(make([]byte, wal.SegmentBytes)) })

// makeSegments durably puts segments of some content under those of some names that are free, and says which. They share their syncs.
// Nothing may write to them until it has returned. If it fails, it takes them away again.
func (d Dir) makeSegments(content string, names ...string) (made []string, err error) {
	draftOf := func(name string) string { return filepath.Join(workspace.RunDir, name) }
	var drafting errgroup.Group
	for _, name := range names {
		defer func() { _ = d.ws.Remove(draftOf(name)) }() // so does the next use of its name
		drafting.Go(func() error { return d.draftSegment(draftOf(name), content) })
	}
	if err := drafting.Wait(); err != nil {
		return nil, err
	}
	for _, name := range names {
		if unlinked := os.Link(d.ws.Path(draftOf(name)), filepath.Join(d.WALDir(), name)); unlinked == nil {
			made = append(made, name)
		} else if !errors.Is(unlinked, fs.ErrExist) {
			err = unlinked
		}
	}
	if err = errors.Join(err, workspace.Sync(d.WALDir()), d.outlastRivals()); err != nil {
		return nil, errors.Join(err, d.removeSegments(made))
	}
	return made, nil
}

func (d Dir) draftSegment(draft, content string) error {
	if err := d.ws.Remove(draft); err != nil { // it may be a link to a segment in use
		return err
	}
	return errors.Join(d.ws.WriteFile(draft, content), workspace.Sync(d.ws.Path(draft)))
}

// outlastRivals waits until a restartpoint can no longer replace a segment that exists with a blank one. PostgreSQL
// makes that under a temporary name, looks for a name that is free, and renames it. So only those that it has begun are a danger.
func (d Dir) outlastRivals() error {
	rivals, err := fs.Glob(os.DirFS(d.WALDir()), "xlogtemp.*")
	began := time.Now()
	for _, rival := range rivals {
		for ; d.ws.Exists(filepath.Join(d.walName(), rival)); time.Sleep(time.Millisecond) {
			if time.Since(began) > rivalPatience {
				return ErrRival
			}
		}
	}
	return err
}

var errUnsafeSegment = errors.New("a segment that may not last cannot be removed")

func (d Dir) removeSegments(names []string) error {
	for _, name := range names {
		if err := d.ws.Remove(filepath.Join(d.walName(), name)); err != nil {
			return errors.Join(errUnsafeSegment, err)
		}
	}
	return nil
}

// Spares makes a standby's next segments before its walreceiver needs them. That would take four syncs for each,
// one after another, before it wrote any WAL there. It belongs to the goroutine that gives the walreceiver its WAL.
type Spares struct {
	dir   Dir
	epoch wal.Epoch
	// unused is the first segment of which the walreceiver has no WAL.
	unused wal.LSN
	// Batches have succeeded for all from soundFrom up to soundTo.
	soundFrom, soundTo wal.LSN
	// The last batch is from first up to end. It owns made and err until it closes done.
	first, end wal.LSN
	done       chan struct{}
	made       []string
	err        error
}

// Spares makes none yet. PostgreSQL must not be recycling WAL, or a restartpoint could rename an old segment over one that has been acknowledged.
func (d Dir) Spares(epoch wal.Epoch) *Spares {
	s := &Spares{dir: d, epoch: epoch, done: make(chan struct{})}
	close(s.done)
	return s
}

// Precede must return before the walreceiver gets WAL up to an LSN. It makes spares only for one that lags, since a failover must remove them.
func (s *Spares) Precede(end wal.LSN, lags bool) error {
	current := s.unused - wal.SegmentBytes
	if s.unused = max(s.unused, (end-1).SegmentStart()+wal.SegmentBytes); s.unused > s.first {
		<-s.done
	}
	if !chans.Closed(s.done) {
		return nil
	}
	if s.err == nil && s.soundTo < s.end {
		if s.soundTo != s.first {
			s.soundFrom = s.first
		}
		s.soundTo = s.end
	}
	switch {
	case errors.Is(s.err, errUnsafeSegment): // after any other, the walreceiver makes its own
		return s.err
	// Until it has a segment of this epoch, it may be streaming an earlier one.
	case lags && s.end <= s.unused+batchBytes/2 && s.dir.ws.Exists(filepath.Join(s.dir.walName(), wal.SegmentName(s.epoch, current))):
		s.begin()
	}
	return nil
}

func (s *Spares) covers(at wal.LSN) bool { return s.soundFrom <= at && at < s.soundTo }

func (s *Spares) begin() {
	s.first = max(s.end, s.unused)
	s.end, s.done, s.made = s.first+batchBytes, make(chan struct{}), s.untouched()
	var names []string
	for at := s.first; at < s.end; at += wal.SegmentBytes {
		names = append(names, wal.SegmentName(s.epoch, at))
	}
	go func() {
		defer close(s.done)
		made, err := s.dir.makeSegments(blankSegment(), names...)
		s.made, s.err = append(s.made, made...), err
	}()
}

func (s *Spares) untouched() []string {
	return slices.DeleteFunc(s.made, func(name string) bool { return name < wal.SegmentName(s.epoch, s.unused) })
}

// Close removes those that are left, for each of which a promotion would sync.
func (s *Spares) Close() {
	<-s.done
	_ = s.dir.removeSegments(s.untouched()) // a blank segment is no part of the log
}
