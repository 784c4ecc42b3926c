package share

import "time"

const (
	// A request is late once it has waited slowFactor times as long as is usual, and at least slowFloor.
	slowFactor = 3
	slowFloor  = 10 * time.Millisecond
	// One request adds at most mostCharge to a debt, so that a long report says little about its lane.
	mostCharge, suspectDebt, mostDebt = 2, 3, 8
	// A lane turns slow once it has been in debt for standing. Waits
	// under a tick must last longer in proportion, since chance often makes those.
	standing = 250 * time.Millisecond
)

// lane is a set of requests that are likely to fare alike. It is judged by the time for which they hold connections, while they
// still do. One router of many sees too few of a starved shard's requests end to go by those.
type lane struct {
	visits int
	// debt sums their waits in allowances, less one for each. So it rises while the mean request is late.
	debt float64
	// stood counts towards standing, up to the tick at counted.
	stood   time.Duration
	counted time.Time
	// blamed is when one was last found late, or was refused.
	blamed time.Time
}

func (l *lane) slow() bool { return l.stood >= standing }

// forget acquits a lane that has given no trouble for a while, however few its requests.
func (l *lane) forget(now time.Time) {
	if l.debt > 0 && now.Sub(l.blamed) > memory {
		l.charge(-mostDebt)
	}
}

// stand takes a tick at which one of its requests has waited too long, while others of that pool were served.
func (l *lane) stand(now time.Time, wait time.Duration) {
	if l.debt >= suspectDebt && !l.counted.Equal(now) {
		l.stood, l.counted = l.stood+min(wait, tick), now
	}
}

func (l *lane) charge(allowances float64) {
	if l.debt = min(l.debt+allowances, mostDebt); l.debt <= 0 {
		l.debt, l.stood = 0, 0
	}
}
