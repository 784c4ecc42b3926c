package serve

import (
	"regexp"
	"slices"

	"zoneproof/internal/node/schema"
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
	// statements are those that may have drawn. Past maxDrawers, no more are added.
	statements []string
}

// Beyond these, asking PostgreSQL whether the values are logged would cost more than it can save.
const maxDrawers, maxSources = 8, 8

func (d *draws) noteDrawer(sql string) {
	if len(d.statements) <= maxDrawers && sql != "" && !slices.Contains(d.statements, sql) {
		d.statements = append(d.statements, sql)
	}
}

// proveLogged spares a result the gate, if the WAL that covers all the transaction's values is durable already (rule 1).
// PostgreSQL logs 32 at a time, so it mostly is. See journal/decisions/logged-draws.md.
func (d *draws) proveLogged(j *job) {
	if !d.visible || !j.showsValues || !j.wrote || !j.ok() || j.End != wire.Stay || j.needsReset || j.onReplica() || len(d.statements) > maxDrawers {
		return
	}
	judge := j.server.judges.current.Load()
	if !j.steadyThroughout() || judge == nil || judge.catalog != j.Catalog || j.catalog != j.Catalog {
		return
	}
	sequences, whole := judge.drawing.Sources(d.statements)
	if !whole || len(sequences) > maxSources {
		return
	}
	var logged string
	if len(sequences) > 0 {
		logged = j.askBackend(j.key.ReadLogged(sequences))
	}
	if j.ok() && j.steadyThroughout() && schema.LoggedBy([]byte(logged), len(sequences), j.duty.Primary.Durable()) {
		d.holders, d.visible = 0, false
	}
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
		if mayDraw = mayDraw || step.Flags&wire.Draws != 0; mayDraw {
			d.noteDrawer(step.SQL)
		}
		if d.use(places, mayDraw); step.Op == wire.Bind && step.Portal == "" {
			bound = places
		}
	}
}

func (j *job) judgeDraws(sql string) (_ inert.Places, mayDraw bool) {
	switch judge := j.server.judges.current.Load(); {
	case judge == nil || judge.catalog != j.Catalog || j.changedDDL:
		return inert.Everywhere, true
	case !j.first && j.Catalog != j.catalog: // each version numbers its places anew
		return inert.Everywhere, judge.MayDraw(sql, judge.drawing)
	default:
		return judge.Places(sql), judge.MayDraw(sql, judge.drawing)
	}
}
