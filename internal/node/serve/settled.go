package serve

import (
	"context"

	"zoneproof/internal/footprint"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/serve/commits"
	"zoneproof/internal/node/serve/inert"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// settling lets a read of settled rows leave with no round of the gate (rule 1), and keeps a
// transaction's rows unsettled until its commit has passed one. See journal/decisions/settled-reads.md.
type settling struct {
	// strays says that a request may have read more than the tables' rows of its keys, and mayWrite that one was not inert.
	strays, mayWrite bool
	// ticket is from primary, for the latest request that had steps, or zero.
	ticket  duty.Ticket
	primary duty.Primary
	// commit is set once the transaction may have committed.
	commit *commits.Commit
}

// arrive comes before each request is run. A read's probe then travels meanwhile.
func (s *settling) arrive(server *Server, primary duty.Primary, r *wire.Request) {
	s.strays = s.strays || primary == nil || r.Cut != nil || r.End == wire.Prepare
	if len(r.Steps) == 0 {
		return
	}
	flags := flagsOf(r.Steps)
	s.mayWrite = s.mayWrite || flags != 0 || !server.judges.allSteps(r, (*inert.Judge).Inert)
	s.strays = s.strays || flags&^wire.Writes != 0 || !server.judges.allSteps(r, (*inert.Judge).KeepsToKeys)
	if s.ticket = 0; !s.strays && !s.mayWrite && r.Footprint.OnlyKeys() {
		s.ticket, s.primary = primary.Ask(), primary
	}
}

// beforeRun comes before each request of a stream that has its own backend.
func (s *settling) beforeRun(j *job) {
	if !j.commits.Joined() {
		return
	}
	if !j.first || s.ticket == 0 { // or it has asked as it tried to join a group
		s.arrive(j.server, j.duty.Primary, j.Request)
	}
	order := j.server.orders.Of(j.duty.Primary)
	if !s.mayWrite || j.End != wire.Commit || order == nil { // with no order, the epoch is over
		return
	}
	rows, earlier := *j.commits.Used(), s.commit // a misrouted commit is sent again
	if rows.Add(&j.Footprint); earlier != nil || j.needsReset || !j.server.judges.isTame(j.Request) {
		rows = footprint.Everything
	}
	s.commit = order.Unsettle(&rows)
	earlier.Withdraw()
}

// spareJob is spare for a job that ran by itself. A write that has found no row to change or lock has only read.
func (s *settling) spareJob(j *job, p *parcel) {
	if !j.commits.Joined() || s.strays || j.wrote || j.draws.ever || j.streamed || p.Outcome != wire.Done {
		return
	}
	if j.ended {
		s.commit.Withdraw()
		s.commit = nil
	}
	switch {
	case s.commit != nil:
	case len(j.Steps) > 0:
		s.spare(j.stream, p, j.commits.Used())
	case j.asksOnlyPosition() && j.server.orders.Of(j.duty.Primary).EndsDurable():
		p.ticket, p.settlement = j.duty.Primary.Ask(), commits.Settled
	case j.first || j.End == wire.Stay: // the router wants the round itself
	case j.End == wire.Rollback && s.ticket != 0: // it shows nothing more
		p.ticket, p.settlement = s.ticket, commits.Settled
	default:
		p.ticket, p.settlement = j.duty.Primary.Ask(), commits.Settled
	}
}

// spare marks a request's last parcel, once all that it shows of some rows has been read.
func (s *settling) spare(st *stream, p *parcel, rows *footprint.Footprint) {
	primary := st.duty.Primary
	if st.onReplica() || s.strays || !rows.OnlyKeys() {
		return
	}
	if p.settlement = st.server.orders.Of(primary).Settlement(rows); p.settlement == commits.Unsettled {
		return
	}
	if s.ticket == 0 || s.primary != primary {
		s.ticket, s.primary = primary.Ask(), primary
	}
	p.ticket = s.ticket
}

// settle takes a commit through the gate with no reply. It does nothing to nil.
func settle(primary duty.Primary, commit *commits.Commit) {
	if commit != nil {
		whenDurable(primary, commit.Passed)
		commit.Queued()
	}
}

// vetOwnRows is vet for an answer that rests only on the catalog, the map, and rows that need not be durable.
func vetOwnRows(ctx context.Context, d *duty.Duty, order *commits.Order) (wal.LSN, error) {
	if order.Settlement(&footprint.Footprint{}) != commits.Settled {
		return vet(ctx, d)
	}
	return duty.Wait(ctx, confirming{d.Primary})
}

// confirming is a gate that only confirms the epoch.
type confirming struct{ primary duty.Primary }

func (c confirming) Pass(release func(wal.LSN, error)) {
	c.primary.Confirm(c.primary.Ask(), false, release)
}
