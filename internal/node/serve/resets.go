package serve

import (
	"strings"

	"zoneproof/internal/waits"
	"zoneproof/internal/wire"
)

const (
	reasonReset      = "a sequence may have been set after its values were drawn"
	reasonNewPrimary = "a shard failed over or restarted after its serials were drawn"
)

// followResets comes once a request has run. One that commits has been checked before that.
func (j *job) followResets() {
	if len(j.Resets) > 0 {
		j.server.resets.Begin(&j.resetter, j.Resets)
	}
	if j.EndsResets {
		j.server.resets.End(&j.resetter)
	}
	if !j.ended && !j.mayEnd {
		j.checkDrawn()
	}
}

// checkDrawn follows the steps, which by then have had their tables' locks. An outdated value may also have broken a constraint.
func (j *job) checkDrawn() {
	if j.refusal != nil || j.misrouted || j.failure != nil && !strings.HasPrefix(j.failure.Code, "23") {
		return
	}
	for i := range j.Steps {
		switch drawn := j.Steps[i].Drawn; {
		case drawn == nil:
		case j.predatesDuty(drawn):
			j.refuse(wire.WrongCatalog, reasonNewPrimary)
		case j.server.resets.Outdates(drawn, &j.resetter):
			j.refuse(wire.WrongCatalog, reasonReset)
		}
	}
}

// beginning is a moment no earlier than when the seat got the right to serve that ends with a channel.
type beginning struct {
	ends <-chan struct{}
	at   waits.Moment
}

// predatesDuty reports whether values may be from before a reset that only an earlier primary knew of.
func (j *job) predatesDuty(drawn *wire.Drawn) bool {
	began := j.server.began.Load()
	return began == nil || began.ends != endOf(j.duty) || drawn.At <= began.at
}
