package session

import (
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"zoneproof/internal/catalog"
	"zoneproof/internal/door/protocol"
	"zoneproof/internal/router/emulate/usertype"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/resume"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

var errBadBookmark = pgmsg.NewError(pgmsg.CodeProtocol, "the door has sent a malformed bookmark")

// takeover is how a session came from another router.
type takeover struct {
	protocol.Takeover
	state   resume.State
	arrived time.Time
	// start counts the lane's bytes before the input.
	start uint64
}

// sentNoMore reports whether the other router is known to have had no input past a count of the lane's.
func (t *takeover) sentNoMore(consumed uint64) bool {
	return t.SentBytes > 0 && consumed-t.start >= t.SentBytes
}

// greet ends the start of a session. One that is taken over says nothing that its client has not asked for.
func (c *carried) greet() (taken bool, err error) {
	if c == nil {
		return false, nil
	}
	if err := c.Client.Flush(); err != nil || !c.lane.TakesOver() {
		return false, err
	}
	t, err := c.readTakeover()
	if err != nil {
		return false, err
	}
	s, flags := c.s, t.state.Flags
	c.names.Known()
	if !flags.Has(resume.Unreported) { // or else the next answer reports them all
		s.settings.Report()
	}
	s.Out.Rewind(0)
	if c.tx.Restore(t.state); flags.Has(resume.Interrupted) || flags.Has(resume.Used) && !t.Sent {
		c.tx.Evict()
	}
	c.consumed, s.skipping = c.Consumed(), flags.Has(resume.Skipping)
	s.timeouts.ready, s.timeouts.begun = true, s.skipping || flags.Has(resume.Used)
	switch s.Rest(); {
	case flags.Has(resume.Interrupted):
		err = c.endInterrupted(t)
	case t.Sent || t.Waited > 0:
		c.takeover = t
	default:
		c.rest()
	}
	return true, err
}

func (c *carried) readTakeover() (*takeover, error) {
	for {
		kind, body, err := c.Client.Read()
		var keep protocol.Keep
		switch t := new(takeover); {
		case err != nil:
			return nil, err
		case kind == protocol.TakeoverMessage && cbor.Unmarshal(body, &t.Takeover) == nil && cbor.Unmarshal(t.State, &t.state) == nil:
			t.arrived, t.start = time.Now().Add(-min(max(t.Waited, 0), time.Minute)), c.Consumed()
			return t, nil
		case kind != protocol.KeptMessage || cbor.Unmarshal(body, &keep) != nil || c.Consumed() > 2*protocol.MaxKeptBytes:
			return nil, errBadBookmark
		}
		if err := c.adopt(keep); err != nil {
			return nil, err
		}
	}
}

func (c *carried) adopt(keep protocol.Keep) error {
	switch {
	case len(keep.Key) == 0 || keep.Key[0] == resume.KeptPositions || keep.Key[0] == resume.KeptStarts:
		return terse.Choose[error](c.s.Channels.Adopt(keep), nil, errBadBookmark)
	case keep.Key[0] == resume.KeptStatement:
		return c.names.Adopt(string(keep.Key[1:]), keep.Value)
	}
	return c.tx.Adopt(keep.Key[0], keep.Key[1:], keep.Value)
}

// endInterrupted answers the round in which the other router left its last bookmark.
func (c *carried) endInterrupted(t *takeover) error {
	s, flags, fate := c.s, t.state.Flags, wire.NotApplied
	switch c.tx.Arrived(t.arrived); {
	case s.skipping && !s.Tx.Explicit():
		c.tx.Forget()
	case s.skipping:
	case flags.Unfindable():
		fate = wire.Unknown
	case flags.Has(resume.Committing):
		fate = c.tx.Inquire(t.Positions).Fate
	}
	var failure error = txn.ErrRouterLost
	switch answer := t.state.Answer; {
	case fate == wire.Unknown:
		failure = pgmsg.ErrUnknownOutcome
	case fate == wire.Applied && answer == nil:
		failure = pgmsg.ErrResultLost
	case fate == wire.Applied:
		return c.giveAnswer(t)
	case answer != nil && answer.Round != nil:
		return c.runMessages(t, answer.Round, 0)
	}
	if s.add(command{kind: pgmsg.Execute, err: failure}); flags.Has(resume.OwesReady) {
		s.add(command{kind: pgmsg.Sync})
	}
	s.run()
	c.rest()
	return nil
}

// begin comes before a round runs. The first after a takeover may have run on the other router, which can have committed no later one.
func (c *carried) begin() {
	if c == nil {
		return
	}
	if c.rounds++; c.takeover == nil {
		return
	}
	s, t := c.s, c.takeover
	c.takeover = nil
	c.tx.Arrived(t.arrived)
	verdict := resume.Verdict{Finding: wire.Finding{Fate: wire.NotApplied}}
	var round reading
	if t.Sent && !s.skipping {
		switch round = c.read(&t.state); round.risk {
		case mayCommit:
			verdict = c.tx.Inquire(t.Positions)
		case unrepeatable:
			verdict.Fate = wire.Unknown
		case harmless:
		}
	}
	// An eviction asks every shard, and most of a lost router's sessions were only reading, or beginning a block.
	if t.Sent && (s.skipping || round.mayLock() || !t.sentNoMore(c.Consumed())) {
		c.tx.Evict()
	}
	switch {
	case verdict.Fate == wire.Applied:
		c.tx.Repeat(verdict)
	case verdict.Fate == wire.Unknown, t.state.Flags.Has(resume.Lasting):
		if round.commits { // or else its block stays, and fails
			c.tx.Forget()
		}
		s.failFirst(terse.Choose[error](verdict.Fate == wire.Unknown, pgmsg.ErrUnknownOutcome, txn.ErrRouterLost))
	default:
		c.keeps = c.tx.Keeps(c.keeps)
		c.Amend(c.tx.Reclaim())
		if t.Canceled {
			s.Interrupt.CancelFor(pgmsg.ErrCanceled)
		}
	}
}

// failFirst has the round begin with an error, and so skip its commands.
func (r *round) failFirst(err error) {
	r.commands = slices.Insert(r.commands, 0, command{kind: pgmsg.Execute, err: err})
}

// risk is what a round may have done on another router.
type risk int

const (
	harmless risk = iota
	mayCommit
	// unrepeatable is an operator's command, which leaves no tag.
	unrepeatable
)

// read reads the round that is about to run, as the other router would have.
func (c *carried) read(from *resume.State) reading {
	s, scope := c.s, c.s.Scope()
	r := reading{inBlock: from.Flags.Has(resume.Explicit), wrote: from.Flags.Has(resume.Used), held: from.Flags.Has(resume.Explicit | resume.Used)}
	if last := s.commands[len(s.commands)-1]; scope.Catalog.Version != from.Catalog || !last.endsTransaction() && last.kind != pgmsg.Flush {
		r.risk = mayCommit
	}
	parsed, bound := map[string]pgmsg.Fields{}, map[string]*plan.Plan{}
	prepare := func(name string) (p *plan.Plan) {
		sql, types, exists := c.names.Text(name)
		if f, anew := parsed[name]; anew {
			sql, types, exists = string(f.Text()), f.OIDs(), true
		}
		r.wrote = r.wrote || valuesMayWrite(scope.Catalog, types)
		if exists {
			p = planOrNil(s.planner.Prepare(scope, sql))
		}
		r.prepare(p)
		return p
	}
	for i := range s.commands {
		command := &s.commands[i]
		switch f := (pgmsg.Fields{Rest: command.body}); command.kind {
		case pgmsg.Parse:
			name := string(f.Text())
			parsed[name] = f
			prepare(name)
		case pgmsg.Describe:
			if isPortal, name, _ := target(command.body); !isPortal {
				prepare(string(name))
			}
		case pgmsg.Bind:
			portal := string(f.Text())
			bound[portal] = prepare(string(f.Text()))
		case pgmsg.Execute:
			r.take(bound[string(f.Text())])
		case simpleStatement:
			if command.err == nil {
				statement := command.statement
				r.take(planOrNil(s.planner.Plan(scope, &statement)))
			}
		}
		if command.err != nil { // it may have been refused only here
			r.take(nil)
		}
	}
	if r.wrote && !r.inBlock {
		r.take(nil)
	}
	return r
}

// valuesMayWrite reports whether values of some types, which a statement's text need not name, may have checks that write.
func valuesMayWrite(under *catalog.Catalog, types []uint32) bool {
	return slices.ContainsFunc(types, func(oid uint32) bool { return oid >= usertype.FirstUserOID }) &&
		slices.ContainsFunc(under.Functions, func(f catalog.Function) bool { return f.Volatile && f.Schema != "zoneproof" })
}

func planOrNil(p *plan.Plan, err error) *plan.Plan {
	if err != nil {
		return nil
	}
	return p
}

// reading follows the statements of a round.
type reading struct {
	risk risk
	// commits says that it has a COMMIT.
	inBlock, wrote, commits bool
	// held says that a transaction has lasted past a statement, or has ended after a write.
	held bool
}

// mayLock is false only of a round that leaves nothing open on any shard, wherever it stops.
func (r *reading) mayLock() bool { return r.risk != harmless || r.wrote || r.held }

// prepare takes the plan of one that is parsed, described or bound. A shard may then run code, such as a domain's check,
// whose writes are committed even if the statement never runs.
func (r *reading) prepare(p *plan.Plan) {
	var alone reading
	alone.take(p)
	r.wrote, r.held = r.wrote || alone.wrote || alone.risk == mayCommit, r.held || r.inBlock
}

// take takes one's plan, or nil if it may do anything.
func (r *reading) take(p *plan.Plan) {
	if p == nil {
		r.risk = max(r.risk, mayCommit)
		return
	}
	switch r.held = r.held || r.inBlock || r.wrote; p.Kind {
	case plan.Switchover, plan.Vouch, plan.RestartChanges, plan.Backup, plan.RestoreShard, plan.RefreshCollations, plan.Move:
		r.risk = unrepeatable
	case plan.Begin:
		r.inBlock = true
	case plan.Commit, plan.Rollback:
		r.inBlock, r.commits = false, r.commits || p.Kind == plan.Commit
		if r.wrote && p.Kind == plan.Commit {
			r.take(nil)
		}
		r.wrote = false
	case plan.Execute:
		r.take(nil)
	case plan.Set, plan.Reset: // any other may change what a later name means
		r.wrote = r.wrote || !setting.IsOwn(p.Name)
	case plan.Empty, plan.Status, plan.Top, plan.Changes, plan.Streams:
	default:
		r.wrote = r.wrote || p.MayWrite() || len(p.Settings) > 0 || p.ConcernsSession()
	}
}
