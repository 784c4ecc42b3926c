package serve

import (
	"zoneproof/internal/footprint"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/serve/commits"
	"zoneproof/internal/node/serve/inert"
	"zoneproof/internal/wire"
)

// settling lets a read of settled rows leave with no round of the gate (rule 1), and keeps a
// transaction's rows unsettled until its commit has passed one. See journal/decisions/settled-reads.md.
type settling struct {
	// impure says that a request may have done more than read tables.
	impure bool
	// ticket is from primary, for the latest request, or zero.
	ticket  duty.Ticket
	primary duty.Primary
	// commit is set once the transaction may have committed.
	commit *commits.Commit
}

// arrive comes before each request is run. Its probe then travels meanwhile.
func (s *settling) arrive(server *Server, primary duty.Primary, r *wire.Request) {
	s.impure = s.impure || primary == nil || r.Cut != nil || r.End == wire.Prepare ||
		flagsOf(r.Steps) != 0 || !server.allSteps(r, (*inert.Judge).ReadsOnlyTables)
	if s.ticket = 0; !s.impure && (r.Open == nil || r.Footprint.OnlyKeys()) {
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
	if !s.impure || j.End != wire.Commit || order == nil { // with no order, the epoch is over
		return
	}
	rows, earlier := *j.commits.Used(), s.commit
	if rows.Add(&j.Footprint); earlier != nil || j.needsReset || !j.server.isTame(j.Request) {
		rows = footprint.Everything
	}
	if s.commit = order.Unsettle(&rows); earlier != nil { // a misrouted commit is sent again
		earlier.Queued()
		earlier.Passed()
	}
}

// spare marks a request's last parcel, once all that it shows of some rows has been read.
func (s *settling) spare(st *stream, p *parcel, rows *footprint.Footprint) {
	if s.ticket != 0 && s.primary == st.duty.Primary && p.Outcome == wire.Done {
		p.ticket, p.settlement = s.ticket, st.server.orders.Of(s.primary).Settlement(rows)
	}
}

// settle takes a commit through the gate with no reply. It does nothing to nil.
func settle(primary duty.Primary, commit *commits.Commit) {
	if commit != nil {
		whenDurable(primary, commit.Passed)
		commit.Queued()
	}
}
