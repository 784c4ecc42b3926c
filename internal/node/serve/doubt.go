package serve

import (
	"slices"

	"zoneproof/internal/footprint"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/wire"
)

// rowErrors are the classes of error that the contents of a row can cause.
var rowErrors = []string{"21", "22", "23", "P0"}

// blameDoubt replaces a statement's error if it may have read a copy that a vouch has left behind.
// No check follows a statement that fails, and its locks are gone.
func (j *job) blameDoubt() {
	s, code := j.server, j.failure.Code
	if j.refusal != nil || !slices.Contains(rowErrors, code[:min(len(code), 2)]) || j.steady() != nil || !s.migrated(j.duty) {
		return
	}
	marks, err := withOwn(s.own, j.duty, schema.DoubtedTables)
	doubted := footprint.Affected{Catalog: j.Catalog, Marks: marks}
	switch {
	case err != nil:
		j.refuse(wire.Aborted, "the shard's PostgreSQL does not answer")
	case len(marks) > 0 && doubted.Includes(&j.Footprint.Tables):
		cause := j.failure.Message
		j.failure = newError(featureNotSupported, "a vouch may have lost writes to a reference table, which may be why the statement failed",
			"Compare the copies of each that zoneproof status names, with zoneproof.reference_table.")
		j.failure.Detail = cause
	}
}
