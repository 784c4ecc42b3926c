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

// with counts even a key that there is no room for, so that the transaction can never commit.
func (u *obligations) with(o wire.Obligation) *obligations {
	if u == nil {
		u = new(obligations)
	}
	u.count++
	if u.bytes += o.Bytes(); u.bytes <= wire.MaxObligationBytes {
		u.list = append(u.list, o)
	}
	return u
}

// tell follows a request's steps. It returns those for the last reply, and sends ahead those that would make that too large.
func (u *obligations) tell(j *job) (last []wire.Obligation) {
	if u == nil {
		return nil
	}
	switch j.needs.obligations += u.count; {
	case !j.TakesObligations:
		j.fail(unmetObligationsError)
		return nil
	case u.bytes > wire.MaxObligationBytes:
		j.fail(tooManyObligationsError)
		return nil
	}
	first, bytes := 0, 0
	for i, o := range u.list {
		if bytes += o.Bytes(); bytes > obligationPartBytes && j.End == wire.Stay {
			p := j.parcel(nil, wire.More)
			p.Obligations, p.provisional = u.list[first:i+1], true // no client sees it
			j.release(p)
			first, bytes = i+1, 0
		}
	}
	return u.list[first:]
}

// requireMet comes before a commit or a prepare.
func (u *obligations) requireMet(j *job) {
	reported := j.needs.obligations
	if u != nil {
		reported += u.count
	}
	if reported != j.ObligationsMet {
		j.fail(unmetObligationsError)
	}
}
