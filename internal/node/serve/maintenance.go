package serve

import (
	"strings"

	"zoneproof/internal/node/schema"
)

// confineMaintenance comes before VACUUM and its like. They run the functions of indexes, and commit
// with no seal. But they work in read-only transactions, where those functions can change nothing.
// Only a concurrent build or drop of an index does not.
func (j *job) confineMaintenance() {
	for i := range j.Steps {
		if strings.Contains(strings.ToLower(j.Steps[i].SQL), "concurrently") {
			return
		}
	}
	j.queueOwn(ownPart, "", schema.Call{SQL: "SET default_transaction_read_only = on"})
	j.exchange(ownPart) // the statement must begin its own transaction
}
