package serve

import (
	"strings"

	"zoneproof/internal/wire"
)

// These begin the statements by which a router shares the transaction's time, and a statement's. It sends no client's such SET.
const (
	sharesClock          = `SET LOCAL "zoneproof.now" TO '`
	sharesStatementStart = `SET LOCAL "zoneproof.statement_start" TO '`
)

// judgesTime is the statement by which it says that dynamic SQL with no key is about to run on a shard that lacks the transaction's time.
const judgesTime = `SET LOCAL "zoneproof.foreign_time" TO 'on'`

// attestClock comes before each statement. The call takes a snapshot, so it waits until some statement does.
// It is repeated, since a rollback to a savepoint may have undone it and not the SET.
func (j queuing) attestClock(step *wire.Step) {
	j.foreignTime = j.foreignTime || step.SQL == judgesTime
	due := (j.clock != "" || j.statementStart != "") && step.Flags&wire.NoSnapshot == 0
	if moment, ok := strings.CutPrefix(step.SQL, sharesClock); ok {
		j.clock = strings.TrimSuffix(moment, "'")
	} else if moment, ok := strings.CutPrefix(step.SQL, sharesStatementStart); ok {
		j.statementStart = strings.TrimSuffix(moment, "'")
		due = j.snapshot && j.statementStart != "" // it may be for a FETCH or the commit
	}
	if due {
		j.queueOwn(ownPart, j.backend.OwnPortal(), j.key.AttestClock(j.clock, j.statementStart))
	}
}
