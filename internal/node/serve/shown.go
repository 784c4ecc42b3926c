package serve

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/serve/commits"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

const (
	// usualShowing is how long a commit may be under way before it is worth reading the WAL for its record.
	usualShowing = 5 * time.Millisecond

	reasonUnshown = "a commit that a replica has shown has not ended on the primary"
)

// awaitShown holds a request until the primary shows all that a replica has shown its session (rule 4). It reports whether the job may go on.
func (j arrival) awaitShown() bool {
	server, d := j.server, j.duty
	order := server.orders.Of(d.Primary)
	if order == nil { // the epoch is over
		return true
	}
	wait, lasts := order.Unshown(&j.Footprint, j.open.After)
	if wait == nil || !lasts && j.sitOut(wait, usualShowing) {
		return true
	}
	ctx, stop := context.WithCancel(d.Postgres)
	defer stop()
	go func() {
		for again := true; again; again = chans.Sleep(ctx, usualShowing) {
			_, _ = server.looks.Ask(ctx, order, func(ctx context.Context) (struct{}, error) { // it fails only once the wait is over
				server.look(ctx, d, order)
				return struct{}{}, nil
			})
		}
	}()
	return j.sitOut(wait, commitPatience) || j.giveUpWait(j.first, reasonUnshown)
}

func (s *Server) look(ctx context.Context, d *duty.Duty, order *commits.Order) {
	order.Look(func(from wal.LSN) (through wal.LSN, all bool) {
		end, err := duty.Wait(ctx, d.Primary)
		if err != nil {
			return from, false
		}
		snapshot, err := withOwn(s.own, d, takeSnapshot)
		if err == nil {
			through, err = d.Primary.Shown(ctx, from, end, snapshot)
		}
		if err != nil {
			s.config.Log.Debug("cannot tell which commits queries see", "err", err)
		}
		return through, through >= end
	})
}

func takeSnapshot(ctx context.Context, conn *pgconn.PgConn) (wal.Snapshot, error) {
	result := conn.ExecParams(ctx, "SELECT pg_catalog.pg_current_snapshot()", nil, nil, nil, nil).Read()
	if result.Err != nil {
		return nil, result.Err
	}
	return wal.ParseSnapshot(string(result.Rows[0][0])), nil
}

// giveUpWait fails or refuses a job whose wait for commits has not come to its end. Unbegun says that the stream has run nothing.
func (j arrival) giveUpWait(unbegun bool, reason string) (goesOn bool) {
	switch {
	case j.abortReason() != "":
		j.refuse(wire.Aborted, j.abortReason())
	case !j.mayWait():
		j.fail(canceledError)
	case unbegun:
		j.refuse(wire.Overloaded, reason)
	default:
		j.refuse(wire.Aborted, reason)
	}
	return false
}
