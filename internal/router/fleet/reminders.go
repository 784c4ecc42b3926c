package fleet

import "zoneproof/internal/wire"

// Reminders yields those that the shards send to this router.
func (f *Fleet) Reminders() <-chan wire.Reminder { return f.reminders }

func (f *Fleet) hearReminder(reminder wire.Reminder) {
	select {
	case f.reminders <- reminder:
	default: // the node will try another router
	}
}
