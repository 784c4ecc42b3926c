package postgres

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/wal"
)

// monitor is a kept session that takes both SQL and replication commands. The
// channel holds it, or nil, while nobody is using it.
type monitor struct {
	instance *Instance
	idle     chan *pgconn.PgConn
}

func newMonitor(i *Instance) monitor {
	m := monitor{instance: i, idle: make(chan *pgconn.PgConn, 1)}
	m.idle <- nil
	return m
}

// row returns the first row of a query that is safe to repeat: replay may
// cancel any query on a standby, or end its session.
func (m monitor) row(ctx context.Context, query string) (row [][]byte, err error) {
	var conn *pgconn.PgConn
	select {
	case conn = <-m.idle:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { m.idle <- conn }()
	for range 5 {
		if conn == nil || conn.IsClosed() {
			if conn, err = m.instance.Connect(ctx, Superuser, map[string]string{"replication": "database"}); err != nil {
				continue
			}
		}
		var results []*pgconn.Result
		if results, err = conn.Exec(ctx, query).ReadAll(); err == nil {
			return results[0].Rows[0], nil
		}
	}
	return nil, err
}

func (m monitor) close(ctx context.Context) {
	if conn := <-m.idle; conn != nil {
		_ = conn.Close(ctx)
	}
	m.idle <- nil
}

// Position returns the epoch and the end of the last replayed record. On a
// primary it returns how far WAL is flushed, which may be inside a record.
func (s *Server) Position(ctx context.Context) (wal.Position, error) {
	position, err := s.position(ctx)
	if err != nil {
		return wal.Position{}, fmt.Errorf("read PostgreSQL's position: %w", err)
	}
	return position, nil
}

// No one query gives both parts, so the epoch is read before and after the LSN.
func (s *Server) position(ctx context.Context) (wal.Position, error) {
	if err := s.Err(); err != nil {
		return wal.Position{}, err
	}
	before, err := s.epoch(ctx)
	for err == nil {
		var row [][]byte
		if row, err = s.monitor.row(ctx, `SELECT CASE WHEN pg_catalog.pg_is_in_recovery()
			THEN pg_catalog.pg_last_wal_replay_lsn() ELSE pg_catalog.pg_current_wal_flush_lsn() END`); err != nil {
			break
		}
		lsn, parseErr := wal.ParseLSN(string(row[0]))
		after, epochErr := s.epoch(ctx)
		if err = errors.Join(parseErr, epochErr); err == nil && after == before {
			return wal.Position{Epoch: after, LSN: lsn}, nil
		}
		before = after
	}
	return wal.Position{}, err
}

// epoch is the timeline of the last replayed record, or that of a primary.
func (s *Server) epoch(ctx context.Context) (wal.Epoch, error) {
	row, err := s.monitor.row(ctx, "IDENTIFY_SYSTEM")
	if err != nil {
		return 0, err
	}
	timeline, err := strconv.ParseUint(string(row[1]), 10, 32)
	return wal.Epoch(timeline), err
}

// UnblockReplay ends the sessions that may be holding up replay, if it is held
// up. PostgreSQL cancels a conflicting reader by itself, but not one that is
// stuck writing to a client that doesn't read. Call it while replay lags.
func (s *Server) UnblockReplay(ctx context.Context) error {
	if !s.accepting() {
		return nil
	}
	const stuck = "FROM pg_catalog.pg_stat_activity WHERE backend_type = 'client backend' AND wait_event = 'ClientWrite'"
	row, err := s.monitor.row(ctx, "SELECT pg_catalog.pg_last_wal_replay_lsn(), pg_catalog.count(*) "+stuck)
	if err != nil || string(row[1]) == "0" {
		return err
	}
	replayed := string(row[0])
	time.Sleep(10 * time.Millisecond)
	// While it signals a reader over and over, replay shows no wait event.
	_, err = s.monitor.row(ctx, "SELECT pg_catalog.count(pg_catalog.pg_terminate_backend(pid)) "+stuck+`
		AND pg_catalog.pg_last_wal_replay_lsn()::text = '`+replayed+`' AND EXISTS (
			SELECT FROM pg_catalog.pg_stat_activity WHERE backend_type = 'startup'
			AND coalesce(wait_event_type, '') NOT IN ('Activity', 'Timeout', 'IO'))`)
	return err
}
