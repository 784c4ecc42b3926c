package bequest

import (
	"bytes"
	"errors"
	"fmt"

	"zoneproof/internal/election"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/wal"
)

// Parcel is a gift as it is sent.
type Parcel struct {
	election.Gift
	// WAL begins with the page in which the shorter log ends.
	WAL []byte
}

func (p *Parcel) from() wal.LSN { return (p.After.LSN - 1).PageStart() }

// Wrap reads a gift from the giver's log.
func Wrap(data datadir.Dir, gift election.Gift) (*Parcel, error) {
	var read bytes.Buffer
	p := &Parcel{Gift: gift}
	err := copyLog(&read, data, p.from(), gift.End)
	p.WAL = read.Bytes()
	return p, err
}

// Open takes a gift.
func (p *Parcel) Open() (*Bequest, error) {
	if err := check(p.After, p.End); err != nil {
		return nil, err
	}
	return p.verify()
}

// verify checks every record, since a bad one would leave a hole in a running standby's log.
func (p *Parcel) verify() (*Bequest, error) {
	var end wal.LSN
	scanner, err := wal.NewScanner(p.from())
	if err == nil {
		err = scanner.Feed(p.WAL, func(record *wal.Record) { end = record.End })
	}
	if err != nil || end != p.End.LSN || scanner.At() != end {
		return nil, errors.Join(err, fmt.Errorf("its records do not end at %s", p.End))
	}
	return &Bequest{Epoch: p.End.Epoch, after: p.After, from: p.from(), data: p.WAL}, nil
}
