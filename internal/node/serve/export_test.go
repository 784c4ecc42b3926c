package serve

import "time"

// HasJudged reports whether the node has read a version of the catalog. Until then it takes its slowest paths.
func (s *Server) HasJudged(catalog uint64) bool {
	judge := s.judges.current.Load()
	return judge != nil && judge.catalog == catalog
}

// WantCache counts as a crowd of reads.
func (s *Server) WantCache() { s.groups.cached.count(cacheDemand) }

// OccupyOwnConnections keeps the node from its PostgreSQL until release is called.
func (s *Server) OccupyOwnConnections() (release func()) {
	for range OwnBackends {
		s.own.places <- struct{}{}
	}
	return func() {
		for range OwnBackends {
			<-s.own.places
		}
	}
}

// AwaitPlacesFor sets both limits on the wait for a place to prepare. It must come before any such wait.
func (s *Server) AwaitPlacesFor(patience time.Duration) {
	s.places.patience, s.places.still = patience, patience
}

// OccupyExamining keeps requests from reading PostgreSQL's locks until release is called.
func (s *Server) OccupyExamining() (release func()) {
	s.examining <- struct{}{}
	return func() { <-s.examining }
}
