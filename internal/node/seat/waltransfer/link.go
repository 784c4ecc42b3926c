package waltransfer

import (
	"encoding/binary"
	"io"

	"zoneproof/internal/link"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/wal"
)

const (
	// Purpose is that of a link on which a seat says where its log ends. The taker says where its own does, and gets one transfer.
	Purpose link.Purpose = "zoneproof-instalment/1"
	// PreviousPurpose is how the previous release gives and takes a crashed primary's WAL: all at once, from the start of a segment.
	PreviousPurpose link.Purpose = "zoneproof-bequest/1"

	// mostBytes allows for the longest record that PostgreSQL writes.
	mostBytes = usualBytes + 1<<30
	// mostPreviousBytes is as much as the previous release takes.
	mostPreviousBytes = 64 << 20
)

// Give offers a log, and sends what read gives for the taker's answer. It returns where the taker's log will then end.
func Give(taker io.ReadWriter, end wal.Position, read func(after wal.Position) (*Transfer, error)) (reached wal.Position, err error) {
	if reached, err = offer(taker, end); err != nil || reached == end {
		return reached, err
	}
	t, err := read(reached)
	if err == nil {
		err = binary.Write(taker, binary.BigEndian, t.End)
	}
	if err == nil {
		_, err = taker.Write(t.WAL)
	}
	if err != nil {
		return reached, err
	}
	_, _ = taker.Read(make([]byte, 1)) // it hangs up once it has begun to settle
	return t.End, nil
}

// GivePrevious is Give for PreviousPurpose. That release's taker verifies no record, so the giver does.
func GivePrevious(taker io.ReadWriter, data datadir.Dir, end wal.Position) error {
	after, err := offer(taker, end)
	if err != nil || after == end {
		return err
	}
	if after.Epoch != end.Epoch || after.LSN == 0 || end.Before(after) || end.LSN-after.LSN > mostPreviousBytes {
		return cannotBring(after, end)
	}
	t := new(Transfer)
	t.After, t.End = after, end
	log, err := readLog(data, t.from().SegmentStart(), end)
	if err != nil {
		return err
	}
	t.WAL = log[t.from()%wal.SegmentBytes:]
	if err = t.Verify(); err == nil {
		_, err = taker.Write(log)
	}
	return err
}

// offer says where a log ends, and learns where the taker's does.
func offer(taker io.ReadWriter, end wal.Position) (after wal.Position, err error) {
	if err = binary.Write(taker, binary.BigEndian, end); err == nil {
		err = binary.Read(taker, binary.BigEndian, &after)
	}
	return after, err
}

// Held says how much of an offered log a seat has, or zero to refuse.
type Held func(offered wal.Position) wal.Position

// Take answers Give with a verified transfer, which is nil if the seat has all of the log.
func Take(giver io.ReadWriter, held Held) (*Transfer, error) {
	t, err := answer(giver, held)
	if t == nil {
		return nil, err
	}
	offered := t.End
	if err := binary.Read(giver, binary.BigEndian, &t.End); err != nil {
		return nil, err
	}
	if offered.Before(t.End) {
		return nil, cannotBring(t.After, t.End)
	}
	return t.receive(giver)
}

// TakePrevious is Take for PreviousPurpose.
func TakePrevious(giver io.ReadWriter, held Held) (*Transfer, error) {
	t, err := answer(giver, held)
	if t == nil {
		return nil, err
	}
	if _, err := io.CopyN(io.Discard, giver, int64(t.from()%wal.SegmentBytes)); err != nil {
		return nil, err
	}
	return t.receive(giver)
}

// answer takes an offer, and names all that the seat lacks of it, if anything.
func answer(giver io.ReadWriter, held Held) (*Transfer, error) {
	t := new(Transfer)
	if err := binary.Read(giver, binary.BigEndian, &t.End); err != nil {
		return nil, err
	}
	if t.After = held(t.End); t.After.LSN == 0 || t.End.Before(t.After) {
		return nil, cannotBring(t.After, t.End)
	}
	if err := binary.Write(giver, binary.BigEndian, t.After); err != nil || t.After == t.End {
		return nil, err
	}
	return t, nil
}

func (t *Transfer) receive(giver io.Reader) (*Transfer, error) {
	if t.End.LSN-t.After.LSN > mostBytes {
		return nil, cannotBring(t.After, t.End)
	}
	t.WAL = make([]byte, t.End.LSN-t.from())
	_, err := io.ReadFull(giver, t.WAL)
	if err == nil {
		err = t.Verify()
	}
	if err != nil {
		return nil, err
	}
	return t, nil
}
