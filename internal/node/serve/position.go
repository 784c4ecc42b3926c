package serve

import (
	"zoneproof/internal/footprint"
	"zoneproof/internal/wire"
)

// asksOnlyPosition is true of the request by which a token catches up (rule 4). It waits for prepared
// parts and for their ends to be durable, and so needs no place or backend.
func (j *job) asksOnlyPosition() bool {
	return len(j.Steps) == 0 && j.first && j.End == wire.Rollback && j.open.Begin == "" && !j.onReplica() &&
		j.Cut == nil && j.Footprint == footprint.Everything
}
