package txn

import (
	"context"
	"errors"
	"slices"

	"zoneproof/internal/router/resume"
	"zoneproof/internal/wire"
)

// maxEvictions bounds those that a door can ask for with one session.
const maxEvictions = 8

var errNotEvicted = errors.New("its shard has not ended what the session began on another router")

// Evict frees the locks that the session has taken through the restored bookmark's router.
func (c *Carried) Evict() {
	if claim := c.told.Commit.Claim; !c.round.fenced && claim != (wire.Claim{}) {
		c.evict(claim)
	}
}

func (c *Carried) evict(claim wire.Claim) {
	c.evictions = append(c.evictions, c.co.inquiries.Evict(claim, c.co.View.Map().Shards()))
}

// Reclaim returns the restored bookmark's state with this router's claim, so that a third could evict this one too.
// The other router's round must be known never to commit.
func (c *Carried) Reclaim() resume.State {
	c.told.Commit = resume.Commit{Claim: c.claim, Shard: resume.AnyShard}
	return c.told
}

// evictedClaims lists those of the evictions that are still under way, the latest first.
func (c *Carried) evictedClaims() (claims []byte) {
	c.evictions = slices.DeleteFunc(c.evictions, (*resume.Eviction).Over)
	for _, e := range slices.Backward(c.evictions) {
		claims = append(claims, e.Claim[:]...)
	}
	return claims
}

// awaitEvictions keeps a request from meeting its own session's old locks, which it might skip or fail for.
func (c *Carried) awaitEvictions(x *exchange) error {
	if c == nil || len(c.evictions) == 0 || len(x.request.Steps) == 0 || !c.mayLock(x) {
		return nil
	}
	ctx, cancel := context.WithDeadlineCause(x.ctx, x.ticket.Deadline(), errNotEvicted)
	defer cancel()
	defer c.co.Waiting.End(c.co.Waiting.Begin())
	for _, e := range c.evictions {
		if err := e.Await(ctx, x.part.shard); err != nil {
			return err
		}
	}
	return nil
}
