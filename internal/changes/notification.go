package changes

import (
	"bytes"
	"encoding/json"

	"zoneproof/internal/link"
)

// NotificationsPurpose is that of a router's connection to a node, on behalf of its listeners. It has the
// requests and blocks of Purpose, but the lines are notifications, and a vouch shifts no position.
// A request for a snapshot gets one empty block, whose tip follows every commit that anyone has been told of,
// and no notifying one that queries can't see.
const NotificationsPurpose link.Purpose = "zoneproof-notifications/1"

// SinceJoin stands for the position at which a shard joined the cluster. No client could notify there before.
var SinceJoin = Position{Ordinal: 1}

// Notification is one committed call of pg_notify.
type Notification struct {
	// At counts its transaction's notifications in the place of lines.
	At      Position `json:"at"`
	PID     uint32   `json:"pid"`
	Channel string   `json:"channel"`
	Payload string   `json:"payload"`
}

const atField = `{"at":"`

// Append adds its line to a buffer.
func (n *Notification) Append(buffer []byte) []byte {
	line, _ := json.Marshal(n) // it has only numbers and texts
	return append(append(buffer, line...), '\n')
}

// NotificationsAfter returns those of some lines that follow a position, and where the last of them is.
func NotificationsAfter(lines []byte, after Position) (later []byte, last Position) {
	last = after
	for line := range bytes.Lines(lines) {
		text, is := bytes.CutPrefix(line, []byte(atField))
		if at, err := ParsePosition(string(text[:min(len(text), PositionBytes)])); is && err == nil && last.Before(at) {
			later, last = append(later, line...), at
		}
	}
	return later, last
}

// BeforeCommit returns the place before the transaction that p is inside, or else p.
func (p Position) BeforeCommit() Position {
	if p.IsLine() {
		return Reached(p.Commit)
	}
	return p
}
