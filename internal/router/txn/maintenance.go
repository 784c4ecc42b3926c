package txn

import "zoneproof/internal/router/pgmsg"

// maintenancePatience is how long a shard's own statements may queue behind maintenance.
const maintenancePatience = "2s"

var errMaintenanceGaveWay = pgmsg.NewError(pgmsg.CodeRetry,
	"maintenance that covers the system catalogs gave way to a transaction whose lock it needed: run it again, or name your own tables")

// GivingWay runs maintenance that may lock the tables that a node needs to finish a prepared
// transaction. If it waited for that transaction, neither would ever end, so it waits for none long.
func (s *State) GivingWay(run func() error) error {
	given := s.settings.current
	limited, err := given.With("lock_timeout", maintenancePatience)
	if err != nil {
		return err
	}
	s.settings.current = limited
	err = run()
	if s.settings.current = given; err != nil && pgmsg.AsPgError(err).Code == codeLockTimeout {
		return errMaintenanceGaveWay
	}
	return err
}
