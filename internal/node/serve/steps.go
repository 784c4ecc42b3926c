package serve

import (
	"regexp"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/backend"
	"zoneproof/internal/wire"
)

const guardFlags = wire.DDL | wire.Unkeyed | wire.ShowsSQL

// Of the statements that take no snapshot, these leave every setting alone.
var keepsSettings = regexp.MustCompile(`(?i)^\s*(savepoint|release|rollback|lock|show|fetch|move|set\s+(transaction|constraints))\b`)

// queueSteps adds the client's messages to the pipeline. It reports whether the
// transaction can be checked afterwards, which takes a snapshot and fails in a
// failed transaction.
func (j queuing) queueSteps() (checkable bool) {
	b, owed := j.backend, countOwed(j.Steps)
	for i := range j.Steps {
		step := &j.Steps[i]
		if j.auditOpen && j.breaksAudit(step) {
			j.endWatch()
			j.endAudit()
		} else if j.watch != nil && j.breaksWatch(step) {
			j.endWatch()
		}
		if !j.ok() { // what ran apart has failed
			return false
		}
		j.closeSpentPortal(step)
		j.giveContextOf(step)
		switch step.Op {
		case wire.Query:
			j.queueQuery(step)
		case wire.Describe:
			b.Describe(stepPart, j.prepare(step))
		case wire.Bind:
			b.Bind(stepPart, step.Portal, j.prepare(step), step.Values)
			j.notePortal(step.Portal, step.Flags)
		case wire.DescribePortal:
			b.DescribePortal(stepPart, step.Portal)
		case wire.Execute:
			j.leveling.before(step)
			j.queueExecute(step.Portal, step.MaxRows, step.Flags|j.portals[step.Portal])
		case wire.Copy, wire.CopyStream:
			j.leveling.before(step)
			j.queueCopy(step)
		case wire.ClosePortal:
			b.ClosePortal(stepPart, step.Portal)
			j.notePortal(step.Portal, 0)
			delete(j.codeless, step.Portal)
		}
		j.leveling.after(step)
		if i == owed-1 && j.ok() {
			j.shield()
		}
		checkable = checkable || !b.Failed() || step.Op == wire.Query || step.Op == wire.Execute
	}
	j.endWatch()
	j.endAudit()
	if checkable = checkable && j.ok() && j.snapshot && !j.maintenance; checkable {
		j.queueExtraChecks()
	}
	return checkable
}

// closeSpentPortal drops what a Query has left, which PostgreSQL's own would not, and which keeps DDL off its tables.
// That waits for a step with a named portal, since any other statement replaces it at no cost.
func (j queuing) closeSpentPortal(step *wire.Step) {
	switch {
	case step.Portal != "" && j.spentPortal:
		j.backend.ClosePortal(quietPart, "")
		j.spentPortal = false
	case step.Portal == "" && (step.Op == wire.Query || step.Op == wire.Bind):
		j.spentPortal = step.Op == wire.Query && step.Flags&wire.NoSnapshot == 0
	}
}

func (j queuing) queueQuery(step *wire.Step) {
	b, named := j.backend, step.Portal != ""
	if named { // one that failed keeps its name until the rollback, which may be this step
		b.ClosePortal(quietPart, step.Portal)
	}
	b.Bind(quietPart, step.Portal, j.prepare(step), backend.NoValues)
	b.DescribePortal(columnsPart, step.Portal)
	j.leveling.before(step)
	if j.queueExecute(step.Portal, 0, step.Flags); named && j.ok() {
		b.ClosePortal(quietPart, step.Portal)
	}
}

// queueExtraChecks covers what the check of the request's own version would miss.
func (j queuing) queueExtraChecks() {
	portal := j.backend.OwnPortal()
	if j.dynamic || mayFreeLocks(j.Steps) {
		j.queueOwn(guardPart, portal, schema.CheckExact(j.Catalog))
	}
	// A portal that an earlier version routed calls its functions as it is read.
	if j.needsReset && j.Catalog != j.catalog {
		j.queueOwn(guardPart, portal, schema.Check(j.catalog))
	}
}

