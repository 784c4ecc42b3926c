package bequest

import (
	"encoding/binary"
	"io"
	"slices"

	"zoneproof/internal/link"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/wal"
)

// InstalmentPurpose is that of a link which opens as one of Purpose does. The heir then gets only the next stretch
// of one epoch, after the position at which that ends. Enough of those bring over any log, through any epochs.
const InstalmentPurpose link.Purpose = "zoneproof-instalment/1"

const (
	instalmentBytes = 4 << 20
	// An instalment ends with a whole record, and PostgreSQL writes none longer than this.
	longestRecord = 1 << 30
)

// NextInstalment reads what follows a shorter log in one that is durable, and that rule 26 has cleared.
func NextInstalment(data datadir.Dir, after, end wal.Position) (*Parcel, error) {
	log := wal.Dir(data.WALDir())
	history, err := log.History(end.Epoch)
	if err != nil {
		return nil, err
	}
	if !after.Before(end) || !history.Contains(after, end.Epoch) {
		return nil, cannotBring(after, end)
	}
	history = append(history, end)
	p := new(Parcel)
	p.After, p.End = after, history[slices.IndexFunc(history, func(last wal.Position) bool { return last == end || last.LSN > after.LSN })]
	p.WAL, p.End.LSN, err = log.Excerpt(end.Epoch, after.LSN-1, min(p.End.LSN, after.LSN+instalmentBytes), func(*wal.Record) {})
	return p, err
}

// GiveInstalment offers a log, and sends what next gives for the heir's answer.
func GiveInstalment(heir io.ReadWriter, end wal.Position, next func(after wal.Position) (*Parcel, error)) error {
	after, err := offer(heir, end)
	if err != nil {
		return err
	}
	p, err := next(after)
	if err == nil {
		err = binary.Write(heir, binary.BigEndian, p.End)
	}
	if err == nil {
		_, err = heir.Write(p.WAL)
	}
	if err == nil {
		_, _ = heir.Read(make([]byte, 1)) // it hangs up once it has begun to settle
	}
	return err
}

// TakeInstalment answers GiveInstalment. Held is as in Take.
func TakeInstalment(giver io.ReadWriter, held func(offered wal.Position) wal.Position) (*Bequest, error) {
	var end wal.Position
	if err := binary.Read(giver, binary.BigEndian, &end); err != nil {
		return nil, err
	}
	p := new(Parcel)
	p.After = held(end)
	if err := binary.Write(giver, binary.BigEndian, p.After); err != nil {
		return nil, err
	}
	if err := binary.Read(giver, binary.BigEndian, &p.End); err != nil {
		return nil, err
	}
	if p.After.LSN == 0 || !p.After.Before(p.End) || end.Before(p.End) || p.End.LSN-p.After.LSN > instalmentBytes+longestRecord {
		return nil, cannotBring(p.After, p.End)
	}
	p.WAL = make([]byte, p.End.LSN-p.from())
	if _, err := io.ReadFull(giver, p.WAL); err != nil {
		return nil, err
	}
	return p.verify()
}
