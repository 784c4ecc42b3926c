package serve

import (
	"strings"

	"zoneproof/internal/wire"
)

const reasonReset = "a sequence was set after its values were drawn"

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
		if drawn := j.Steps[i].Drawn; drawn != nil && j.server.resets.Outdates(drawn, &j.resetter) {
			j.refuse(wire.WrongCatalog, reasonReset)
		}
	}
}
