package serve

import (
	"time"

	"zoneproof/internal/wire"
)

const (
	catchUpPatience = time.Second
	catchUpInterval = time.Millisecond
)

// joinsBlock is true of a first request that a router may be unable to send again,
// since its statement also runs on shards where the transaction was open before.
// Like a later request, it is refused only for DDL that concerns it.
func (st *stream) joinsBlock() bool { return st.open.Scope == wire.ManyShards && st.open.Begin != "" }

// awaitCatalog holds a request that was routed by a catalog which other shards have
// committed, and this one is about to. Run too soon, it would cost a backend.
func (j arrival) awaitCatalog() {
	if len(j.Steps) == 0 || j.Catalog <= max(j.catalog, j.server.version.Load()) {
		return
	}
	j.server.kick() // a replica learns of it only by asking
	patience := catchUpPatience
	if j.first && j.onReplica() && !j.joinsBlock() {
		patience = replayPatience // the primary can have it
	}
	for deadline := time.Now().Add(patience); j.Catalog > j.server.version.Load() && time.Now().Before(deadline); {
		if j.abortReason() != "" {
			return
		}
		time.Sleep(catchUpInterval)
	}
}
