package clock

import (
	"time"

	"zoneproof/internal/router/pgmsg"
)

// CarriedFloor is no earlier than any time that the session has been given, in the open transaction too.
func (k *Keeper) CarriedFloor() int64 {
	ended := *k
	ended.EndClock()
	return ended.timekeeper.Floor()
}

// AdoptFloor takes that from another router. This one's clock may be the wrong one, so it leaves a forged floor
// for the shards to refuse.
func (k *Keeper) AdoptFloor(floor int64) {
	const century = 100 * 365 * 24 * time.Hour // which no Duration overflows
	latest := time.Now().Add(century)
	k.timekeeper.Adopt(time.UnixMicro(min(floor, latest.UnixMicro())), time.Now())
}

// FailClock is told of each error that the client gets.
func (k *Keeper) FailClock(code string) { k.timekeeper.Fail(code == pgmsg.CodeRetry) }
