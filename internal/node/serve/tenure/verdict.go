package tenure

import "zoneproof/internal/owners"

// Verdict says whether a request may run.
type Verdict int

const (
	// Sound says that the shard has just those of its rows that its router thinks.
	Sound Verdict = iota
	// Moved says that its router lacks a step which concerns it.
	Moved
	// Early says that the shard lacks a step which its router knows of.
	Early
	// Outdated says that its transaction's snapshot may be older than such a step.
	Outdated
	// Doubted says that a vouch may have lost a step, and that no router has yet compared the maps (rule 35).
	Doubted
)

// Judge comes before a request runs. Its transaction's snapshot, if that lasts, is of the tenure began or a later one.
func Judge(h *owners.History, r *owners.Routing, began owners.Tenure, onPrimary bool) Verdict {
	switch {
	case h.Doubted && r.Tenure > h.Tenure():
		return Doubted
	// The loss may include every sign that rows have moved. A request with no count rests on no map.
	case h.Waits && (r.Shards > 0 || h.Map.Moved()):
		return Doubted
	case r.Use&owners.Lasting != 0 && r.Use&owners.Whichever != 0 && began < h.Tenure(): // its code may compute any key
		return Outdated
	case h.Outgrew(r):
		return Moved
	case r.Use&owners.Named == 0:
		return Sound
	case h.Moved(&r.Rows, r.Tenure):
		return Moved
	case r.Use&owners.Lasting != 0 && h.Moved(&r.Rows, began):
		return Outdated
	case r.Tenure <= h.Tenure():
		return Sound
	case onPrimary && r.Hashes.First == r.Hashes.Last && h.Owns(r.Hashes.First):
		return Sound // a primary lacks one step at most, and the key is here both before and after it
	}
	return Early
}
