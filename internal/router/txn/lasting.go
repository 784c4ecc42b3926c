package txn

import (
	"slices"

	"zoneproof/internal/wire"
)

// A transaction that has not committed may still have had an effect, since no rollback undoes a setval. To run that
// again could take a sequence back behind values that it has given since. So its client gets 40001, and decides (rule 12).

// mayOutlast reports whether a request may do something that outlasts a rollback. Dynamic SQL may do anything.
func (x *exchange) mayOutlast() bool {
	return slices.ContainsFunc(x.request.Steps, func(step wire.Step) bool {
		return step.Runs() && step.Flags&(wire.CallsSetval|wire.ShowsSQL) != 0
	}) && !x.part.stream.OnReplica()
}

// noteLasting follows each attempt that was sent. The reply's outcome is More if none came.
func (x *exchange) noteLasting(reply *wire.Reply) {
	unrun := []wire.Outcome{wire.WrongCatalog, wire.WrongMap, wire.NeedsPrimary, wire.Unavailable, wire.Overloaded}
	if !x.lasting || reply.Misrouted || slices.Contains(unrun, reply.Outcome) {
		x.lasting = false
		return
	}
	last := x.co.command
	if b := &x.co.pipeline; x == &b.exchange {
		last = b.lastCommand
	}
	x.co.outlasted = max(x.co.outlasted, last+1)
}

// MayRunAgain reports whether nothing has been done since a command began that would outlast a rollback.
// Whatever runs a statement again unasked must ask this.
func (w *Work) MayRunAgain(command int) bool { return command >= w.outlasted }
