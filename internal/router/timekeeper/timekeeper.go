// Package timekeeper keeps one session's time from going back, though its transactions read
// the clocks of different machines (journal/bugs/time-goes-back.md).
package timekeeper

import (
	"time"

	"zoneproof/internal/wire"
)

// Keeper is ready at its zero value. Its times are in microseconds since 1970.
type Keeper struct {
	// heard is a shard's time at some moment between asked and answered. Highest is the latest of all such.
	heard, highest  int64
	asked, answered time.Time
	// floor is no earlier than any time that the session may have been given.
	floor int64
	// refused says that a request has failed on a shard which would not wait for the floor.
	refused bool
	// doubtful says that the floor is far ahead of the router's clock, and that no shard has borne it out.
	doubtful bool
}

// Hear takes the last reply to a request, and when that was sent and answered. If asked is zero, its time is only a lower bound.
func (k *Keeper) Hear(reply *wire.Reply, asked, answered time.Time) {
	if reply.Time == 0 || reply.Sharable { // a shared one may answer an earlier request
		return
	}
	behind := k.outruns(reply.Time)
	k.refused, k.doubtful = k.refused || behind && reply.Outcome == wire.Failed, k.doubtful && behind
	k.heard, k.highest, k.asked, k.answered = reply.Time, max(k.highest, reply.Time), asked, answered
}

func (k *Keeper) outruns(clock int64) bool { return k.floor-clock > wire.MaxClockWait.Microseconds() }

// Adopt takes a floor that a door has brought, and so may have forged.
func (k *Keeper) Adopt(floor, now time.Time) {
	k.Give(floor)
	k.doubtful = k.outruns(now.UnixMicro())
}

// Doubtful reports whether a shard must judge the floor before it runs anything.
func (k *Keeper) Doubtful() bool { return k.doubtful }

// Fail takes each error that the client gets. Only after 40001 does it go on as if one clock had been set back.
func (k *Keeper) Fail(asksRetry bool) {
	if k.refused && asksRetry {
		k.floor, k.highest = 0, 0
	}
	k.refused = false
}

// Estimate is the router's own time, as far as that agrees with the last shard's. It is not below the floor.
func (k *Keeper) Estimate(now time.Time) time.Time {
	estimate := now.UnixMicro()
	if k.heard != 0 {
		least, most := k.heard+now.Sub(k.answered).Microseconds(), k.heard+now.Sub(k.asked).Microseconds()
		estimate = min(max(estimate, least), most)
	}
	return time.UnixMicro(max(estimate, k.floor))
}

// Give notes a time that the router has written into a statement.
func (k *Keeper) Give(moment time.Time) { k.floor = max(k.floor, moment.UnixMicro()) }

// GiveShards notes that statements which have been answered may have given their own shard's time.
func (k *Keeper) GiveShards() { k.floor = max(k.floor, k.highest) }

// Floor is the time before which no part of a transaction may begin.
func (k *Keeper) Floor() int64 { return k.floor }
