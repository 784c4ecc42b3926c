package logfile

import (
	"errors"
	"slices"

	"zoneproof/internal/changes"
)

// Notifications have blocks of their own, which repeat the log's tip. A reader returns only blocks that advance
// its position, so no consumer sees them, on any release. Each comes before the first tip that is past its
// transaction, and after every tip that is before that. One may be logged twice.

// Notify adds the lines of notifications.
func (l *Log) Notify(lines []byte) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.file == nil {
		return errors.New("the log has not begun")
	}
	_, last := changes.NotificationsAfter(lines, changes.Position{})
	// A block's last line gives the position that names the next segment.
	ending := append(l.tip.Through.Append([]byte(changes.PositionField)), '\n')
	if err := l.write(changes.NewBlock(changes.KindNotifications, l.tip, slices.Concat(lines, ending))); err != nil {
		return err
	}
	s := &l.segments[len(l.segments)-1]
	l.mu.Lock()
	defer l.mu.Unlock()
	s.notified = later(s.notified, last)
	return nil
}

func later(a, b changes.Position) changes.Position {
	return slices.MaxFunc([]changes.Position{a, b}, changes.Position.Compare)
}

// NotifiedAfter is a position after which the log has every notification, as far as its tip.
func (l *Log) NotifiedAfter() changes.Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.notifiedAfter
}

// ForgetNotifications says that some up to a position may be missing. It must come before a block that passes over them.
func (l *Log) ForgetNotifications(through changes.Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.notifiedAfter = later(l.notifiedAfter, through)
}

// ReadWithNotifications is Read for one who also takes those, from the start of the position's transaction.
func (l *Log) ReadWithNotifications(after changes.Position) (*Reader, error) {
	return l.read(after, true)
}

// notifications returns what the reader has yet to give of the block at hand, or nil.
func (r *Reader) notifications() changes.Block {
	if !r.notifies {
		return nil
	}
	lines, last := changes.NotificationsAfter(r.block.Body(), r.notified)
	if r.notified = last; lines == nil {
		return nil
	}
	return changes.NewBlock(changes.KindNotifications, changes.Tip{Through: last}, lines)
}
