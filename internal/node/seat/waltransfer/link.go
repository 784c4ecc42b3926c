package waltransfer

import (
	"encoding/binary"
	"io"

	"zoneproof/internal/link"
	"zoneproof/internal/wal"
)

const (
	// Purpose is that of a link on which a seat says where its log ends. The taker says where its own does, and gets one transfer.
	Purpose link.Purpose = "zoneproof-instalment/1"

	// mostBytes allows for the longest record that PostgreSQL writes.
	mostBytes = usualBytes + 1<<30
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
