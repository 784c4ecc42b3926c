package txn

import (
	"zoneproof/internal/router/listen"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wire"
)

// firstNotifying is the first revision of the shards' SQL in which pg_notify reaches listeners.
const firstNotifying = 6

var errCannotListen = pgmsg.Unsupported("LISTEN is not supported until the shards have been upgraded", "Finish the upgrade.")

// changeChannels runs LISTEN or UNLISTEN, which takes effect at the commit.
func (co *Coordinator) changeChannels(change listen.Change) error {
	if change.Listens && co.Catalog().Revision < firstNotifying {
		return errCannotListen
	}
	if change.Listens || co.Channels.Listening() || len(co.Tx.channels) > 0 {
		co.Tx.channels = append(co.Tx.channels, change)
	}
	return nil
}

// prepareChannels comes before the commit of a transaction that has changed them.
func (co *Coordinator) prepareChannels() error {
	if err := co.flush(wire.Stay); err != nil {
		return err
	}
	err := co.Channels.Prepare(co.Interrupt.Ctx, co.Tx.channels)
	co.Tx.ending = err != nil
	return err
}
