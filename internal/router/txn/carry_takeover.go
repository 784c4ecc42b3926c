package txn

import (
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/resume"
	"zoneproof/internal/wire"
)

// ErrRouterLost ends a transaction that was open on another router.
var ErrRouterLost = pgmsg.AsPgError(errors.New("its session has moved to another router"))

// lostShard stands for those of a transaction that was another router's.
const lostShard = -1

// Restore gives a new session the transaction of a bookmark.
func (c *Carried) Restore(state resume.State) {
	co, now := c.co, time.Now()
	c.told, co.heard = state, heard{latest: now, earlier: now}
	c.round.acted = state.Flags.Has(resume.Interrupted) // so no commit of this router amends it, and gets its Answer
	c.round.interrupted = c.round.acted
	co.AdoptFloor(state.Floor)
	tx := &co.Tx
	tx.explicit = state.Flags.Has(resume.Explicit)
	if tx.explicit {
		tx.modes, tx.chained = checkedModes(state.Modes), checkedModes(state.Chained)
		tx.opening = tx.modes
	}
	c.lost = state.Flags.Has(resume.Used)
	if c.lost {
		tx.parts = append(tx.parts, &part{shard: lostShard, over: true, lost: ErrRouterLost, wrote: state.Flags.Has(resume.Wrote)})
		tx.failed = tx.explicit && state.Flags.Has(resume.Failed)
	}
}

// checkedModes drops those that no client could have set.
func checkedModes(modes resume.Modes) plan.Modes {
	if !slices.Contains([]string{"", "read uncommitted", "read committed", repeatableRead, serializable}, modes.Isolation) {
		return plan.Modes{}
	}
	return plan.Modes(modes)
}

// CheckMoved fails the statements of a transaction that was another router's.
func (s *State) CheckMoved() error {
	if s.carried != nil && s.carried.lost {
		return ErrRouterLost
	}
	return nil
}

// Arrived says when the running round came to another router. Nobody knows for how much of the time since it has run,
// and for how much it has waited. So all counts where it must wait for a primary (rule 13), but it gets some time elsewhere.
func (c *Carried) Arrived(at time.Time) {
	if c.round.arrived = at; c.lost && c.co.seniority.opening != 0 {
		c.co.seniority.born = at // it began no later
	}
	c.co.Waiting.cover(time.Now().Add(-min(time.Since(at), fleet.MaxWait/2)))
}

// beforeWait comes before a request waits for a shard's primary, and may make it older.
func (c *Carried) beforeWait(shard int, arrived *time.Time) {
	if c != nil && !c.round.arrived.IsZero() && c.round.arrived.Before(*arrived) && !c.co.fleet.Shard(shard).Admitting {
		*arrived = c.round.arrived
	}
}

// Inquire returns the fate of the restored bookmark's commit, which can then no longer change.
func (c *Carried) Inquire(positions []byte) resume.Verdict {
	co := c.co
	co.Interrupt.Watch()
	defer co.Waiting.End(co.Waiting.Begin())
	arrived := co.arrival()
	for shard := range co.View.Map().Shards() {
		if c.told.Commit.Shard == shard || c.told.Commit.Shard == resume.AnyShard {
			c.beforeWait(shard, &arrived)
		}
	}
	ctx, cancel := fleet.Doubt(co.Interrupt.life, arrived)
	defer cancel()
	var verdict resume.Verdict
	var err error
	if co.Catalog().Version < c.told.Catalog { // the commit may be on a shard that only its own catalog counts (rule 36)
		_, err = co.fleet.CountShards(ctx, co.AvailableShard(0), wire.ReadMap{})
	}
	if err == nil {
		verdict = co.inquiries.Find(ctx, c.told.Commit, positions, co.View.Map().Shards())
	}
	c.round.fenced = verdict.Fate == wire.NotApplied && c.told.Commit.Shard == resume.AnyShard
	if verdict.Fate != wire.NotApplied {
		c.round.flags |= resume.Unknown
	}
	if verdict.Fate == wire.Applied {
		co.token.Cover(verdict.Shard, verdict.Durable)
	}
	return verdict
}

// Chain opens the block that another router's COMMIT AND CHAIN has, if the restored bookmark names one.
func (c *Carried) Chain() {
	if tx, modes := &c.co.Tx, checkedModes(c.told.Chained); modes != (plan.Modes{}) {
		tx.explicit, tx.opening, tx.modes, tx.chained = true, modes, modes, modes
	}
}

// Forget drops the restored transaction.
func (c *Carried) Forget() { c.co.endTransaction(false) }

// Repeat comes before a round that another router has committed. The round runs only to give the
// router's own answers and to change the session. Its one request is not sent, and gets the output that was kept.
func (c *Carried) Repeat(applied resume.Verdict) {
	c.co.Tx.abandon()
	c.lost, c.round.applied = false, &applied
}

// Repeating reports whether that round has yet to give its output. No error may then say that it was not applied.
func (s *State) Repeating() bool { return s.carried != nil && s.carried.round.applied != nil }

// repeats reports whether a request must not be sent for that reason.
func (c *Carried) repeats(x *exchange) bool {
	return c != nil && c.round.applied != nil && (c.co.Tx.part(x.part.shard) == x.part || x.request.End == wire.Commit)
}

var errRepeated = errors.New("another router has run the request")

// repeat takes the place of such a request's attempt.
func (c *Carried) repeat(x *exchange) (again bool, err error) {
	co, applied, own := c.co, c.round.applied, x.request.Steps[x.owed:]
	if x.request.End != wire.Commit || x != &co.pipeline.exchange || wire.StepCount(len(own)) != applied.Shape.Steps {
		return false, pgmsg.ErrResultLost
	}
	x.owed, x.part.shard = int(applied.Shape.Owed), applied.Shard
	x.request.Steps = append(make([]wire.Step, x.owed), own...)
	if x.deliver(applied.Output); !x.answered() || x.untyped != nil {
		return false, pgmsg.ErrResultLost
	}
	c.hear(applied.Shard, &wire.Reply{Durable: applied.Durable})
	co.HearTime(&wire.Reply{Time: applied.Time}, time.Time{}, time.Now()) // nobody knows how long ago it was sent
	co.recoverLevels(applied.Shard, own)
	c.round.applied = nil
	return false, nil
}

// committed comes as a commit succeeds. One that was repeated has then had all its output, unless it took another course.
func (c *Carried) committed() error {
	if c == nil || c.round.applied == nil {
		return nil
	}
	if c.round.applied.Shape.Steps != 0 {
		return pgmsg.ErrResultLost
	}
	c.round.applied = nil
	return nil
}

// blame replaces an error that comes of the move.
func (c *Carried) blame(e *pgconn.PgError) *pgconn.PgError {
	switch {
	case c == nil:
	case c.round.applied != nil:
		c.round.applied, c.co.Tx.ending = nil, true
		return pgmsg.ErrResultLost
	case c.lost && e.Code != pgmsg.CodeFailedTransaction && e.Code != pgmsg.CodeUnknownOutcome: // such as that a portal is missing
		return ErrRouterLost
	}
	return e
}
