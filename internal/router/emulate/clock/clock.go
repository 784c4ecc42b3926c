package clock

import (
	"cmp"
	"time"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/timekeeper"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

// timestampLayout writes a time that PostgreSQL reads alike under any settings.
const timestampLayout = "2006-01-02 15:04:05.000000Z07:00"

// ErrOwnClock refuses code that would read a second shard's clock.
var ErrOwnClock = pgmsg.Unsupported("a function, view, default, constraint or item of FROM that reads the time, or may make one of text, is not supported on this transaction's second shard",
	"A transaction has the time of the shard where it first reads a clock. Run this first, or give the time in the statement itself. "+
		"A function, view or policy may write now() for CURRENT_TIMESTAMP, and now()::date for CURRENT_DATE. "+
		"Text may be the word now: write value::zoneproof.timeless::timestamptz, or use to_timestamp. "+
		"A trigger's own function may use any form; if release 0.1.0 stored it, run its CREATE OR REPLACE FUNCTION again.")

// Tx gives a transaction one now(), though each of its parts began at its own time.
//
// That is the time of its first part, or of its first write. But code that can't be given a time runs only on the shard whose time it is.
// So for such code the time may move to another part, until the transaction has read any clock.
type Tx struct {
	// began is when its first statement was routed, by the router's own clock. That is before any of its values is computed.
	began time.Time
	// statements counts those that were routed.
	statements int
	// placed says that a statement has used a table or a clock, and shard is that statement's first.
	placed bool
	shard  int
	// several says that it had others, whose parts may be older.
	several bool
	// fixed says that the time moves only by Take, and asked that a statement may have been given it.
	fixed, asked bool
	// ticked says that a statement may have read a running clock, and firstTick is where the first of those went.
	ticked    bool
	firstTick Site
	// pinned is the time that statements get instead, once a second shard needs it.
	pinned string
	// statementStart is set while the shards share that of the running command.
	statementStart string
	// readStart says that some statement may have read its start, and defers that a deferred trigger may.
	readStart, defers bool
}

// noShard has the time that a router has chosen.
const noShard = -1

// Site is where a statement goes.
type Site struct {
	// Shard is its first, and Several says that it has others.
	Shard   int
	Several bool
}

// Use notes a statement. Ticks says that it may read a running clock.
func (c *Tx) Use(at Site, usesRows, writes, ticks, ddl bool) {
	if ticks && !c.ticked {
		c.ticked, c.firstTick = true, at
	}
	fixes := writes || ticks
	if !c.fixed && (fixes || usesRows && !c.placed) {
		c.moveTo(at)
		c.fixed = fixes
		if fixes && c.several && !ddl { // only DDL begins on one shard before the rest
			c.shard = noShard
		}
	}
}

func (c *Tx) moveTo(at Site) { c.placed, c.shard, c.several = true, at.Shard, at.Several }

// Pinned returns the time that statements get in their text, or nothing if they read their shard's.
func (c *Tx) Pinned() string { return c.pinned }

// SharesStart reports whether the shards have been given a statement_timestamp.
func (c *Tx) SharesStart() bool { return c.statementStart != "" }

// ForgetStart comes as they are told to forget it.
func (c *Tx) ForgetStart() { c.statementStart = "" }

// Begin comes as a statement is routed.
func (c *Tx) Begin() {
	if c.began.IsZero() {
		c.began = time.Now()
	}
	c.statements++
}

// Leave follows the end of the last part, which has left no trace.
func (c *Tx) Leave() {
	if !c.asked {
		c.fixed, c.ticked, c.several = false, false, true
	}
}

// IsShards reports whether the transaction's time is, or can become, that of a statement's one shard.
func (c *Tx) IsShards(at Site) bool {
	return !at.Several && (!c.fixed || c.shard == at.Shard)
}

// Take makes it so, if it can. It does even after a write elsewhere, if no time that was stored or shown can be older than this shard's part.
func (c *Tx) Take(at Site) bool {
	if !c.IsShards(at) && (at.Several || c.asked || c.ticked && c.firstTick != at) {
		return false
	}
	c.moveTo(at)
	c.fixed, c.asked = true, true
	return true
}

// Host is the transaction, as a Keeper uses it.
type Host interface {
	Flush() error
	ShareSetting(name, value string) error
	HasPart(shard int) bool
	Explicit() bool
	ForgetStart()
	QueryOn(shard int, sql string) (pgmsg.Answers, error)
}

// Keeper gives one session's statements their times.
type Keeper struct {
	host       Host
	tx         *Tx
	timekeeper timekeeper.Keeper
	message    message
}

// NewKeeper returns one whose host clears tx after each transaction.
func NewKeeper(host Host, tx *Tx) Keeper { return Keeper{host: host, tx: tx} }

// HearTime is given each reply, with the times at which its request was sent and it came.
func (k *Keeper) HearTime(reply *wire.Reply, sent, now time.Time) {
	k.timekeeper.Hear(reply, sent, now)
}

// OnOneClock returns the text that a statement must run with.
func (k *Keeper) OnOneClock(p *plan.Plan, at Site, sql string) (string, error) {
	c := k.tx
	given, err := k.givesCodeTime(p, at)
	if err != nil {
		return "", err
	}
	hidden := p.Has(effect.HiddenClock) && !given || p.Has(effect.DefaultClock)
	shared := p.Has(effect.SharedClock) || given
	c.fixed = c.fixed || p.Has(effect.Clock) && !hidden && c.placed // it can be given the first part's
	if done, err := k.shareStart(p, at, hidden); done || err != nil {
		return sql, err
	}
	switch {
	case takesClockByRows(p):
		return sql, nil
	case !p.Has(effect.Clock) && !shared && !hidden, (hidden || c.statementStart == "" && c.IsShards(at)) && c.Take(at):
		return sql, nil
	case hidden:
		return "", ErrOwnClock
	}
	if err := k.pinClock(); err != nil {
		return "", err
	}
	if shared {
		if err := k.host.ShareSetting(plan.SharedClockSetting, c.pinned); err != nil {
			return "", err
		}
	}
	now := c.statementStart
	if now == "" && !p.Has(effect.ChecksClock) { // or else the text and the checks both go by their one shard's
		if err := k.awaitEarlier(p.Has(effect.AsksStart)); err != nil {
			return "", err
		}
		now = k.Now()
	}
	return plan.PinClock(sql, c.pinned, now), nil
}

// givesCodeTime reports whether a statement's code must get the time from a setting. Dynamic SQL does only as
// a last resort, since its node must then refuse whatever might read the shard's own.
func (k *Keeper) givesCodeTime(p *plan.Plan, at Site) (bool, error) {
	switch c := k.tx; {
	case !p.Has(effect.GivenClock) || c.IsShards(at):
		return false, nil
	case !p.Has(effect.Dynamic):
		return true, nil
	case c.Take(at):
		return false, nil
	}
	return true, k.host.ShareSetting(plan.ForeignTimeSetting, "on")
}

// takesClockByRows is true of a COPY whose rows choose the shard whose clock it takes.
func takesClockByRows(p *plan.Plan) bool { return p.Copy() != nil && p.Copy().HiddenClock }

// shareStatementStart gives the checks of every shard one statement_timestamp, for one command.
func (k *Keeper) shareStatementStart() error {
	c := k.tx
	if err := k.pinClock(); err != nil { // so that the transaction's time comes first
		return err
	}
	if err := k.awaitEarlier(c.statementStart == ""); err != nil {
		return err
	}
	c.statementStart = cmp.Or(c.statementStart, k.Now())
	return k.host.ShareSetting(plan.StatementStartSetting, c.statementStart)
}

// awaitEarlier comes before a statement is given its start. Those before it in a batch may read their shard's clock only as they run.
func (k *Keeper) awaitEarlier(needed bool) error {
	if !needed || k.message.start != "" {
		return nil
	}
	return k.host.Flush()
}

// Now returns a statement's start, for the router to write into it. It is no earlier than any time that an earlier message has had.
func (k *Keeper) Now() string {
	return cmp.Or(k.message.start, k.give(k.timekeeper.Estimate(time.Now())))
}

func (k *Keeper) give(moment time.Time) string {
	k.timekeeper.Give(moment)
	return moment.UTC().Format(timestampLayout)
}

// NotBefore is for a request that opens a part. One that also ends it needn't wait, unless it asks the time.
func (k *Keeper) NotBefore(end wire.End) int64 {
	if end != wire.Stay && !k.tx.asked && !k.timekeeper.Doubtful() {
		return 0
	}
	return k.timekeeper.Floor()
}

// EndClock comes as a transaction ends.
func (k *Keeper) EndClock() {
	k.message.endTransaction(k.tx.statements)
	if c := k.tx; c.asked && c.shard != noShard {
		k.timekeeper.GiveShards()
	}
}

// ShareDDLStart gives every shard the times by which the next DDL validates constraints.
func (k *Keeper) ShareDDLStart(at Site) error {
	if _, err := k.OnOneClock(&plan.Plan{Effects: effect.Of(effect.SharedClock, effect.ChecksClock)}, at, ""); err != nil {
		return err
	}
	return k.host.ShareSetting(plan.DDLStartSetting, k.tx.statementStart)
}

// pinClock chooses the time of the part that has it, or else the moment before the transaction's parts began. It does so once.
func (k *Keeper) pinClock() error {
	if k.tx.pinned != "" {
		return nil
	}
	if err := k.host.Flush(); err != nil {
		return err
	}
	c := k.tx
	moment := k.timekeeper.Estimate(cmp.Or(c.began, time.Now()))
	if !k.host.HasPart(c.shard) || !c.asked && (c.several || !c.placed) {
		c.shard = noShard
	} else {
		output, err := k.host.QueryOn(c.shard, "SELECT pg_catalog.to_json(pg_catalog.now())") // in ISO style, whatever the settings
		if err != nil {
			return err
		}
		if err := moment.UnmarshalJSON(output.First()); err != nil {
			return err
		}
	}
	c.pinned, c.fixed, c.asked = k.give(moment), true, true
	return nil
}
