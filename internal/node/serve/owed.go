package serve

import "zoneproof/internal/wire"

// A router answers SAVEPOINT and its like itself, and sends them ahead of the client's next statement.
// If a cancel struck one of those, no savepoint could rescue the transaction.

// countOwed is the number of steps up to the last that is flagged so.
func countOwed(steps []wire.Step) int {
	count := len(steps)
	for count > 0 && steps[count-1].Flags&wire.Owed == 0 {
		count--
	}
	return count
}

// shield holds cancels back until PostgreSQL has run what is queued so far.
func (j queuing) shield() {
	j.backend.ClosePortal(owedPart, j.backend.OwnPortal())
	j.backend.Flush()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.shielded = true
}

func (j answers) unshield() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.shielded = false
	j.keepCanceling()
}

// runOwed runs the owed steps of a request that was canceled before it reached its backend.
func (j *job) runOwed() {
	whole, owed := j.Request, countOwed(j.Steps)
	if owed == 0 || j.failure != canceledError || j.refusal != nil || j.backend == nil || j.End != wire.Stay {
		return
	}
	j.Request, j.failure = &wire.Request{Catalog: whole.Catalog, Steps: whole.Steps[:owed]}, nil
	j.equip()
	j.execute()
	j.Request = whole
	j.fail(canceledError)
}
