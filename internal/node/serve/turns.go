package serve

import (
	"hash/maphash"
	"slices"
	"strings"

	"zoneproof/internal/owners"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

// runInTurn runs a job. One that writes and then waits for its client first takes
// its turn among those that have the same statements and values, and so want the same rows.
func (st *stream) runInTurn(j *job) {
	st.server.rehearsals.tally.Sample(st.open.Role, j.Steps, shapeOf)
	if st.place != nil && !j.first && slices.ContainsFunc(j.Steps, setsLockTimeout) {
		st.place.NoteTimeout()
	}
	switch id := turnOf(j); {
	case st.place == nil:
	case id != 0 && id != st.turn && st.mayWait():
		st.turn = id // it holds those rows from now on
		st.timed(&st.server.meters.turn, func() {
			if st.place.Run(id, st.wake) != nil {
				j.refuse(terse.Choose(j.first, wire.Overloaded, wire.Aborted), "the row is overloaded, and its queue is filling the shard's backends")
			}
		})
	case !j.first:
		_ = st.place.Run(0, nil) // only a row refuses
	}
	if j.commits.Run(j.Request, work{j}, j.runTimed); j.first && st.place != nil && j.timedOut() {
		st.place.TimedOut()
	}
	if j.End == wire.Prepare && j.ended && st.place != nil {
		st.place.NotePrepared()
	}
}

// setsLockTimeout relies on routers, which write a setting's name in lower case.
func setsLockTimeout(step wire.Step) bool { return strings.Contains(step.SQL, "lock_timeout") }

func turnOf(j *job) uint64 {
	if !j.ok() || j.End != wire.Stay || j.open.Scope != wire.OneKey || flagsOf(j.Steps)&wire.Writes == 0 {
		return 0
	}
	var id maphash.Hash
	id.SetSeed(hashSeed)
	for i := range j.Steps {
		_, _ = id.WriteString(j.Steps[i].Gist()) // neither ever fails
		_, _ = id.Write(j.Steps[i].Values)
	}
	if named := j.Routing.Hashes; j.Routing.Use&owners.Named != 0 && named.First == named.Last { // which need not be its transaction's first key
		return id.Sum64() ^ named.First
	}
	return id.Sum64() ^ j.open.Key
}

// mayWait clears wake, which then yields only for a later abort or cancel.
func (st *stream) mayWait() bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	select {
	case <-st.wake:
	default:
	}
	return st.aborted == "" && !st.canceled
}
