// Package activity keeps what each of a router's sessions is doing, and lets any router
// list, cancel or end the sessions of all.
package activity

import (
	"net/netip"
	"strings"
	"sync"
	"time"

	"zoneproof/internal/catalog"
)

// maxQueryBytes is how much of a statement PostgreSQL keeps too.
const maxQueryBytes = 1023

// The states of a session, as PostgreSQL spells them.
const (
	active = "active"
	idle   = "idle"
)

var states = map[byte]string{'I': idle, 'T': "idle in transaction", 'E': "idle in transaction (aborted)"}

// Session is one client's. Only its own goroutine calls its methods, which a nil Session ignores.
type Session struct {
	// PID is the one in the client's cancel key.
	PID uint32
	// FirstPID is the one that it had at its login, if a door has moved it since. Any client can be a door, and give a false one.
	FirstPID uint32
	Login    catalog.Role
	// Address is the client's, and Server the router's end of its connection.
	Address, Server netip.AddrPort
	// Cancel and Terminate may be called at any time, from any goroutine, and must not block.
	Cancel, Terminate func()

	registry *Registry
	delays   delays

	// Only the session changes the rest, under mu, so it reads them freely.
	mu                                      sync.Mutex
	state, query, application               string
	connected, transaction, queried, waited time.Time
}

// Run notes that the client's statement has begun.
func (s *Session) Run(sql string) {
	if s == nil {
		return
	}
	if len(sql) > maxQueryBytes {
		sql = strings.Clone(strings.ToValidUTF8(sql[:maxQueryBytes], ""))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.query = sql; s.state != active { // the statements of a pipeline begin together
		s.state, s.queried = active, time.Now()
	}
	if s.transaction.IsZero() {
		s.transaction = s.queried
	}
}

// Resume notes that a portal of an earlier round is running.
func (s *Session) Resume() {
	if s != nil && s.state != active {
		s.Run(s.query)
	}
}

// Rest notes a ReadyForQuery with that status.
func (s *Session) Rest(status byte, application string) {
	if s == nil {
		return
	}
	now := time.Now()
	s.endRequest(now)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state, s.application, s.waited = states[status], application, now; s.state == idle {
		s.transaction = time.Time{}
	}
}

// Row has the columns of pg_stat_activity that a router knows. One that is left out is NULL.
type Row struct {
	PID         uint32 `json:"pid"`
	Role        string `json:"usename"`
	Application string `json:"application_name"`
	Query       string `json:"query"`
	// FirstPID is that of the Session, and no column.
	FirstPID uint32 `json:"first_pid,omitzero"`
	// Sessions, which is no column either, counts those that the row stands for.
	Sessions int `json:"sessions,omitzero"`
	Private
}

// Private has the columns that are not everyone's to see.
type Private struct {
	Address       netip.Addr `json:"client_addr,omitzero"`
	Port          uint16     `json:"client_port,omitzero"`
	Connected     time.Time  `json:"backend_start,omitzero"`
	Transaction   time.Time  `json:"xact_start,omitzero"`
	Queried       time.Time  `json:"query_start,omitzero"`
	Changed       time.Time  `json:"state_change,omitzero"`
	State         string     `json:"state,omitzero"`
	WaitEventType string     `json:"wait_event_type,omitzero"`
	WaitEvent     string     `json:"wait_event,omitzero"`
	Type          string     `json:"backend_type,omitzero"`
	XID           string     `json:"backend_xid,omitzero"`
	XMin          string     `json:"backend_xmin,omitzero"`
}

// Hidden stands for a statement that the viewer may not see.
const Hidden = "<insufficient privilege>"

func (s *Session) row(role string, viewer Viewer) Row {
	s.mu.Lock()
	defer s.mu.Unlock()
	row := Row{PID: s.PID, FirstPID: s.FirstPID, Role: role, Application: s.application, Query: Hidden}
	if !viewer.Commands(role) {
		return row
	}
	row.Query, row.Private = strings.ReplaceAll(s.query, "\x00", ""), Private{
		Address: s.Address.Addr().WithZone(""), Port: s.Address.Port(), State: s.state, Type: "client backend",
		Connected: s.connected, Transaction: s.transaction, Queried: s.queried, Changed: s.queried,
	}
	if s.state != active {
		row.Changed, row.WaitEventType, row.WaitEvent = s.waited, "Client", "ClientRead"
	}
	return row
}

// ByPID returns the session that each process ID names. A first one counts only if no other
// session has it too, first or now, so a false one takes no signal from a listed session.
func ByPID(rows []Row) map[uint32]*Row {
	named, claims := map[uint32]*Row{}, map[uint32]int{}
	for i := range rows {
		named[rows[i].PID] = &rows[i]
		claims[rows[i].FirstPID]++
	}
	for i := range rows {
		if first := rows[i].FirstPID; first != 0 && claims[first] == 1 && named[first] == nil {
			named[first] = &rows[i]
		}
	}
	return named
}

// Viewer is the role that asks.
type Viewer struct {
	Role     string
	Operator bool
}

// Commands reports whether the viewer may see and signal what a role does.
func (v Viewer) Commands(role string) bool { return v.Operator || role != "" && v.Role == role }
