package audit

import (
	"slices"
	"time"
)

// checkLookups judges the results that should hold all of one request's parcels, or none yet.
func (c *checker) checkLookups() {
	firstSeen := map[int64]time.Duration{}
	c.eachLookup(func(_ *Request, result Result) {
		if at, seen := firstSeen[result.ParcelsOf]; len(result.Rows) > 0 && !result.Replica && (!seen || result.End < at) {
			firstSeen[result.ParcelsOf] = result.End
		}
	})
	c.eachLookup(func(r *Request, result Result) {
		at, seen := firstSeen[result.ParcelsOf]
		if promise := c.judgeLookup(result, seen && at < result.Start); promise != "" {
			c.broken(promise, "%v found %+v, of the parcels %+v of %v", r, result.Rows, c.applied[result.ParcelsOf], c.requests[result.ParcelsOf])
		}
	})
}

func (c *checker) eachLookup(visit func(*Request, Result)) {
	for _, r := range c.Requests {
		for _, result := range r.Results {
			if result.ParcelsOf != 0 {
				visit(r, result)
			}
		}
	}
}

// judgeLookup returns the promise that a result breaks, if any.
func (c *checker) judgeLookup(result Result, seenBefore bool) Promise {
	stored, writer := c.applied[result.ParcelsOf], c.requests[result.ParcelsOf]
	acknowledgedBy := func(t time.Duration) bool { return writer.Outcome == Committed && writer.End < t }
	switch {
	case len(result.Rows) > len(stored) || slices.ContainsFunc(result.Rows, func(row Row) bool { return !slices.Contains(stored, row) }):
		return TrueRows
	case len(result.Rows) == len(stored):
	case result.TokenOf == result.ParcelsOf:
		return Token
	case result.Replica:
		if acknowledgedBy(result.Start - stalenessLimit) {
			return Fresh
		}
	case len(result.Rows) > 0:
		return OneMoment
	case seenBefore || acknowledgedBy(result.Start):
		return Linearizable
	}
	return ""
}
