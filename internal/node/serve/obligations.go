package serve

import (
	"fmt"

	"zoneproof/internal/wire"
)

// A transaction commits or prepares only once its router has met every obligation that PostgreSQL has reported (rule 37).

// obligationPartBytes bounds those of one reply.
const obligationPartBytes = 1 << 20

var (
	tooManyObligationsError = newError(programLimitExceeded,
		fmt.Sprintf("a statement can change at most %d MiB of keys whose constraints span shards", wire.MaxObligationBytes>>20), "Split it into smaller statements.")
	unmetObligationsError = newError("0A000", "a write would escape a constraint that spans shards",
		"Write that table by name, not through dynamic SQL, a cursor or a deferred trigger.")
)

// obligations are those of a request that the router has yet to hear of.
type obligations struct {
	list  []wire.Obligation
	count uint64
	bytes int
}

// takeObligation counts even a key that there is no room for, so that the transaction can never commit.
func (j *job) takeObligation(o wire.Obligation) {
	j.untold.count++
	if j.untold.bytes += o.Bytes(); j.untold.bytes <= wire.MaxObligationBytes {
		j.untold.list = append(j.untold.list, o)
	}
}

// tellObligations follows a request's steps. It sends ahead those that would make the last reply too large.
func (j *job) tellObligations() {
	if j.untold.count == 0 {
		return
	}
	if j.needs.obligations += j.untold.count; !j.TakesObligations {
		j.untold.list = nil
		j.fail(unmetObligationsError)
	} else if j.untold.bytes > wire.MaxObligationBytes {
		j.untold.list = nil
		j.fail(tooManyObligationsError)
	}
	first, bytes := 0, 0
	for i, o := range j.untold.list {
		if bytes += o.Bytes(); bytes > obligationPartBytes && j.End == wire.Stay {
			p := j.parcel(nil, wire.More)
			p.Obligations, p.provisional = j.untold.list[first:i+1], true // no client sees it
			j.release(p)
			first, bytes = i+1, 0
		}
	}
	j.untold.list = j.untold.list[first:]
}

// requireObligationsMet comes before a commit or a prepare.
func (j *job) requireObligationsMet() {
	if j.needs.obligations+j.untold.count != j.ObligationsMet {
		j.fail(unmetObligationsError)
	}
}
