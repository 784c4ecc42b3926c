package serve

import (
	"regexp"

	"zoneproof/internal/node/serve/inert"
	"zoneproof/internal/wire"
)

// keepsStill matches the statements that take no snapshot and run no code.
var keepsStill = regexp.MustCompile(`(?i)^\s*(savepoint|release|rollback|lock|show|reset|close|set\s+(local|session|transaction))\b`)

// draws follows the values that a transaction may have taken from sequences (rule 1). See journal/decisions/tame.md.
type draws struct {
	// ever says that there may have been one. The backend then remembers it, and reading on in a portal may draw more.
	ever bool
	// forLevels lists the sequences from which the node may have drawn on the client's backend, to bring them level.
	forLevels []string
	// holders may have a value that was drawn since a reply last passed the gate.
	holders inert.Places
	// visible says that the current request could show such a value.
	visible bool
}

// use takes a step, which may move a value between any of its places.
func (d *draws) use(places inert.Places, mayDraw bool) {
	if mayDraw || d.holders&places != 0 {
		d.ever, d.holders, d.visible = true, d.holders|places&^inert.Session, true
		if places == inert.Everywhere {
			d.holders = places
		}
	}
}

// noteDraws takes a request to draw from a sequence unless the node can prove that it doesn't.
func (j *job) noteDraws() {
	d := &j.draws
	d.ever, d.visible = d.ever || len(j.Levels) > 0, false
	var bound inert.Places // those of the unnamed portal, if it is the request's own
	for i := range j.Steps {
		step := &j.Steps[i]
		places, mayDraw := inert.Everywhere, true
		switch {
		case step.Op == wire.DescribePortal || step.Op == wire.ClosePortal:
			continue
		case step.Op == wire.Describe: // a domain's check may run, and raise a notice
			d.visible = d.visible || d.holders != 0
			continue
		case step.Flags&(wire.Unkeyed|wire.ShowsSQL|wire.DDL) != 0:
		case step.SQL == "" && step.Portal == "" && bound != 0:
			places, mayDraw = bound, false
		case step.SQL == "":
			mayDraw = d.ever
		case step.Flags&wire.NoSnapshot != 0 && keepsStill.MatchString(step.SQL):
			places, mayDraw = inert.Session, false
		default:
			places, mayDraw = j.judgeDraws(step.SQL)
		}
		if d.use(places, mayDraw || step.Flags&wire.Draws != 0); step.Op == wire.Bind && step.Portal == "" {
			bound = places
		}
	}
}

func (j *job) judgeDraws(sql string) (_ inert.Places, mayDraw bool) {
	switch judge := j.server.judge.Load(); {
	case judge == nil || judge.catalog != j.Catalog || j.changedDDL:
		return inert.Everywhere, true
	case !j.first && j.Catalog != j.catalog: // each version numbers its places anew
		return inert.Everywhere, judge.MayDraw(sql, judge.drawing)
	default:
		return judge.Places(sql), judge.MayDraw(sql, judge.drawing)
	}
}
