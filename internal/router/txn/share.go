package txn

import (
	"net/netip"
	"slices"
	"time"

	"zoneproof/internal/router/activity"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/share"
	"zoneproof/internal/wire"
)

// joins reports whether a new part's transaction keeps others waiting on another shard
// meanwhile. The parts of one read of many shards hold nothing that matters.
func (tx *transaction) joins(p *part) bool {
	return slices.ContainsFunc(tx.parts, func(other *part) bool {
		return other != p && other.stream != nil && (other.wrote || p.open.Scope != wire.ManyShards)
	})
}

// visit asks whether a part may open, given what it would do to its client's pool. It also
// sets the one deadline that travels with the request, if that is to be shorter than usual.
func (x *exchange) visit() (err error) {
	co, p := x.co, x.part
	p.open.Joins, p.open.Patience = co.Tx.joins(p), 0
	x.ticket.Heard, x.ticket.Joins = co.heard.from(p.shard), p.open.Joins
	if co.Tx.part(p.shard) != p || x.has(wire.DDL) {
		return nil
	}
	// Away from shard 0, work with no key is a step of a merge, which any shard could have taken.
	fanOut := p.open.Scope == wire.ManyShards || p.open.Scope == wire.NoKey && p.shard != 0
	request := share.Request{
		Shard: p.shard, Kind: share.Read, Key: p.open.Key, FanOut: fanOut, Joins: p.open.Joins,
	}
	if p.replica {
		request.Kind = share.ReplicaRead
	} else if p.open.Begin != "" || x.has(wire.Writes) {
		request.Kind = share.Write
	}
	if !fanOut {
		request.Statement = uint64(wire.OpeningOf(0, x.request.Steps))
	}
	if request.Kind == share.Write && p.open.Scope == wire.OneKey && !p.open.Joins {
		x.ticket.Born = co.seniority.begin(x.ticket.Arrived, p.shard, wire.OpeningOf(p.open.Key, x.request.Steps))
	}
	if shard := co.fleet.Shard(p.shard); shard.Admitting {
		request.Epoch, request.Full = shard.Epoch, shard.Full
	}
	p.visit.Leave(x.started)
	err = co.referee.Enter(x.started, &p.visit, &co.pooled, request)
	if p.open.Patience = p.visit.Patience; err != nil {
		co.seniority = seniority{} // a refusal is meant to let others go first
	}
	return err
}

// giveWay may hold a replica read while a lost zone's backlog drains. It spares a session that also writes, since
// held reads would fill its pool. It also spares a transaction that is under way, and one that might time out.
func (x *exchange) giveWay() {
	co, p := x.co, x.part
	if !p.replica || co.writes || co.Tx.part(p.shard) != p || co.Tx.joins(p) {
		return
	}
	short := func(limit time.Duration) bool { return limit > 0 && limit < 4*fleet.LongestRush }
	if limits := co.Settings().Timeouts; !short(limits.Statement) && !short(limits.Transaction) && co.fleet.GiveWay(x.ctx, co.Out.FlushIfDue) {
		x.started = time.Now()
	}
}

func (x *exchange) has(flag wire.StepFlags) bool {
	return slices.ContainsFunc(x.request.Steps, func(step wire.Step) bool { return step.Flags&flag != 0 })
}

// noteWait takes a request's last reply. Its whole wait for the shard ends here.
func (x *exchange) noteWait(reply *wire.Reply) {
	now := time.Now()
	x.co.writes = x.co.writes || reply.Wrote
	x.co.heard.note(x.part.shard, now)
	x.co.HearTime(reply, x.started, now)
	x.part.visit.Waited(now.Sub(x.started))
	x.co.activity.Waited(activity.Wait{For: endNames[x.request.End], Shard: x.part.shard, Began: x.started, Ended: now})
	if x.part.visit.Overloaded = reply.Outcome == wire.Overloaded; x.part.visit.Overloaded {
		x.co.seniority = seniority{}
	}
}

// joinPool follows a login and each transaction, which may have changed the role or where reads go.
func (co *Coordinator) joinPool() {
	if id := (share.PoolID{Host: co.host, Role: co.role.Name, Application: co.application, Replicas: co.Settings().Replica}); id != co.pool {
		co.pool = id
		co.referee.Join(time.Now(), &co.pooled, id)
	}
}

// origin is what a connection shares with the others of its pool.
type origin struct {
	host        netip.Addr
	application string
	pool        share.PoolID
	pooled      share.Connection
	// writes says that it has ever done so.
	writes    bool
	seniority seniority
}
