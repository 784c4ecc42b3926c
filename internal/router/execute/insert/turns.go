package insert

import (
	"strconv"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/terse"
)

// PostgreSQL fires AFTER triggers in the order of the rows, and what they draw tells that order. So the shards take turns, where that is safe.
// Each turn takes a round trip, while the statement holds its rows' locks. One that would need too many takes none.
const (
	maxTurns = 200
	// maxListedKeys bounds the rows of a query.
	maxListedKeys = 10_000
)

// findTurns returns nil if each shard is to fire all its triggers at once.
func (in *insertion) findTurns() ([]plan.Turn, error) {
	at, s := in.place, in.s
	// After DDL, no other backend can keep a sequence level.
	if len(at.Shards) < 2 || in.plan.Logging() == nil || s.Tx.DDL() {
		return nil, nil
	}
	rows := at.Rows
	if query := in.plan.HashesQuery(in.steps[0].SQL, maxListedKeys+1); query != nil {
		hashes, err := in.askSource(in.drawer(), query)
		if err != nil || len(hashes) > maxListedKeys {
			return nil, err
		}
		rows = nil
		for _, row := range hashes {
			const digits = 16
			if len(row[0]) < digits { // a NULL, which is to be rejected
				return nil, nil
			}
			hash, _ := strconv.ParseUint(string(row[0][:digits]), 16, 64) // the query's own text encoded it
			rows = append(rows, at.Basis.Map.ShardOf(hash))
		}
	}
	turns := plan.TurnsOf(rows)
	if len(turns) < 2 || len(turns) > maxTurns {
		return nil, nil
	}
	safe, err := in.askFirst(in.drawer(), &plan.Share{SQL: in.plan.Logging().SafetyQuery()})
	if err != nil {
		return nil, err
	}
	return terse.Choose(string(safe[0][0]) == "t", turns, nil), nil
}