// mayFreeLocks is true of DO, whose code the catalog doesn't have, and of what
// could be a ROLLBACK TO after a statement.
func mayFreeLocks(steps []wire.Step) bool {
	ran := false
	for i := range steps {
		step := &steps[i]
		control := step.Flags&wire.NoSnapshot != 0
		if step.Flags&wire.NeedsBlock != 0 || (ran && control && step.SQL != "") {
			return true
		}
		ran = ran || !control
	}
	return false
}

// isCacheable is false of a Query, which carries its values in its text, and so would only crowd the cache.
// PostgreSQL never describes a statement again that takes no snapshot, though the columns of a FETCH are its cursor's.
func isCacheable(step *wire.Step) bool {
	return step.Op != wire.Query && step.Flags&wire.DDL == 0 && (step.Op != wire.Describe || step.Flags&wire.NoSnapshot == 0)
}

// prepare returns the name of a step's statement.
func (j queuing) prepare(step *wire.Step) string {
	if step.Flags&wire.Unkeyed != 0 {
		j.queueOwn(guardPart, j.backend.OwnPortal(), schema.WatchUnkeyed())
	}
	if step.Flags&wire.TakesEdits != 0 {
		j.queueOwn(guardPart, j.backend.OwnPortal(), j.key.ClaimEdits())
	}
	if step.Flags&wire.PausesCascades != 0 {
		j.queueOwn(guardPart, j.backend.OwnPortal(), schema.BeginRounds())
	}
	j.attestClock(step)
	j.guardPlans(step)
	j.auditPlanning(step)
	j.beginWatch(step.Flags)
	parsed := j.backend.Parsed()
	name := j.backend.Prepare(quietPart, backend.Statement{
		SQL: step.SQL, ParamTypes: step.ParamTypes, Settings: j.settingsID,
		Cache: isCacheable(step) && !j.uncached && !j.distrusted && !j.dynamic,
	})
	j.cached += j.backend.Parsed() - parsed
	if step.Flags&wire.Defines != 0 {
		j.mayDefine++
	} else if step.Flags&wire.DefinedNothing != 0 {
		j.mayDefine--
	}
	j.dynamic = j.dynamic || step.Flags&wire.Unkeyed != 0
	if step.Flags&wire.NoSnapshot == 0 {
		j.snapshot = true
	} else if code, _ := j.server.judges.codeOf(j.Catalog); !setsHarmlessly(code, step.SQL) && !keepsSettings.MatchString(step.SQL) {
		j.uncached = true
	}
	return name
}

func (s *session) notePortal(name string, flags wire.StepFlags) {
	if flags&guardFlags == 0 {
		delete(s.portals, name)
		return
	}
	if s.portals == nil {
		s.portals = map[string]wire.StepFlags{}
	}
	s.portals[name] = flags
}

func (j queuing) queueExecute(portal string, maxRows uint32, flags wire.StepFlags) {
	b := j.backend
	j.beginAudit(portal, flags)
	switch j.noteSetval(flags&wire.CallsSetval != 0); {
	case flags&guardFlags == 0 && !j.auditOpen || j.maintenance:
		b.Execute(stepPart, portal, maxRows)
	case flags&wire.DDL != 0:
		j.noteDDL()
		j.uncached, j.snapshot = true, true
		j.queueOwn(guardPart, b.OwnPortal(), j.key.BeginDDL(j.Catalog))
		j.noteTracedDDL(flags)
		b.Execute(guardedPart, portal, maxRows)
		j.queueOwn(guardPart, b.OwnPortal(), j.key.EndDDL())
	default:
		j.beginWatch(flags)
		b.Execute(guardedPart, portal, maxRows)
		j.guardDynamic(flags)
	}
}

// guardDynamic follows a statement that may have run SQL which no router has read.
func (j queuing) guardDynamic(flags wire.StepFlags) {
	if j.endWatch(); flags&wire.Unkeyed != 0 && j.ok() {
		j.queueOwn(guardPart, j.backend.OwnPortal(), schema.CheckUnkeyed())
	}
	j.endAudit()
}
