package serve

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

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

// CrowdOwnConnections gives the node more of its usual work than it has connections, all of which lasts until release is called.
func (s *Server) CrowdOwnConnections() (release func()) {
	now, _ := s.config.Seat.Current()
	over := make(chan struct{})
	var crowd sync.WaitGroup
	for range 3 * OwnBackends {
		crowd.Go(func() {
			_, _ = withOwn(s.own, now, func(context.Context, *pgconn.PgConn) (struct{}, error) { return <-over, nil })
		})
	}
	for len(s.own.places) < OwnBackends-1 {
		time.Sleep(time.Millisecond)
	}
	return func() {
		close(over)
		crowd.Wait()
	}
}
