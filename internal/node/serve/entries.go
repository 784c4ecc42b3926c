package serve

import (
	"fmt"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/wire"
)

// A transaction commits or prepares only once every indexed value that it has stored has a
// durable entry (rule 21). PostgreSQL reports the values, and the router writes the entries.

const (
	// maxNeeded bounds the entries that one transaction may need, at some 40 bytes each.
	maxNeeded = 4 << 20
	// maxHinted is how many of them a reply tells of before the commit.
	maxHinted = 64
	// maxAsked is how many a pause asks for.
	maxAsked = 16 * wire.MaxEntries
)

var tooManyEntriesError = newError(programLimitExceeded, fmt.Sprintf("a transaction can store at most %d indexed values on one shard", maxNeeded),
	"Split it into smaller transactions, or create the global index after loading the rows.")

// needs has the least date of each entry that a transaction needs. A rollback to a savepoint
// takes none back, since an entry too many does no harm.
type needs struct {
	entries  map[wire.Value]wire.Date
	overflow bool
	// obligations counts those that it has reported.
	obligations uint64
}

// takeEntry notes what a notice reports.
func (j answers) takeEntry(e wire.Entry) {
	n := &j.needs
	if n.overflow = n.overflow || len(n.entries) >= maxNeeded; n.overflow || j.ended {
		return
	}
	if n.entries == nil {
		n.entries = map[wire.Value]wire.Date{}
	}
	if n.entries[e.Value] = max(n.entries[e.Value], e.Date); len(j.hinted) < maxHinted {
		j.hinted = append(j.hinted, e)
	}
}

// indexing errs towards there being indexes, while the node has not read the request's catalog.
func (j *job) indexing() schema.Indexing {
	if j.onReplica() {
		return schema.Indexing{}
	}
	if judge := j.server.judges.current.Load(); judge != nil && judge.catalog == j.Catalog && j.catalog == j.Catalog && !j.changedDDL {
		return judge.indexing
	}
	return schema.Indexing{Exists: true, Deferred: true, RunsCode: true}
}

// finishWrites runs the steps that are queued, and learns whether the commit itself could need an entry.
func (j *job) finishWrites() {
	if j.needsReset && j.indexing().Deferred {
		if j.backend.Pending() { // the client's errors must keep their order, and the steps their own Sync
			if j.exchange(stepPart); !j.ok() {
				return
			}
		}
		j.queueOwn(guardPart, "", schema.PlanWaitForEntries())
	}
	if j.backend.Pending() {
		j.exchange(stepPart)
	}
	j.checkDrawn()
	j.suspectTangle()
}

// endWithEntries ends a transaction whose steps have run, once it has their entries.
func (j *job) endWithEntries(end func()) {
	switch {
	case !j.ok() || !j.mayCommit():
	case j.awaitsEntries:
		commitLock(j).shutFor(end)
	default:
		end()
	}
}

// releaseCommit follows the notice by which a commit says that all its triggers have run.
func (j answers) releaseCommit() { commitLock(j.job).open(j.mayCommit()) }

func (j *job) mayCommit() bool {
	j.refuseTangled()
	return j.ok() && j.secureEntries()
}

func commitLock(j *job) pauseLock { return pauseLock{j, schema.CommitPause(j.backend.PID())} }

// secureEntries has the router write the entries that it has not listed as durable. It reports
// whether the transaction may commit.
func (j *job) secureEntries() bool {
	j.untold.requireMet(j)
	needed := j.needs.entries
	for _, e := range j.Entries {
		if e.Date >= needed[e.Value] {
			delete(needed, e.Value)
		}
	}
	if j.needs.overflow {
		j.fail(tooManyEntriesError)
	}
	for len(needed) > 0 && j.ok() {
		p := j.parcel(nil, wire.More)
		for value, date := range needed {
			delete(needed, value)
			if p.Entries = append(p.Entries, wire.Entry{Value: value, Date: date}); len(p.Entries) == maxAsked {
				break
			}
		}
		p.provisional = true // no client sees it
		if !j.ask(p, true) && j.ok() {
			j.refuse(wire.Aborted, "a shard that keeps part of a global index does not answer")
		}
	}
	return j.ok()
}
