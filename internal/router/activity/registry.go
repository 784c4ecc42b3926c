package activity

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/catalog"
	"zoneproof/internal/chans"
	"zoneproof/internal/router/question"
	"zoneproof/internal/topology"
	"zoneproof/internal/waits"
)

// RouterSlots is what a session's PID is divided by, to leave the index of its router.
const RouterSlots = topology.MaxRouters

// terminateInterval is how often a session is told to end, until it has.
const terminateInterval = 10 * time.Millisecond

const (
	listing    question.Topic[survey, []Row] = "sessions"
	signalling question.Topic[signal, bool]  = "signal"
)

// survey asks for a router's sessions. With Gaps, a row with no PID says that another process of it has more.
type survey struct {
	// Only, if given, is the role whose sessions are wanted.
	Only string `json:",omitempty"`
	// Counts lets one row stand for all of those. Release 0.4.0 ignores it.
	Counts bool `json:",omitempty"`
	Viewer
	Gaps bool
	// Passed says that another process of the same router has passed it on.
	Passed bool
}

type signal struct {
	Viewer          Viewer
	PID             uint32
	Terminate, Wait bool
	Passed          bool // as in a survey
}

// Registry has the sessions of one router. The zero Registry is empty.
type Registry struct {
	// DialSiblings, if set, reaches the other processes that serve some of the router's clients, as in an upgrade.
	// Deaf says that there is one which can't be asked.
	DialSiblings func() (conns []net.Conn, deaf bool)
	// Log, if set, gets a line for each request that took too long.
	Log      *slog.Logger
	quota    waits.LogQuota
	sessions sync.Map
	census   census
}

// Add lists a session until it calls remove.
func (r *Registry) Add(s *Session) (remove func()) {
	s.connected, s.registry = time.Now(), r
	r.sessions.Store(s.PID, s)
	return func() {
		s.endRequest(time.Now())
		r.sessions.CompareAndDelete(s.PID, s)
	}
}

func (r *Registry) find(pid uint32) *Session {
	found, _ := r.sessions.Load(pid)
	s, _ := found.(*Session)
	return s
}

// Answer lets other routers ask. The catalog gives each role's present name.
func (r *Registry) Answer(desk question.Desk, current func() *catalog.Catalog) {
	listing.Handle(desk, func(ctx context.Context, asked survey) (rows []Row) {
		if !asked.Passed && r.DialSiblings != nil {
			rows = r.surveySiblings(ctx, asked)
		}
		if asked.Counts {
			if count := r.census.count(asked.Only, current()); count > 0 {
				rows = append(rows, Row{Role: asked.Only, Sessions: count})
			}
			return rows
		}
		for _, found := range r.sessions.Range {
			if s, ok := found.(*Session); ok {
				if role := current().NameOf(s.Login); asked.Only == "" || asked.Only == role {
					rows = append(rows, s.row(role, asked.Viewer))
				}
			}
		}
		return rows
	})
	signalling.Handle(desk, func(ctx context.Context, asked signal) bool {
		s := r.find(asked.PID)
		switch {
		case s == nil && !asked.Passed && r.DialSiblings != nil:
			return r.signalSiblings(ctx, asked)
		case s == nil || !asked.Viewer.Commands(current().NameOf(s.Login)):
			return false
		case !asked.Terminate:
			s.Cancel()
			return true
		}
		ctx, cancel := context.WithTimeout(ctx, question.Patience/2)
		defer cancel()
		for s.Terminate(); asked.Wait && r.find(s.PID) == s && chans.Sleep(ctx, terminateInterval); {
			s.Terminate()
		}
		return true
	})
}

// siblingPatience leaves time to answer for this process, if another is silent.
const siblingPatience = question.Patience * 2 / 3

func (r *Registry) surveySiblings(ctx context.Context, asked survey) (rows []Row) {
	ctx, cancel := context.WithTimeout(ctx, siblingPatience)
	defer cancel()
	conns, gap := r.DialSiblings()
	asked.Passed = true
	for _, answer := range listing.AskEach(ctx, conns, asked) {
		if gap = gap || answer == nil; answer != nil {
			rows = append(rows, *answer...)
		}
	}
	if gap && asked.Gaps {
		return append([]Row{{}}, rows...)
	}
	return rows
}

func (r *Registry) signalSiblings(ctx context.Context, asked signal) bool {
	ctx, cancel := context.WithTimeout(ctx, siblingPatience)
	defer cancel()
	conns, _ := r.DialSiblings()
	asked.Passed = true
	return slices.ContainsFunc(signalling.AskEach(ctx, conns, asked), func(done *bool) bool { return done != nil && *done })
}

// List returns the sessions of every router that answers in time, and the names of the others.
func List(ctx context.Context, routers question.Routers, viewer Viewer) (rows []Row, silent []string) {
	ctx, cancel := context.WithTimeout(ctx, question.Patience)
	defer cancel()
	rows = []Row{}
	for i, answer := range listing.AskAll(ctx, routers, survey{Viewer: viewer, Gaps: true}) {
		switch {
		case answer == nil && routers.Topology().Retired(i):
		case answer == nil:
			silent = append(silent, topology.RouterName(i))
		case len(*answer) > 0 && (*answer)[0].PID == 0:
			silent, rows = append(silent, "the other process of "+topology.RouterName(i)), append(rows, (*answer)[1:]...)
		default:
			rows = append(rows, *answer...)
		}
	}
	return rows, silent
}

// Signal cancels a session's statement, or ends the session, if the viewer may. Unless that is
// the session which asks, it waits a little for it to be gone.
func Signal(ctx context.Context, routers question.Routers, viewer Viewer, own, pid uint32, terminate bool) error {
	router := int(pid % RouterSlots)
	if router >= len(routers.Topology().Routers) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, question.Patience)
	defer cancel()
	_, err := signalling.Ask(ctx, routers, router, signal{Viewer: viewer, PID: pid, Terminate: terminate, Wait: pid != own})
	return err
}
