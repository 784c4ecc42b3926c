package copyrows

import (
	"errors"

	"golang.org/x/sync/semaphore"
)

// freeBytes is how much of an unfinished row a COPY may hold without room.
const freeBytes = 1 << 20

// room is shared by all of a router's clients, and fits one row of the largest size.
var room = semaphore.NewWeighted(MaxRowBytes)

// ErrNoRoom says that others are sending large rows too.
var ErrNoRoom = errors.New("this router holds too many large rows of COPY already")

// reserve fits the dealer's share of room to the length of its unfinished row.
func (d *Dealer) reserve(length int) error {
	wanted := int64(max(length-freeBytes, 0))
	switch {
	case wanted < d.reserved:
		room.Release(d.reserved - wanted)
	case wanted > d.reserved && !room.TryAcquire(wanted-d.reserved):
		d.Release()
		return ErrNoRoom
	}
	d.reserved = wanted
	return nil
}

// Release drops an unfinished row, and gives back its room.
func (d *Dealer) Release() {
	if d.unread = nil; d.reserved > 0 {
		room.Release(d.reserved)
		d.reserved = 0
	}
}
