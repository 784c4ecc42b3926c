package txn

import (
	"context"

	"zoneproof/internal/router/listen"
	"zoneproof/internal/router/pgmsg"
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
	ctx := co.Interrupt.Ctx
	if limit := co.Settings().Timeouts.Statement; limit > 0 { // a commit is not timed, but this wait is the statement's
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, limit, pgmsg.ErrStatementTimeout)
		defer cancel()
	}
	err := co.Channels.Prepare(ctx, co.Tx.channels)
	co.Tx.ending = err != nil
	return err
}
