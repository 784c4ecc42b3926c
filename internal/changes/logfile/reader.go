package logfile

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"sort"

	"zoneproof/internal/changes"
	"zoneproof/internal/owners"
)

// ErrNotBegun says that the seat has no log yet.
var ErrNotBegun = errors.New("this seat has no change log yet")

// Reader follows a log. It holds nothing back: one that falls behind the limits
// gets changes.ErrGone.
type Reader struct {
	// Checks makes Next fail on passing the position of a line that the log doesn't have.
	Checks bool

	log   *Log
	after changes.Position

	segment segment // its size is as far as buffer may read
	offset  int64
	file    *os.File
	buffer  *bufio.Reader
	block   changes.Block
	// through is the tip of the last block, whether or not that was returned.
	through changes.Position
	// continues says that the next block opens a segment, and must repeat that tip.
	continues bool
	// notifies says that it also returns the notifications that follow notified.
	notifies bool
	notified changes.Position
}

// Read starts after a position, or at the oldest line for the zero position. The
// first block is then an empty one, with the tip at which the log begins.
func (l *Log) Read(after changes.Position) (*Reader, error) { return l.read(after, false) }

func (l *Log) read(after changes.Position, notifies bool) (*Reader, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.segments) == 0 {
		return nil, ErrNotBegun
	}
	if after.Before(l.segments[0].floor) && after != (changes.Position{}) {
		return nil, l.gone()
	}
	from, back := after, 1
	if notifies { // a segment may end between some and the block that passes them
		from, back = after.BeforeCommit(), 2
	}
	next := sort.Search(len(l.segments), func(i int) bool { return from.Before(l.segments[i].floor) })
	first := l.segments[max(next-back, 0)]
	r := &Reader{log: l, after: after, through: first.floor, buffer: bufio.NewReaderSize(nil, 32<<10), notifies: notifies, notified: from}
	err := r.open(first)
	if err == nil {
		r.skipAhead(from)
	}
	return r, err
}

// gone needs mu.
func (l *Log) gone() error {
	if len(l.segments) == 0 {
		return ErrNotBegun
	}
	return fmt.Errorf("%w: the log begins after %s", changes.ErrGone, l.segments[0].floor)
}

func (r *Reader) open(s segment) error {
	file, err := os.Open(r.log.path(s))
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: it has just been dropped", changes.ErrGone)
	}
	if err != nil {
		return err
	}
	_ = r.Close() // it was only read
	r.file, r.offset = file, 0
	r.extend(s)
	return nil
}

func (r *Reader) extend(s segment) {
	r.segment = s
	r.buffer.Reset(io.NewSectionReader(r.file, r.offset, s.size-r.offset))
}

// Close releases the reader's file.
func (r *Reader) Close() error { return r.file.Close() }

// Next returns the next block, which is valid until the next call. At the end of
// the log it returns instead a channel that is closed when there may be more.
//
// Of a large block it may return only the header, so that many readers of one row
// take no more memory than one. Rest then has the body.
func (r *Reader) Next() (changes.Block, <-chan struct{}, error) {
	for {
		if r.offset == r.segment.size {
			if more, err := r.advance(); more != nil || err != nil {
				return nil, more, err
			}
		}
		if err := r.readBlock(); err != nil {
			return nil, nil, errors.Join(fmt.Errorf("%s at byte %d: %w", r.file.Name(), r.offset, err), r.log.condemn(r.segment.number))
		}
		tip := r.block.Tip()
		if r.continues && tip.Through != r.through {
			gap := fmt.Errorf("%w: the log lacks what lies between %s and %s", changes.ErrGone, r.through, tip.Through)
			return nil, nil, errors.Join(gap, r.log.condemn(r.segment.number-1))
		}
		r.continues = false
		if r.Checks && r.after.IsLine() && r.startsInside() && !r.block.Batch().Has(r.after) {
			return nil, nil, fmt.Errorf("%w: no line has the position %s; is it another shard's?", changes.ErrRefused, r.after)
		}
		r.offset, r.through = r.offset+int64(r.block.Size()), tip.Through
		if r.block.Kind() == changes.KindNotifications {
			if block := r.notifications(); block != nil {
				return block, nil, nil
			}
			continue
		}
		if !r.after.Before(tip.Through) {
			continue
		}
		block, rest := r.block, r.block.Batch().After(r.after).Text
		if r.after = tip.Through; len(rest) < len(block.Body()) {
			block = changes.NewBlock(changes.KindLines, tip, rest)
		}
		return block, nil, nil
	}
}

func (r *Reader) startsInside() bool {
	return r.through.Before(r.after) && r.after.Before(r.block.Tip().Through)
}

func (r *Reader) readBlock() (err error) {
	if r.block, err = changes.ReadHeader(r.buffer, r.block); err != nil {
		return err
	}
	if r.block.Size() > changes.SmallBytes && !r.startsInside() {
		return r.block.SkipBody(r.buffer)
	}
	r.block, err = r.block.ReadBody(r.buffer)
	return err
}

// Tenure is that of the last block, whether or not Next returned it.
func (r *Reader) Tenure() owners.Tenure { return r.block.Tip().Tenure }

// Rest is what Next left out of its block, or nil. It is valid until the next call.
func (r *Reader) Rest() *io.SectionReader {
	missing := int64(r.block.Size() - len(r.block))
	if missing == 0 {
		return nil
	}
	return io.NewSectionReader(r.file, r.offset-missing, missing)
}

func (r *Reader) advance() (<-chan struct{}, error) {
	l := r.log
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.segments) == 0 {
		return nil, l.gone()
	}
	switch i := r.segment.number - l.segments[0].number; {
	case i < 0 && r.after.Before(l.segments[0].floor):
		return nil, l.gone()
	case i < 0:
		return nil, r.open(l.segments[0])
	case l.segments[i].size > r.offset:
		r.extend(l.segments[i])
		return nil, nil
	case i+1 < len(l.segments):
		r.continues = true
		return nil, r.open(l.segments[i+1])
	}
	return l.changed, nil
}
