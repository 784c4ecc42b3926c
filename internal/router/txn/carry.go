package txn

import (
	"cmp"
	"crypto/rand"
	"errors"
	"math"
	"time"

	"zoneproof/internal/footprint"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/resume"
	"zoneproof/internal/wire"
)

// staleSince is the age at which a bookmark's position would make a search long.
const staleSince = time.Second

var errNoDoor = errors.New("its door does not answer")

// Carrier is the session's side of a door.
type Carrier interface {
	// Amend changes the state of the last bookmark.
	Amend(state resume.State)
	// Announce leaves a bookmark in the middle of a round, whose output so far stays back. If the
	// commit's own output, the tail, is known, that has an Answer. Otherwise the tail is nil.
	Announce(state resume.State, tail []byte)
	// Await returns once the door has the last bookmark, and fails if the session has left.
	Await() error
	// Bookmarked is no later than when the last bookmark was sent, and positioned than when the positions before it were read.
	Bookmarked() (bookmarked, positioned time.Time)
}

// Carried keeps rule 12 for a session behind a door: nothing commits that another router could not find and
// fence from the door's last bookmark. Its hooks do nothing if it is nil. journal/decisions/door.md has the proof.
type Carried struct {
	co      *Coordinator
	carrier Carrier
	// claim is the transaction's, and claimed says that a request has had it.
	claim   wire.Claim
	claimed bool
	// told is the state of the last bookmark that came between rounds.
	told resume.State
	// used says that the transaction has made a request. Lost says that it was another router's, and so is void.
	used, lost bool
	round      carriedRound
	kept       keeping
	// evictions are those of the session's earlier routers that are not known to be over.
	evictions []*resume.Eviction
}

// carriedRound is what has happened since told.
type carriedRound struct {
	// acted says that running the round again would not give its output.
	acted bool
	// interrupted says that the door has had a bookmark from the middle of it.
	interrupted bool
	// flags are Committing and Unknown.
	flags  resume.Flags
	commit resume.Commit
	part   *part
	// finishing is the COMMIT that is running.
	finishing *plan.Plan
	// applied is another router's commit of this round, until its output has been passed on.
	applied *resume.Verdict
	// fenced says that every shard has ended what that router had open.
	fenced bool
	// arrived is when the round came to that router, or zero.
	arrived time.Time
}

// Carry makes the session one that can move.
func (co *Coordinator) Carry(carrier Carrier) *Carried {
	co.carried = &Carried{co: co, carrier: carrier}
	_, _ = rand.Read(co.carried.claim[:]) // it never fails
	return co.carried
}

// AtRest returns the state for a bookmark between rounds. Bound says that the client has a portal.
func (c *Carried) AtRest(bound bool) resume.State {
	tx := &c.co.Tx
	c.told = c.inTransaction(bound)
	if c.round.applied != nil { // the other router went on without a rest, and only this one knows of its commit
		c.told.Flags |= resume.Interrupted | resume.Unknown
		return c.told
	}
	c.told.Commit = resume.Commit{Claim: c.claim, Shard: resume.AnyShard}
	for _, p := range tx.parts {
		if p.wrote && p.stream != nil && !p.stream.OnReplica() {
			c.told.Commit.Shard, c.told.Commit.Since = p.shard, p.stream.Since()
		}
	}
	c.round = carriedRound{acted: bound || tx.Rescuable() || len(tx.channels) > 0 || c.co.Config.Save() != c.co.Config.AtBegin()} // no bookmark has these
	return c.told
}

// InRound returns the state for a bookmark in the middle of one.
func (c *Carried) InRound() resume.State { return c.interrupted(c.inTransaction(true)) }

func (c *Carried) interrupted(state resume.State) resume.State {
	c.round.acted, c.round.interrupted = true, true
	state.Flags |= resume.Interrupted | c.round.flags | resume.Unknown.If(c.round.applied != nil)
	state.Commit = cmp.Or(c.round.commit, resume.Commit{Claim: c.claim, Shard: resume.AnyShard})
	return state
}

func (c *Carried) betweenTransactions() resume.State {
	return resume.State{Flags: resume.Unreported.If(c.co.Config.Unreported()), Catalog: c.co.Catalog().Version, Floor: c.co.CarriedFloor()}
}

func (c *Carried) inTransaction(bound bool) resume.State {
	co, state := c.co, c.betweenTransactions()
	tx := &co.Tx
	used := bound || c.used || c.lost || tx.failed || tx.early.taken || tx.mayWrite || tx.onlyReads || len(tx.setup) > 0 || len(tx.channels) > 0 ||
		co.Config.Save() != co.Config.AtBegin() || !tx.explicit && tx.modes != plan.Modes{}
	state.Flags |= resume.Explicit.If(tx.explicit) | resume.Failed.If(tx.failed) | resume.Used.If(used)
	for _, p := range tx.parts {
		state.Flags |= resume.Wrote.If(p.wrote)
	}
	state.Modes, state.Chained = resume.Modes(tx.modes), resume.Modes(tx.chained)
	if len(tx.savepoints) > 0 {
		state.Chained = resume.Modes(tx.savepoints[0].modes)
	}
	return state
}

