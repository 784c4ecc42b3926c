package session

import (
	"errors"
	"slices"
	"time"

	"zoneproof/internal/router/copyrows"
	"zoneproof/internal/wire"
)

var errShareEnded = errors.New("a shard has ended its part of the COPY")

// copyShare is one shard's part of a COPY FROM STDIN.
type copyShare struct {
	*copyIn
	shard int
	hand  *copyrows.Hand
	// exchange is set for a share that is being fed.
	exchange *exchange
	// ahead counts the feeds that the shard has yet to take.
	ahead int
	tally
}

func (c *copyIn) shareOf(shard int) *copyShare {
	if i := slices.IndexFunc(c.shares, func(sh *copyShare) bool { return sh.shard == shard }); i >= 0 {
		return c.shares[i]
	}
	return nil
}

// join starts a shard's share, if the statement and the transaction may use that shard.
func (c *copyIn) join(shard int) (*copyShare, *part, error) {
	s, at := c.s, place{shard: shard, flags: c.place.flags, reach: c.place.reach}
	if c.plan.Copy().OneShard && len(c.shares) > 0 {
		return nil, nil, unsupported("a COPY into several shards of a table with a statement-level trigger is not supported",
			"Each shard would fire it. Copy the rows of one key at a time.")
	}
	if err := s.checkIsolation(c.plan, &at); err != nil {
		return nil, nil, err
	}
	if c.plan.Copy().HiddenClock && !s.tx.clock.take(&at) {
		return nil, nil, errOwnClock
	}
	if len(c.dealer.Hands) > 1 {
		at.scope = wire.ManyShards
	}
	s.tx.use(&at)
	sh := &copyShare{copyIn: c, shard: shard, hand: c.dealer.Hands[shard]}
	c.shares = append(c.shares, sh)
	return sh, s.join(&at, false), nil
}

func (sh *copyShare) request(p *part, op wire.Op, data []byte) *exchange {
	x := sh.s.newExchange(p, []wire.Step{sh.bind, {Op: op, Values: data, Flags: sh.place.flags}}, wire.Stay, sh)
	x.request.Footprint = sh.place.footprint
	x.request.Catalog = sh.place.catalog.Version
	return x
}

// feed sends the hands that are due. It waits for a shard that is behind, and so
// does the client.
func (c *copyIn) feed() (err error) {
	all := time.Since(c.fed) >= feedInterval
	if all {
		c.fed = time.Now()
	}
	for shard, hand := range c.dealer.Hands {
		if hand == nil || !all && len(hand.Data) < feedBytes {
			continue
		}
		sh := c.shareOf(shard)
		if sh == nil {
			if sh, err = c.open(shard); err != nil {
				return err
			}
		}
		if !sh.await(func() bool { return sh.ahead < wire.FeedWindow }) {
			return errShareEnded
		}
		sh.send(wire.CopyMore)
	}
	return nil
}

// open starts a share whose data will follow. The part's first request goes alone,
// since only a request that is whole can be sent again after a failover.
func (c *copyIn) open(shard int) (*copyShare, error) {
	sh, p, err := c.join(shard)
	if err == nil && p.stream == nil {
		err = c.s.newExchange(p, nil, wire.Stay, nil).run()
	}
	if err != nil {
		return nil, err
	}
	sh.exchange = sh.request(p, wire.CopyStream, nil)
	if sh.exchange.start(); !sh.await(func() bool { return sh.invited }) {
		return nil, errShareEnded
	}
	return sh, nil
}

// await takes replies until a condition holds. It returns false if the request has ended.
func (sh *copyShare) await(ready func() bool) bool {
	x := sh.exchange
	for x.unsent == nil && !ready() {
		data, ok := x.receiveMore()
		if !ok {
			return false
		}
		if len(data) == 0 {
			sh.ahead--
		}
		x.deliver(data)
		sh.s.out.flush()
	}
	return x.unsent == nil
}

func (sh *copyShare) send(end wire.FeedEnd) {
	sh.exchange.part.stream.Feed(sh.hand.Data, end)
	sh.hand.Data = sh.hand.Data[:0]
	sh.ahead++
}

// finish sends what is left, and collects the outcome. If the COPY is doomed,
// the shards still get their rows, since one of those may hold an earlier error.
func (c *copyIn) finish(doomed bool) {
	for _, sh := range c.shares {
		if sh.exchange != nil {
			sh.end(doomed)
		}
	}
	for _, sh := range c.shares {
		if sh.exchange != nil {
			sh.conclude(sh.exchange.finish())
		}
	}
	for shard, hand := range c.dealer.Hands {
		if hand == nil || c.shareOf(shard) != nil || c.interrupted() {
			continue
		}
		if sh, p, err := c.join(shard); err != nil {
			c.fail(err, 0)
		} else {
			sh.conclude(sh.request(p, wire.Copy, hand.Data).run())
		}
	}
}

// end ends the data of a share that is being fed.
func (sh *copyShare) end(doomed bool) {
	switch stream := sh.exchange.part.stream; {
	case sh.exchange.unsent != nil:
	case sh.interrupted():
		stream.Cancel()
		stream.Feed(nil, wire.CopyFail)
	case !doomed || sh.malformed && sh.shard == sh.dealer.Lead: // only the end shows that a row is cut short
		sh.send(wire.CopyDone)
	default:
		sh.send(wire.CopyFail)
	}
}

// receiveMore returns the next reply's data, or false if there is only the outcome left.
func (x *exchange) receiveMore() (data []byte, ok bool) {
	life, stream := x.s.interrupt.life, x.part.stream
	defer x.s.watchLocks()()
	if data, ok = stream.ReceiveMore(x.ctx); !ok && x.ctx.Err() != nil && life.Err() == nil {
		stream.Cancel()
		x.ctx = life
		return stream.ReceiveMore(life)
	}
	return data, ok
}
