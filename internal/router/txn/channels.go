package txn

import (
	"zoneproof/internal/router/listen"
	"zoneproof/internal/wire"
)

// changeChannels runs LISTEN or UNLISTEN, which takes effect at the commit.
func (co *Coordinator) changeChannels(change listen.Change) {
	if change.Listens || co.Channels.Listening() || len(co.Tx.channels) > 0 {
		co.Tx.channels = append(co.Tx.channels, change)
	}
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
