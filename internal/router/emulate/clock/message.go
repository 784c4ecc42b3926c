package clock

import (
	"cmp"
	"time"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
)

// partsStart is what a shard reads as the time at which its part began.
const partsStart = "now"

var errLateStart = pgmsg.Unsupported("reading statement_timestamp() is not supported here, since this query has committed and has then read another time",
	"Send each transaction as a query of its own.")

// message gives one statement_timestamp to all that a client's message runs, the deferred triggers of its commits included.
// It is zero unless that takes several messages to a backend, each of which would have its own.
type message struct {
	arrived time.Time
	// several is for a simple query of several statements.
	several bool
	// bound is for a Bind. Its start lasts until the next one, since a Sync has none of its own.
	bound bool
	// began says that the transaction began in it, so that now() is its start. Outlived says that an earlier one has run in it.
	began, outlived bool
	// earlier counts the transaction's statements that came before it.
	earlier int
	// start is empty until a statement may have read it. Pending says that one was given partsStart.
	start   string
	pending bool
	// asked says that a statement surely reads it.
	asked bool
}

func (k *Keeper) arrive() {
	k.message = message{arrived: k.timekeeper.Estimate(time.Now()), began: k.tx.statements == 0, earlier: k.tx.statements}
}

// NextInQuery comes before each statement of a simple query. Several says that it has others.
func (k *Keeper) NextInQuery(several bool) error {
	if err := k.NextBind(); err != nil {
		return err
	}
	m := &k.message
	if m.arrived.IsZero() && (several || !k.host.Explicit()) {
		k.arrive()
	}
	m.several = several
	switch {
	case m.pending && k.host.HasPart(k.tx.shard):
		return k.FixStart()
	case m.asked:
		return k.ExpectStart()
	}
	return nil
}

// NextBind comes before each Bind.
func (k *Keeper) NextBind() error {
	if !k.message.bound {
		return nil
	}
	if err := k.host.Flush(); err != nil {
		return err
	}
	k.message = message{}
	k.host.ForgetStart()
	return nil
}

// StartEnds reports whether the running command was given a statement_timestamp that later ones must not see.
// If so, it must be sent before the host forgets that. Otherwise the commit gets it too, and may go in the same request.
func (k *Keeper) StartEnds() bool {
	m := &k.message
	return k.tx.statementStart != "" && (m.arrived.IsZero() || m.several || k.host.Explicit())
}

// EndMessage follows a simple query, or a Sync.
func (k *Keeper) EndMessage() { k.message = message{} }

// FirstInMessage reports whether the message has routed no statement of this transaction yet.
func (k *Keeper) FirstInMessage() bool { return k.tx.statements == k.message.earlier }

// ExpectStart is told that the transaction reads the message's start. As on PostgreSQL, one that follows a COMMIT has that for its now().
func (k *Keeper) ExpectStart() error {
	m, c := &k.message, k.tx
	m.asked = true
	if !m.outlived {
		return nil
	}
	m.start = cmp.Or(m.start, k.give(m.arrived))
	if c.asked && c.pinned != m.start {
		return errLateStart
	}
	c.pinned, c.shard, c.fixed, c.asked = m.start, noShard, true, true
	return nil
}

// HoldsStart reports whether the query's start is a now() that was read, and that only the transaction's part knows.
func (k *Keeper) HoldsStart() bool {
	m := &k.message
	return m.began && m.start == "" && !m.outlived && k.tx.asked
}

// BeforeDeferred comes before a commit or a SET CONSTRAINTS, and gives the triggers their start. They run on the shard that has the time.
func (k *Keeper) BeforeDeferred() error {
	if m := &k.message; !k.tx.defers || m.arrived.IsZero() || k.tx.statementStart != "" {
		return nil
	}
	return k.shareMessageStart(true)
}

// shareStart gives a statement its statement_timestamp, unless its shard's own will do. Done says that it needs no other time.
func (k *Keeper) shareStart(p *plan.Plan, at Site, hidden bool) (done bool, err error) {
	m, c := &k.message, k.tx
	reads := c.mayReadStart(p)
	if reads && c.defers && m.arrived.IsZero() && !k.host.Explicit() {
		if err := k.host.Flush(); err != nil { // so that no earlier statement has a later start
			return false, err
		}
		k.arrive()
		m.bound = true
	}
	switch {
	case m.arrived.IsZero() && p.Has(effect.ChecksClock) && at.Several && !hidden:
		return false, k.shareStatementStart()
	case m.arrived.IsZero() || !reads:
		return false, nil
	case takesClockByRows(p) && !m.began && !c.asked: // no time can be chosen before its rows come
		return false, nil
	case p.Has(effect.AsksStart):
		if err := k.ExpectStart(); err != nil {
			return false, err
		}
	}
	err = k.shareMessageStart(m.start == "" && (takesClockByRows(p) && !c.asked || (hidden || c.IsShards(at)) && c.Take(at)))
	return m.pending, err
}

// mayReadStart is true of what may call statement_timestamp, itself or through what an earlier statement has left.
func (c *Tx) mayReadStart(p *plan.Plan) bool {
	reads := p.MayAskStart() || c.readStart && (p.Kind == plan.Fetch || p.HasAny(effect.Fetches, effect.SetsConstraints))
	c.readStart, c.defers = c.readStart || reads, c.defers || p.Has(effect.DefersStart)
	return reads
}

// shareMessageStart gives it to the transaction's shards. Own says that only the shard which has the transaction's time will read it.
func (k *Keeper) shareMessageStart(own bool) error {
	m, c := &k.message, k.tx
	if m.start == "" && own && !m.outlived && c.pinned == "" && (m.pending || m.began || !k.host.HasPart(c.shard)) {
		m.pending = true
	} else if err := k.FixStart(); err != nil {
		return err
	}
	c.statementStart = cmp.Or(m.start, partsStart)
	return k.host.ShareSetting(plan.StatementStartSetting, c.statementStart)
}

// FixStart learns the message's start, or chooses it. It does so once.
func (k *Keeper) FixStart() error {
	m := &k.message
	if m.start != "" || m.outlived {
		m.start = cmp.Or(m.start, k.give(m.arrived))
		return nil
	}
	if err := k.pinClock(); err != nil {
		return err
	}
	m.start = k.tx.pinned
	if !m.began && !m.pending {
		m.start = max(m.start, k.give(m.arrived))
	}
	m.pending = false
	return nil
}

// endTransaction takes the count of the transaction's statements.
func (m *message) endTransaction(statements int) {
	m.outlived = m.outlived || m.start != "" || statements > m.earlier
	m.began, m.pending, m.earlier = true, false, 0
}
