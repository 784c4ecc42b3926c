// Package roster names a shard's seats and their clock, for both the election and its preferences.
package roster

import "time"

// TickInterval is the time between two ticks of a seat.
const TickInterval = 50 * time.Millisecond

// Seats is the number of seats in a shard.
const Seats = 3

// Seat is one of a shard's seats, 0 to 2.
type Seat int8

// Nobody is the absence of a seat.
const Nobody Seat = -1

// Peers returns the other two seats.
func (s Seat) Peers() [2]Seat { return [2]Seat{(s + 1) % Seats, (s + 2) % Seats} }

// Valid says that s is a seat.
func (s Seat) Valid() bool { return s >= 0 && s < Seats }
