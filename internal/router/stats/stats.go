// Package stats gathers from routers and nodes what one PostgreSQL would show in its
// statistics: sessions, locks, statements, sizes and counters. See [plan.Source].
package stats

import (
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/activity"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/question"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

const (
	codeWarning     = "01000"
	codeNoPrivilege = "42501"
	codeNotReady    = "55000"
)

// Fleet is the part of a *fleet.Fleet that the package uses.
type Fleet interface {
	Map() *owners.Map
	question.Routers
	Call(ctx context.Context, shard int, zone topology.Zone, call wire.Call) (wire.Answer, error)
	AskPrimary(ctx context.Context, shard int, call wire.Call) (wire.Answer, error)
}

// Asker gathers for one statement of a session. What it returns goes into that statement's
// text, which the client can read. So it never has what the viewer may not see.
type Asker struct {
	Fleet   Fleet
	Viewer  activity.Viewer
	PID     uint32
	Address netip.AddrPort
	Out     *pgmsg.Output

	sessions []activity.Row
	// named has those that the statement may signal.
	named map[uint32]*activity.Row
}

// Gather returns a source as JSON.
func (a *Asker) Gather(ctx context.Context, source plan.Source) ([]byte, error) {
	gathered, err := a.gather(ctx, source)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(gathered)
}

func (a *Asker) gather(ctx context.Context, source plan.Source) (any, error) {
	switch source {
	case plan.OwnPID:
		return a.PID, nil
	case plan.OwnAddress:
		return []any{a.Address.Addr().Unmap().WithZone(""), a.Address.Port()}, nil
	case plan.Sessions:
		return a.activity(ctx), nil
	case plan.Signals:
		return a.standings(ctx), nil
	case plan.Blockers:
		return a.blockers(ctx)
	case plan.Locks:
		return listFromPrimaries[json.RawMessage](ctx, a.Fleet, wire.Locks, patience)
	case plan.Statements:
		return a.statements(ctx), nil
	case plan.ResetStatements:
		if !a.Viewer.Operator {
			return nil, pgmsg.NewError(codeNoPrivilege, "permission denied for function pg_stat_statements_reset")
		}
		return nil, nil
	}
	total := sums{}
	return total, fromPrimaries(ctx, a.Fleet, wire.Topic(source), patience, total.add)
}

// Act does what a statement's notice asks for: see zoneproof.tell_router.
func (a *Asker) Act(ctx context.Context, notice string) {
	var action string
	var pid uint32
	_, _ = fmt.Sscan(notice, &action, &pid) // anything else is no action
	if row := a.named[pid]; row != nil {
		pid = row.PID
	}
	switch {
	case action == "reset" && a.Viewer.Operator:
		_, silent := fromSeats(ctx, a.Fleet, wire.ResetStatements)
		a.warn(silent, "whose counts were not reset")
	case action == "cancel" && pid != a.PID || action == "terminate":
		if err := activity.Signal(ctx, a.Fleet, a.Viewer, a.PID, pid, action == "terminate"); err != nil && pid != a.PID {
			a.Out.Warn(pgmsg.NewError(codeWarning, "could not send signal to process %d: its router did not answer", pid))
		}
	}
}

func (a *Asker) warn(silent []string, consequence string) {
	const named = 10
	if len(silent) > 0 {
		a.Out.Warn(pgmsg.NewError(codeWarning, "no answer from %s (%d in all), %s",
			strings.Join(silent[:min(len(silent), named)], ", "), len(silent), consequence))
	}
}

func (a *Asker) listSessions(ctx context.Context) []activity.Row {
	if a.sessions == nil {
		var silent []string
		a.sessions, silent = activity.List(ctx, a.Fleet, a.Viewer)
		a.warn(silent, "whose sessions are missing")
	}
	return a.sessions
}

// backend is a row of wire.Backends.
type backend struct {
	PID      uint32   `json:"pid"`
	Blockers []uint32 `json:"blockers"`
	activity.Private
}

// activity adds what each session's backends are waiting for, as far as shards tell in time.
func (a *Asker) activity(ctx context.Context) []activity.Row {
	told := make(chan []backend, 1)
	go func() {
		backends, _ := listFromPrimaries[backend](ctx, a.Fleet, wire.Backends, question.Patience)
		told <- backends
	}()
	rows := slices.Clone(a.listSessions(ctx))
	visible := map[uint32]*activity.Row{}
	for i := range rows {
		if a.Viewer.Commands(rows[i].Role) {
			visible[rows[i].PID] = &rows[i]
		}
	}
	for _, b := range <-told {
		row := visible[b.PID]
		if row == nil {
			continue
		}
		if row.XID == "" && row.XMin == "" {
			row.XID, row.XMin = b.XID, b.XMin
		}
		if row.WaitEventType == "" && b.WaitEventType != "Client" || b.WaitEventType == "Lock" {
			row.WaitEventType, row.WaitEvent = b.WaitEventType, b.WaitEvent
		}
	}
	return rows
}

func (a *Asker) standings(ctx context.Context) map[uint32]string {
	standings := map[uint32]string{}
	a.named = activity.ByPID(a.listSessions(ctx))
	for pid, row := range a.named {
		switch {
		case row.PID == a.PID:
			standings[pid] = "own"
		case a.Viewer.Commands(row.Role):
			standings[pid] = "allowed"
		default:
			standings[pid] = "denied"
		}
	}
	standings[a.PID] = "own"
	return standings
}

func (a *Asker) blockers(ctx context.Context) (map[uint32][]uint32, error) {
	backends, err := listFromPrimaries[backend](ctx, a.Fleet, wire.Backends, patience)
	blockers := map[uint32][]uint32{}
	for _, b := range backends {
		if len(b.Blockers) > 0 {
			blockers[b.PID] = append(blockers[b.PID], b.Blockers...)
		}
	}
	return blockers, err
}