// beforeSend comes before each attempt of a request, which must not be sent if it fails.
func (c *Carried) beforeSend(x *exchange) error {
	if c == nil {
		return nil
	}
	tx, p, round := &c.co.Tx, x.part, &c.round
	if x.has(wire.Maintenance) {
		return c.Announce()
	}
	if x.lasting {
		if err := c.beforeLasting(); err != nil {
			return err
		}
	}
	writes := c.mayLock(x)
	if tx.part(p.shard) != p {
		if writes {
			p.stream.Claim(c.claim, 0) // the holder of the session's locks never commits
		}
		return nil
	}
	c.used = true
	var learned time.Time
	if writes || x.request.End == wire.Stay && !p.stream.OnReplica() { // a read keeps its tables' locks too
		c.claimed, learned = true, p.stream.Claim(c.claim, uint8(x.owed))
	}
	if !writes || x.request.End != wire.Commit {
		round.acted = true
		return nil
	}
	if learned.IsZero() || round.flags.Has(resume.Unknown) || c.followsACommit(p) {
		return c.Announce()
	}
	round.flags, round.part, round.commit = resume.Committing, p, resume.Commit{Claim: c.claim, Shard: p.shard, Since: p.stream.Since()}
	bare := len(x.request.Steps) == x.owed
	switch {
	case round.acted || x.owed > math.MaxUint8 || !bare && x != &c.co.pipeline.exchange:
		c.announce(bare)
	case !c.covers(x, learned):
		c.told.Commit, c.told.Catalog = round.commit, x.request.Catalog
		c.carrier.Amend(c.told)
	}
	return c.carrier.Await()
}

// beforeLasting leaves a bookmark from which no other router runs the round again, unless to repeat the answers of its commit.
func (c *Carried) beforeLasting() error {
	switch {
	case c.round.interrupted:
		c.announce(false)
	case c.told.Flags.Has(resume.Lasting):
		return nil
	default:
		c.told.Flags |= resume.Lasting
		c.carrier.Amend(c.told)
	}
	return c.carrier.Await()
}

// mayLock reports whether a request may write or lock anything for the client.
func (c *Carried) mayLock(x *exchange) bool {
	tx, p := &c.co.Tx, x.part
	if tx.part(p.shard) != p {
		return x.request.Footprint == footprint.SessionLocks
	}
	return (tx.mayWrite || p.wrote || x.has(wire.Writes|wire.DDL)) && !p.stream.OnReplica()
}

// followsACommit reports whether another part may have committed in this round. One that a stale catalog made run again has not.
func (c *Carried) followsACommit(p *part) bool {
	earlier := c.round.part
	return earlier != nil && earlier != p && (!earlier.traceless || c.round.commit.Claim != c.claim)
}

// covers reports whether the last bookmark would lead another router to a commit, whose epoch and generation were learned at some time.
func (c *Carried) covers(x *exchange, learned time.Time) bool {
	bookmarked, positioned := c.carrier.Bookmarked()
	switch told := c.told.Commit; {
	case told.Claim != c.claim || c.told.Catalog != x.request.Catalog:
		return false
	case told.Shard == resume.AnyShard:
		return learned.Before(positioned)
	default:
		return told.Shard == x.part.shard && learned.Before(bookmarked) && x.started.Sub(bookmarked) < staleSince
	}
}

// announce leaves a bookmark from which the transaction ends, whatever became of its commit. A block that
// is not committing stays, and fails, or the statements that its client has sent ahead would each commit.
func (c *Carried) announce(answered bool) {
	var tail []byte
	state, commit := c.betweenTransactions(), c.round.finishing
	switch {
	case commit == nil && c.co.Tx.explicit:
		state = c.inTransaction(true)
	case !answered:
	case commit == nil:
		tail = []byte{}
	case commit.Chain:
		tail, state.Chained = commitTag, resume.Modes(c.co.modes())
	default:
		tail = commitTag
	}
	c.carrier.Announce(c.interrupted(state), tail)
}

// Announce comes before something whose outcome no other router could find.
func (c *Carried) Announce() error {
	c.doubt()
	return c.await()
}

// WarnDoor comes before an operator's command, which leaves no tag, so that no other router runs it again.
func (s *State) WarnDoor() error { return s.carried.Announce() }

// doubt and await are the halves of Announce.
func (c *Carried) doubt() {
	if c != nil {
		c.round.flags |= resume.Unknown
		c.announce(false)
	}
}

func (c *Carried) await() error {
	if c == nil {
		return nil
	}
	return c.carrier.Await()
}

// beforeCredit follows a part of a request's output. A node keeps only the rest with the tag, and commits only once this part is credited.
func (c *Carried) beforeCredit(x *exchange) error {
	if c == nil || c.round.part != x.part || x.request.End != wire.Commit {
		return nil
	}
	if !c.round.acted {
		c.announce(false)
	}
	return c.carrier.Await()
}

// commitsApart reports whether the commit should have a request to itself, so that the round's whole output is known before.
func (c *Carried) commitsApart() bool {
	return c != nil && c.round.acted && c.co.Tx.mayWrite
}

var commitTag = pgmsg.AppendMessage(nil, pgmsg.CommandComplete, []byte("COMMIT\x00")...)

// finishing comes before a COMMIT.
func (c *Carried) finishing(p *plan.Plan) {
	if c != nil {
		c.round.finishing = p
	}
}

func (c *Carried) endTransaction() {
	if c == nil {
		return
	}
	if c.claimed {
		c.claim = c.claim.Next()
	}
	c.claimed, c.used, c.lost, c.round.finishing = false, false, false, nil
}
