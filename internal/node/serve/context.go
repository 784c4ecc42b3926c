package serve

import (
	"zoneproof/internal/wire"
)

// givenContext is what a backend has of its requests' contexts. PostgreSQL drops it when the transaction ends.
type givenContext struct {
	text string
	// doubted says that a rollback to a savepoint may have brought back an earlier one.
	doubted bool
}

// giveContextOf comes before a step. Giving one takes a snapshot, and fails in a failed
// transaction, so a step that takes none keeps the last context unless it has its own.
func (j queuing) giveContextOf(step *wire.Step) {
	switch {
	case j.standsAlone(step) || j.inert || step.Op != wire.Query && step.Op != wire.Bind && step.Op != wire.Execute:
	case step.Flags&wire.NoSnapshot == 0 || step.Context != "":
		j.giveContext(step.Context)
	case j.context.text != "":
		j.context.doubted = true
	}
}

func (j *job) giveContext(text string) {
	if text != j.context.text || j.context.doubted {
		j.context = givenContext{text: text}
		j.queueOwn(ownPart, j.backend.OwnPortal(), j.key.GiveContext(text))
	}
}
