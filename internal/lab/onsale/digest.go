package onsale

// Digest stands for an event's rows. It is the sum of theirs, so a consumer of the change stream can
// keep it without keeping the orders.
type Digest uint64

// Digest is that of all the event's rows.
func (e *EventState) Digest() (sum Digest) {
	for seat, version := range e.Versions {
		sum += digestOf(0, int64(seat), version)
	}
	for _, order := range e.Orders {
		sum += order.Digest()
	}
	return sum
}

// Digest is the order's part in that of its event.
func (o Order) Digest() Digest { return digestOf(1, o.ID, o.Attempt, o.Seat) }

// digestOf mixes as SplitMix64 does. It must be the same in every process, which maphash is not.
func digestOf(values ...int64) (d Digest) {
	for _, value := range values {
		d += Digest(value) + 0x9e3779b97f4a7c15
		d = (d ^ d>>30) * 0xbf58476d1ce4e5b9
		d = (d ^ d>>27) * 0x94d049bb133111eb
		d ^= d >> 31
	}
	return d
}
