package serve

import (
	"reflect"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/wire"
)

// publish sends the status to every router if it has changed.
func (s *Server) publish() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.publishLocked()
}

// Announce is for another part of the node, which has changed what the status says.
func (s *Server) Announce() { s.publish() }

func (s *Server) publishLocked() {
	now, _ := s.config.Seat.Current()
	current, _ := s.config.Topology.Current()
	status := now.Status
	status.Handover = s.door.Held()
	status.Admitting = status.Admitting && !status.Handover
	if s.migration.awaitsMigration(now) {
		status.Admitting, status.Fresh = false, false
	} else {
		status.Revision = schema.Revision
	}
	status.Catalog, status.Topology = s.version.Load(), current.Version
	if now.Primary != nil {
		status.DoubtsMap, status.AwaitsMap = s.announced.Doubted, s.announced.Waits
		status.Unindexed = s.indexes.unindexed(now)
		status.Orphans, status.Leftovers, status.LeastCatalog = s.orphans, s.leftovers, s.leastAsked
		status.Fences, status.Moving = s.resolver.fences.Generation(), s.moves.Unfinished()
		if s.config.Backups != nil {
			status.Unanchored = s.config.Backups.Unanchored()
		}
	}
	if reflect.DeepEqual(status, s.status) {
		return
	}
	s.status = status
	for p := range s.peers {
		if chans.Closed(p.ready) {
			p.conn.Send(wire.KindStatus, status)
		}
	}
}

// greet sends a link its first status, and lets it be answered.
func (s *Server) greet(p *peer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.publishLocked()
	p.sendMap(s.announced.Map)
	p.conn.Send(wire.KindStatus, s.status)
	close(p.ready)
}

// learnVersion records that a version of the catalog is durable.
func (s *Server) learnVersion(version uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if version > s.version.Load() {
		s.version.Store(version)
		s.kick()
		s.publishLocked()
	}
}

func (s *Server) setLeftovers(leftovers []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leftovers = leftovers
	s.publishLocked()
}

func (s *Server) setOrphans(orphans []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.orphans = orphans
	s.publishLocked()
}
