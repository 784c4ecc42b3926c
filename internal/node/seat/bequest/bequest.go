// Package bequest carries a crashed primary's last WAL to its only replica, the heir, which can then win the election.
// The shard would otherwise wait until the crashed seat had read its data and replayed its log. See journal/decisions/reboots.md.
// A winner that keeps failing to lead gives all the WAL that its peers lack, in instalments. See journal/decisions/promotions.md.
// The package also carries a gift, which is the little WAL by which one replica is ahead of the other. See journal/decisions/gifts.md.
package bequest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"zoneproof/internal/link"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/wal"
)

// Purpose is that of a link on which a seat says where its log ends. An heir says where its own does, and gets the rest.
const Purpose link.Purpose = "zoneproof-bequest/1"

// mostBytes is twice what a primary lets run ahead of its replicas.
const mostBytes = 64 << 20

// Bequest is the WAL by which one log is longer than another.
type Bequest struct {
	// Epoch is that of all its records. If it is not the shorter log's, it begins where that ends.
	Epoch wal.Epoch
	after wal.Position
	// data begins at from, within the shorter log, which shows that the two are one log.
	from wal.LSN
	data []byte
}

func start(after wal.Position) wal.LSN { return (after.LSN - 1).SegmentStart() }

func check(after, end wal.Position) error {
	if after.Epoch != end.Epoch || after.LSN == 0 || end.Before(after) || end.LSN-after.LSN > mostBytes {
		return cannotBring(after, end)
	}
	return nil
}

func cannotBring(after, end wal.Position) error {
	return fmt.Errorf("a log that ends at %s cannot be brought to %s", after, end)
}

// offer says where a log ends, and learns where the heir's does.
func offer(heir io.ReadWriter, end wal.Position) (after wal.Position, err error) {
	if err = binary.Write(heir, binary.BigEndian, end); err == nil {
		err = binary.Read(heir, binary.BigEndian, &after)
	}
	return after, err
}

// Give offers a log that is durable, and that rule 26 has cleared.
func Give(heir io.ReadWriter, data datadir.Dir, end wal.Position) error {
	after, err := offer(heir, end)
	if err != nil {
		return err
	}
	if err := check(after, end); err != nil || after == end {
		return err
	}
	return copyLog(heir, data, start(after), end)
}

func copyLog(to io.Writer, data datadir.Dir, from wal.LSN, end wal.Position) error {
	for at := from; at < end.LSN; at = at.SegmentStart() + wal.SegmentBytes {
		segment, err := read(data, at, end)
		if err == nil {
			_, err = to.Write(segment)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// read gives the rest of a segment, or as much of that as belongs to a log.
func read(data datadir.Dir, at wal.LSN, end wal.Position) ([]byte, error) {
	size := int(min(end.LSN-at.SegmentStart(), wal.SegmentBytes))
	segment, err := os.ReadFile(filepath.Join(data.WALDir(), wal.SegmentName(end.Epoch, at)))
	if len(segment) < size {
		return nil, errors.Join(err, io.ErrUnexpectedEOF)
	}
	return segment[at%wal.SegmentBytes : size], err
}

// Take answers Give. Held says how much of the offered log this seat has, or zero to refuse. The result is nil if it has all.
func Take(giver io.ReadWriter, held func(offered wal.Position) wal.Position) (*Bequest, error) {
	var end wal.Position
	if err := binary.Read(giver, binary.BigEndian, &end); err != nil {
		return nil, err
	}
	after := held(end)
	if err := check(after, end); err != nil {
		return nil, err
	}
	if err := binary.Write(giver, binary.BigEndian, after); err != nil || after == end {
		return nil, err
	}
	b := &Bequest{after.Epoch, after, start(after), make([]byte, end.LSN-start(after))}
	if _, err := io.ReadFull(giver, b.data); err != nil {
		return nil, err
	}
	return b, nil
}

// AddTo lengthens a log that ends at a position, and to which nothing else is writing.
// For a later epoch, PostgreSQL must be stopped, and the data prepared for recovery.
func (b *Bequest) AddTo(data datadir.Dir, end wal.Position) error {
	var shared bytes.Buffer
	err := copyLog(&shared, data, b.from, end)
	if err != nil || check(b.after, end) != nil || !bytes.HasPrefix(b.data, shared.Bytes()) {
		return errors.Join(err, fmt.Errorf("it does not continue this log, which ends at %s", end))
	}
	if b.Epoch != end.Epoch {
		return b.beginEpoch(data, end)
	}
	log := data.Append(end)
	return errors.Join(log.Write(b.from, b.data), log.Close())
}

// beginEpoch makes a timeline, whose first segment repeats the WAL before the fork.
func (b *Bequest) beginEpoch(data datadir.Dir, fork wal.Position) error {
	if fork != b.after {
		return fmt.Errorf("epoch %d does not begin at %s", b.Epoch, fork)
	}
	var repeated bytes.Buffer
	first := fork.LSN.SegmentStart()
	if err := copyLog(&repeated, data, first, fork); err != nil {
		return err
	}
	if err := data.Announce(b.Epoch, fork, func() {}); err != nil {
		return err
	}
	log := data.Append(wal.Position{Epoch: b.Epoch, LSN: first})
	err := log.Write(first, repeated.Bytes())
	if err == nil {
		err = log.Write(b.from, b.data)
	}
	return errors.Join(err, log.Close())
}
