package door

import (
	"time"

	"zoneproof/internal/door/protocol"
)

// A router that has been handed a crowd's requests answers late, pings included, and has no time to say that it is busy. That
// slowness would follow the sessions to the next router, and grow by the cost of moving them. So the door allows for what it has sent.
const (
	// Each answer that a router owes, past usualOwed, explains owedTime of delay, up to longestBacklog in all.
	usualOwed, owedTime, longestBacklog = 128, time.Millisecond, 2 * time.Second
	// The allowance fades by fadingBacklog in each tick, since the last round trip and the router's own word are older.
	fadingBacklog = 2 * tick
)

// noteBacklog follows each tick. Requests that pile up while a router is silent or fading don't explain that.
func (t *trunk) noteBacklog() {
	if w := &t.watched; w.silence <= quietTicks*tick && t.status.Load().Fitness < protocol.Fading {
		now := min(time.Duration(t.owed.Load()-usualOwed)*owedTime, longestBacklog)
		w.backlog = max(now, w.backlog-fadingBacklog, 0)
	}
}

// noteOwed keeps the session's part in its link's count true. A router owes one that has just come its first answer.
func (s *session) noteOwed() {
	l := &s.lane
	switch owed := !s.asked.IsZero() || l.bookmarks == 0; {
	case l.trunk == nil || owed == l.owed:
	case owed:
		l.owed = true
		l.trunk.owed.Add(1)
	default:
		l.owed = false
		l.trunk.owed.Add(-1)
	}
}
