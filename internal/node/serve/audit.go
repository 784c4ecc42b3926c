package serve

import (
	"regexp"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/inert"
	"zoneproof/internal/wire"
)

// The shard audits what a statement's code has scanned, wherever the router foresaw no use of a table (08_audit.sql).
// A window opens before the statement is planned, which may run code too, and closes after each Execute.
// A tame transaction runs no code that reads tables, and a statement with a key has no window unless it follows DDL.

const (
	auditFlags = wire.NoShardedRows | wire.Defers | wire.FiresDeferred | wire.FollowsDDL
	// These have checks of their own.
	unaudited = wire.Unkeyed | wire.DDL | wire.Maintenance
)

var allImmediate = regexp.MustCompile(`(?i)^\s*set\s+constraints\s+all\s+immediate\b`)

// auditing is what a stream knows of its audits.
type auditing struct {
	// auditOpen says that a window is, for the portal auditedPortal.
	auditOpen     bool
	auditedPortal string
	// firesAll says that it is around a statement after which no deferred trigger waits.
	firesAll bool
	// codeless has the portals that are sure to run none of the users' code.
	codeless map[string]bool
}

// mayAudit is false of nearly every request, and of one for a shard that still has the SQL of release 0.4.0.
func (j queuing) mayAudit(flags wire.StepFlags) bool {
	return j.needsReset && flags&auditFlags != 0 && flags&unaudited == 0 && !j.maintenance && (j.snapshot || flags&wire.NoSnapshot == 0) &&
		j.server.migration.migrated(j.duty)
}

// auditPlanning comes before a step with a text.
func (j queuing) auditPlanning(step *wire.Step) {
	if step.Op == wire.Describe {
		return
	}
	if delete(j.codeless, step.Portal); !j.mayAudit(step.Flags) {
		return
	}
	code, judge := j.server.judges.codeOf(j.Catalog)
	if step.Flags&(wire.NeedsBlock|wire.FollowsDDL) == 0 && (!code.Has(inert.Exists) || !judge.RunsCode(step.SQL)) {
		if j.codeless == nil {
			j.codeless = map[string]bool{}
		}
		j.codeless[step.Portal] = true
		return
	}
	if step.Flags&wire.Defers != 0 {
		j.queueOwn(guardPart, j.backend.OwnPortal(), schema.NoteTraced(step.Flags&wire.NoShardedRows == 0))
	}
	j.beginAudit(step.Portal, step.Flags)
	j.firesAll = step.Op == wire.Query && step.Flags&wire.FiresDeferred != 0 && allImmediate.MatchString(step.SQL)
}

// beginAudit comes before any watch begins.
func (j queuing) beginAudit(portal string, flags wire.StepFlags) {
	if j.auditOpen || !j.mayAudit(flags&^wire.Defers) || j.codeless[portal] {
		return
	}
	call := schema.BeginAudit(flags&wire.NoShardedRows != 0)
	if flags&wire.FiresDeferred != 0 { // whatever its own code uses, earlier statements' triggers may use more
		call = schema.AuditTriggers()
	}
	j.queueOwn(guardPart, j.backend.OwnPortal(), call)
	j.auditOpen, j.auditedPortal = true, portal
}

// breaksAudit is true of a step that is not about the portal for which a window is open.
func (j queuing) breaksAudit(step *wire.Step) bool {
	return step.Portal != j.auditedPortal || step.Op != wire.DescribePortal && step.Op != wire.Execute && step.Op < wire.Copy
}

// noteTracedDDL comes before a statement of DDL, whose commands the shard audits by itself.
func (j queuing) noteTracedDDL(flags wire.StepFlags) {
	if flags&wire.ReadsAtHand != 0 {
		j.queueOwn(guardPart, j.backend.OwnPortal(), schema.NoteTracedDDL())
	}
}

// endAudit comes after any watch has ended.
func (j queuing) endAudit() {
	if j.auditOpen && j.ok() {
		if j.Catalog != j.catalog { // what another session's DDL has changed is a reason to try again
			j.queueOwn(watchPart, j.backend.OwnPortal(), schema.Check(j.catalog))
		}
		j.queueOwn(guardPart, j.backend.OwnPortal(), schema.EndAudit())
		if j.firesAll {
			j.queueOwn(guardPart, j.backend.OwnPortal(), schema.NoteFiredAll())
		}
	}
	j.auditOpen, j.firesAll = false, false
}
