package seat

import (
	"context"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/postgres"
)

// watchSavepoints keeps what status says of a transaction that holds this replica's PostgreSQL shut, until that opens.
// It ends that transaction if the seat could not continue the change stream, since it gets no log or slot while it is shut.
func (s *Seat) watchSavepoints(ctx context.Context, r *replica, server *postgres.Server, leader postgres.Source) {
	const interval = 2 * time.Second
	defer r.shutBy.Store(nil)
	for chans.Sleep(ctx, interval) && !server.Accepting() {
		if !server.AwaitsSnapshot(ctx) {
			continue
		}
		if !s.holdsStream() {
			if ended, _ := leader.EndOverflowed(ctx); ended { // a failure is tried again
				s.log.Warn("ended the transactions with over 64 savepoints, which kept this seat from getting the change stream")
			}
			continue
		}
		why := "it stores WAL, but can answer no reads until a transaction with over 64 savepoints has ended"
		if which, _ := leader.Overflowed(ctx); which != "" { // the reason stands without it
			why += ": wait for that, or end it (" + which + ")"
		}
		r.shutBy.Store(&why)
	}
}

// shut is empty unless watchSavepoints has found something. The replica may be nil.
func (r *replica) shut() string {
	if r != nil {
		if why := r.shutBy.Load(); why != nil {
			return *why
		}
	}
	return ""
}
