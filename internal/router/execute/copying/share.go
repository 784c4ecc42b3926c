package copying

import (
	"errors"
	"slices"
	"time"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/copyrows"
	"zoneproof/internal/router/emulate/clock"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/rewrite"
	"zoneproof/internal/waits"
	"zoneproof/internal/wire"
)

var errShareEnded = errors.New("a shard has ended its part of the COPY")

// copyShare is one shard's part of a COPY FROM STDIN.
type copyShare struct {
	*copyIn
	shard int
	hand  *copyrows.Hand
	scope wire.Scope
	// upload is set for a share whose data is sent as it comes.
	upload txn.Upload
	tally
}

func (c *copyIn) shareOf(shard int) *copyShare {
	if i := slices.IndexFunc(c.shares, func(sh *copyShare) bool { return sh.shard == shard }); i >= 0 {
		return c.shares[i]
	}
	return nil
}

// join starts a shard's share, if the statement and the transaction may use that shard.
func (c *copyIn) join(shard int) (*copyShare, error) {
	s, at := c.s, txn.Place{Shard: shard, Flags: c.place.Flags, Reach: c.place.Reach}
	if c.unsteady != nil {
		return nil, c.unsteady
	}
	if c.plan.Copy().OneShard && len(c.shares) > 0 {
		return nil, pgmsg.Unsupported("a COPY into several shards of a table with a statement-level trigger or a transition table is not supported",
			"Each shard would fire it. Copy the rows of one key at a time.")
	}
	if c.plan.Has(effect.SharesSnapshot) && len(c.shares) > 0 {
		return nil, pgmsg.Unsupported("a COPY into several shards of a table whose default, check or trigger reads tables through a function that is not VOLATILE is not supported",
			"Each shard would read them at another moment. Use INSERT, or copy the rows of one key at a time.")
	}
	if err := c.checkSecondShard(); err != nil && len(c.shares) > 0 {
		return nil, err
	}
	if err := s.CheckIsolation(c.plan, &at); err != nil {
		return nil, err
	}
	if c.plan.Copy().HiddenClock && !s.Tx.Clock.Take(at.Site()) {
		return nil, clock.ErrOwnClock
	}
	if len(c.dealer.Hands) > 1 {
		at.Scope = wire.ManyShards
	}
	at.WritesRows, at.Ticks = true, c.plan.Ticks()
	s.Tx.Use(&at)
	sh := &copyShare{copyIn: c, shard: shard, scope: at.Scope, hand: c.dealer.Hands[shard]}
	c.shares = append(c.shares, sh)
	return sh, nil
}

// noteDraw comes before the router draws values for the rows.
func (c *copyIn) noteDraw() {
	if table := c.plan.Copy().Table; c.drawn == nil && table != nil && table.Numbered != nil {
		c.drawn = &wire.Drawn{Table: pgsql.Qualified(table.Schema, table.Name), At: waits.Now()}
	}
}

func (sh *copyShare) request(op wire.Op, data []byte) txn.Request {
	at, bind := sh.place, sh.bind
	bind.Drawn = sh.drawn
	if op == wire.CopyStream && sh.mayPause() {
		bind.SQL = rewrite.RowByRow(bind.SQL)
	}
	return txn.Request{Steps: []wire.Step{bind, {Op: op, Values: data, Flags: at.Flags, Sequences: sh.plan.Sequences}}, Sink: sh, Catalog: at.Catalog, Footprint: &at.Footprint, Basis: &at.Basis, Scope: sh.scope}
}

// sendDue sends the hands that are due. It waits for a shard that is behind, and so
// does the client.
func (c *copyIn) sendDue() error {
	all := time.Since(c.sent) >= sendInterval
	if all {
		c.sent = time.Now()
	}
	for shard, hand := range c.dealer.Hands {
		if hand == nil || !all && len(hand.Data) < sendBytes {
			continue
		}
		sh, err := c.open(shard)
		if err != nil {
			return err
		}
		if !sh.upload.Send(hand.Data) {
			return errShareEnded
		}
		c.dealer.Empty(hand)
	}
	return nil
}

// open starts a share whose data will follow, unless it has started.
func (c *copyIn) open(shard int) (*copyShare, error) {
	if sh := c.shareOf(shard); sh != nil {
		return sh, nil
	}
	sh, err := c.join(shard)
	if err == nil {
		sh.upload, err = c.s.Co.StartUpload(shard, sh.request(wire.CopyStream, nil))
	}
	if err == nil && !sh.upload.Await(func() bool { return sh.invited }) {
		err = errShareEnded
	}
	return sh, err
}

// finish sends what is left, and collects the outcome. If the COPY is doomed,
// the shards still get their rows, since one of those may hold an earlier error.
func (c *copyIn) finish(doomed bool) {
	if c.paused {
		c.fireTriggers()
		return
	}
	for _, sh := range c.shares {
		if sh.upload != nil {
			sh.end(doomed)
		}
	}
	for _, sh := range c.shares {
		if sh.upload != nil {
			sh.conclude(sh.upload.Finish())
		}
	}
	for shard, hand := range c.dealer.Hands {
		if hand == nil || c.shareOf(shard) != nil || c.interrupted() {
			continue
		}
		if sh, err := c.join(shard); err != nil {
			c.fail(err, 0)
		} else {
			sh.conclude(c.s.RunOn(shard, sh.request(wire.Copy, hand.Data)))
		}
	}
}

// end ends the data of a share that has an upload.
func (sh *copyShare) end(doomed bool) {
	if sh.interrupted() {
		sh.upload.Cancel()
	} else { // only the end shows that a row is cut short
		sh.upload.End(sh.hand.Data, !doomed || sh.malformed && sh.shard == sh.dealer.Lead)
	}
}
