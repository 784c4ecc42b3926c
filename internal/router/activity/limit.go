package activity

import (
	"context"
	"sync"

	"zoneproof/internal/catalog"
	"zoneproof/internal/chans"
	"zoneproof/internal/router/question"
)

// A login takes its place on its own router, and only then asks the others for their counts. So of any sessions that
// are open together, the last to come has counted all the rest. As in PostgreSQL, two that race may both be refused.

// patienceChecks divide the wait for other routers, so that this one's own delays add little to it.
const patienceChecks = 20

// login is what tells a role from one that had its name earlier.
type login struct {
	name    string
	version uint64
}

// census counts a process's sessions.
type census struct {
	mu       sync.Mutex
	sessions map[login]int
	// elsewhere is by the role's name.
	elsewhere chans.Rounds[string, int]
}

// enter returns the session's place among its role's, unless that has no limit. One that is past the limit is not counted.
func (c *census) enter(role catalog.Role, limit *int, known *catalog.Catalog) (place int, leave func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if limit != nil {
		if place = c.countLocked(known.NameOf(role), known) + 1; place > *limit {
			return place, func() {}
		}
	}
	if c.sessions == nil {
		c.sessions = map[login]int{}
	}
	key := login{role.Name, role.LoggedIn}
	c.sessions[key]++
	return place, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.sessions[key]--; c.sessions[key] == 0 {
			delete(c.sessions, key)
		}
	}
}

func (c *census) count(role string, known *catalog.Catalog) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.countLocked(role, known)
}

func (c *census) countLocked(role string, known *catalog.Catalog) (count int) {
	for key, sessions := range c.sessions {
		if known.NameOf(catalog.Role{Name: key.name, LoggedIn: key.version}) == role {
			count += sessions
		}
	}
	return count
}

// Cluster is the part of a *fleet.Fleet that a count needs.
type Cluster interface {
	question.Routers
	Catalog() *catalog.Catalog
}

// Count makes a session count towards its role's limit until leave is called. It reports whether
// the role then has no more than limit, which may be nil, on the routers that answer in time.
func (r *Registry) Count(ctx context.Context, cluster Cluster, s *Session, limit *int) (leave func(), within bool) {
	known := cluster.Catalog()
	place, leave := r.census.enter(s.Login, limit, known)
	if limit == nil || place > *limit {
		return leave, limit == nil
	}
	role, self := known.NameOf(s.Login), int(s.PID%RouterSlots)
	others, err := r.census.elsewhere.Ask(ctx, role, func(ctx context.Context) (int, error) { return r.countElsewhere(ctx, cluster, self, role), nil })
	return leave, err == nil && place+others <= *limit
}

// CountMoved is Count for a session that a door has brought. A move can't wait for other routers, and any session may
// still be counted here from before its last one. So this only bounds what a client gains by speaking as a door.
func (r *Registry) CountMoved(known *catalog.Catalog, s *Session, limit *int) (leave func(), within bool) {
	if limit != nil {
		limit = new(2 * *limit)
	}
	place, leave := r.census.enter(s.Login, limit, known)
	return leave, limit == nil || place <= *limit
}

func (r *Registry) countElsewhere(ctx context.Context, routers question.Routers, self int, role string) (count int) {
	asked := survey{Only: role, Counts: true}
	var rows []Row
	if r.DialSiblings != nil {
		rows = r.surveySiblings(ctx, asked)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for range patienceChecks {
			chans.Sleep(ctx, question.Patience/patienceChecks)
		}
	}()
	for _, answer := range listing.AskOthers(ctx, routers, self, asked) {
		if answer != nil {
			rows = append(rows, *answer...)
		}
	}
	for _, row := range rows {
		count += max(row.Sessions, 1)
	}
	return count
}
