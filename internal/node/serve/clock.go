package serve

import (
	"strings"

	"zoneproof/internal/wire"
)

// sharesClock begins the statement by which a router gives triggers the transaction's time. It sends no client's such SET.
const sharesClock = `SET LOCAL "zoneproof.now" TO '`

// vouchForClock comes before each statement. The call takes a snapshot, so it waits for a statement that does.
// It is repeated, since a rollback to a savepoint may have undone it and not the SET.
func (j *job) vouchForClock(step *wire.Step) {
	if moment, ok := strings.CutPrefix(step.SQL, sharesClock); ok {
		j.clock = strings.TrimSuffix(moment, "'")
	} else if j.clock != "" && step.Flags&wire.NoSnapshot == 0 {
		j.queueOwn(ownPart, j.backend.OwnPortal(), j.key.VouchForClock(j.clock))
	}
}
