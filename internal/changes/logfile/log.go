// Package logfile keeps one seat's change log on disk, bounded in age and size.
//
// A log is a folder of segments, each a run of changes.Block. A segment is named
// for the position of the last line before it, and opens with an empty block
// that repeats the log's tip. Only the last segment can have a torn end.
package logfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"zoneproof/internal/changes"
	"zoneproof/internal/disk"
)

const (
	suffix = ".log"
	// A log is dropped in about this many parts, by size and by age.
	parts           = 16
	maxSegmentBytes = 16 << 20
)

// Limits say when old lines go: whichever comes first.
type Limits struct {
	Age   time.Duration
	Bytes int64
}

// DefaultLimits are a node's unless it is told otherwise.
var DefaultLimits = Limits{Age: 24 * time.Hour, Bytes: 8 << 30}

func (l Limits) validate() error {
	if l.Age < time.Second || l.Bytes < 1<<20 {
		return fmt.Errorf("a change log cannot be kept to %s and %d bytes: allow at least 1s and 1048576", l.Age, l.Bytes)
	}
	return nil
}

type segment struct {
	// number rises by one from segment to segment.
	number int
	floor  changes.Position
	size   int64
	// moved is the part of that which holds the lines of steps.
	moved int64
	// The times of its first and last lines, which are zero while it has none.
	first, last time.Time
	waypoints   []waypoint
	// notified is at or after its last notification, and notifying says that no lines have followed that.
	notified  changes.Position
	notifying bool
}

// Log may be used by any goroutine.
type Log struct {
	dir      string
	limits   Limits
	syncer   syncer
	freePart func(dir string) float64

	// writing is held over I/O, and mu only over memory. To change what mu
	// guards takes both.
	writing  sync.Mutex
	file     *os.File // the last segment
	lastLine changes.Position
	// seconded is how far another seat finds the lines too old.
	seconded changes.Position
	// savedFloor is what floorMark is known to say, or zero.
	savedFloor changes.Position

	mu       sync.Mutex
	segments []segment
	numbered int
	tip      changes.Tip
	changed  chan struct{}
	// notifiedAfter needs only mu.
	notifiedAfter changes.Position
}

// Open finds the log in a folder, which may have none yet.
func Open(dir string, limits Limits) (*Log, error) {
	if err := limits.validate(); err != nil {
		return nil, err
	}
	l := &Log{dir: dir, limits: limits, freePart: freePart, syncer: syncer{sync: (*os.File).Sync}, changed: make(chan struct{})}
	if err := errors.Join(os.MkdirAll(dir, 0o700), l.list(), l.recover()); err != nil {
		return nil, fmt.Errorf("open the change log: %w; without %s the node fetches it from a peer", err, dir)
	}
	l.loadFloor()
	return l, nil
}

func (l *Log) path(s segment) string { return filepath.Join(l.dir, s.floor.String()+suffix) }

// Close releases the log, without syncing it.
func (l *Log) Close() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.file == nil {
		return nil
	}
	return l.file.Close()
}

// Tip is how far the log has come, or zero if it has not begun. The channel is
// closed when that changes.
func (l *Log) Tip() (changes.Tip, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.tip, l.changed
}

// Floor is the lowest position after which the log has every line.
func (l *Log) Floor() changes.Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.segments) == 0 {
		return changes.Position{}
	}
	return l.segments[0].floor
}

func (l *Log) change(alter func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	alter()
	close(l.changed)
	l.changed = make(chan struct{})
}

// Reset drops every line, and begins the log anew at a tip.
func (l *Log) Reset(tip changes.Tip) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if err := l.clear(); err != nil {
		return err
	}
	l.lastLine = tip.Through
	l.ForgetNotifications(tip.Through)
	if err := l.saveFloor(); err != nil {
		return err
	}
	return l.begin(tip)
}

// Clear leaves the log as one that has not begun.
func (l *Log) Clear() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	return l.clear()
}

func (l *Log) clear() error {
	for len(l.segments) > 0 {
		if err := l.dropOldest(); err != nil {
			return err
		}
	}
	if l.file != nil {
		_ = l.file.Close() // it has been removed
	}
	l.file = nil
	l.change(func() { l.tip, l.notifiedAfter = changes.Tip{}, changes.Position{} })
	return nil
}

// begin starts a segment. The one before must be synced.
func (l *Log) begin(tip changes.Tip) error {
	next := segment{number: l.numbered + 1, floor: l.lastLine, size: changes.HeaderBytes}
	file, err := os.OpenFile(l.path(next), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.Write(changes.NewBlock(changes.KindLines, tip, nil)); err == nil {
		err = errors.Join(file.Sync(), disk.SyncDir(l.dir))
	}
	if err != nil {
		return errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	if l.file != nil {
		_ = l.file.Close() // it has been synced
	}
	l.file = file
	l.change(func() {
		if n := len(l.segments); n > 1 {
			l.segments[n-2].waypoints = nil
		}
		l.segments, l.numbered, l.tip = append(l.segments, next), next.number, tip
	})
	return nil
}

// Append adds a block, which must hold every line between the tip and its own.
func (l *Log) Append(block changes.Block) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.file == nil || !l.tip.Through.Before(block.Tip().Through) {
		return fmt.Errorf("a block through %s does not extend a log through %s", block.Tip().Through, l.tip.Through)
	}
	return l.write(block)
}

func (l *Log) write(block changes.Block) error {
	now := time.Now()
	if err := errors.Join(l.saveFloor(), l.trim(now)); err != nil {
		return err
	}
	last := &l.segments[len(l.segments)-1]
	if _, err := l.file.WriteAt(block, last.size); err != nil {
		return errors.Join(err, l.file.Truncate(last.size))
	}
	l.noteLastLine(block)
	moved := movedBytes(block)
	l.change(func() {
		if !last.notifying {
			last.noteWaypoint(l.tip.Through)
		}
		last.notifying = block.Kind() == changes.KindNotifications
		last.size, last.moved, l.tip = last.size+int64(len(block)), last.moved+moved, block.Tip()
		if len(block.Body()) == 0 {
			return
		}
		if last.last = now; last.first.IsZero() {
			last.first = now
		}
	})
	return nil
}

// Sync drops what is past the limits, and returns a position up to which the log
// would survive a loss of power. It doesn't hold up Append.
func (l *Log) Sync() (changes.Position, error) {
	l.writing.Lock()
	if l.file == nil {
		l.writing.Unlock()
		return changes.Position{}, nil
	}
	err := l.trim(time.Now())
	file, size, through := l.file, l.segments[len(l.segments)-1].size, l.tip.Through
	l.writing.Unlock()
	if err == nil {
		err = l.syncer.secure(file, size)
	}
	if errors.Is(err, os.ErrClosed) {
		return l.Sync()
	}
	return through, err
}

// SyncEvery is how often an idle log needs a Sync, so that old lines go.
func (l *Log) SyncEvery() time.Duration { return l.limits.Age / parts }

// condemn drops a damaged segment and all before it. A log that loses its last
// segment is as one that has not begun.
func (l *Log) condemn(number int) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	for len(l.segments) > 0 && l.segments[0].number <= number {
		if len(l.segments) == 1 {
			return l.clear()
		}
		if err := l.dropOldest(); err != nil {
			return err
		}
	}
	return nil
}
