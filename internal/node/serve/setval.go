package serve

import "zoneproof/internal/wire"

// No rollback undoes a setval. So a request that may have called it must not pass for one that left no trace (rule 12).

// noteSetval is told whether the step at hand may call it. None can on a replica.
func (j *job) noteSetval(may bool) { j.mayHaveSet = j.mayHaveSet || may && !j.onReplica() }

// refusedAs returns the outcome of a refusal. A router would start over after either of these two.
func (j *job) refusedAs() wire.Outcome {
	if outcome := j.refusal.outcome; !j.mayHaveSet || outcome != wire.WrongCatalog && outcome != wire.WrongMap {
		return outcome
	}
	return wire.Aborted
}

// checkBeforeSetval finds a stale catalog while the request can still start over, as when it has just waited for DDL to commit.
func (j arrival) checkBeforeSetval() {
	if !j.first || !j.ok() || j.onReplica() || flagsOf(j.Steps)&wire.CallsSetval == 0 {
		return
	}
	switch version, err := j.server.readVersion(j.duty); {
	case err != nil:
		j.refuse(wire.Aborted, reasonSilent)
	case version != j.Catalog && !j.joinsBlock():
		j.server.kick()
		j.refuse(wire.WrongCatalog, reasonCatalog)
	}
}
