package postgres

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/chans"
)

// Autovacuum goes by counts of changed rows, which are not in the WAL. A new primary's start at zero, so a table that
// changes by less than its threshold in each epoch would never be vacuumed or analyzed. ANALYZE estimates a table's dead rows
// anew, and autovacuum judges those. To vacuum every table instead would log each page with a changed row, at every failover.

const (
	vacuumApplication = "zoneproof vacuum"

	pace = `SELECT set_config('vacuum_cost_delay', delay, false) FROM current_setting('autovacuum_vacuum_cost_delay') delay WHERE delay <> '-1'`
	// The order is random so that short epochs starve no table.
	listTables = `SELECT oid::regclass, oid FROM pg_class
		WHERE relkind IN ('r', 'm') AND relpersistence = 'p' AND current_setting('autovacuum')::bool AND NOT EXISTS (
			SELECT FROM pg_options_to_table(reloptions)
			WHERE CASE option_name WHEN 'autovacuum_enabled' THEN NOT option_value::bool END)
		ORDER BY random()`
	// A table of one page gains nothing, and if it is about to grow, a plan made for one page would be bad.
	// Nothing estimates how many rows were inserted. So a table has grown, as autovacuum has it, when its pages pass a power of 1.2.
	describeTable = `SELECT floor(log(1.2, greatest(pages, 1))) > floor(log(1.2, greatest(relpages, 1))), pages - relallvisible <= 128
		FROM pg_class, LATERAL (SELECT pg_relation_size(oid) / 8192 pages) size
		WHERE oid = %s AND (pages > 1 OR pg_relation_size(reltoastrelid) > 8192)`
	// Truncating takes a lock that stops readers, on the replicas too.
	vacuum = "VACUUM (TRUNCATE false, PARALLEL 0, SKIP_DATABASE_STATS, ANALYZE %t, PROCESS_MAIN %t) ONLY %s"
)

// Naptime is the time between autovacuum's rounds.
func (s *Server) Naptime(ctx context.Context) (time.Duration, error) {
	row, err := s.monitor.row(ctx, "SELECT extract(epoch FROM current_setting('autovacuum_naptime')::interval)::int")
	if err != nil {
		return 0, err
	}
	seconds, err := strconv.Atoi(string(row[0]))
	return time.Duration(seconds) * time.Second, err
}

// CatchUpVacuum analyzes every table, and then vacuums what autovacuum can't judge. Like autovacuum it paces
// itself, runs a table's code read-only and as its owner (rule 18), and yields to whoever wants a lock.
func (s *Server) CatchUpVacuum(ctx context.Context) error {
	conn, err := s.instance.Connect(ctx, Superuser, map[string]string{"application_name": vacuumApplication, "lock_timeout": "20ms"})
	if err != nil {
		return err
	}
	defer func() { _ = conn.Conn().Close() }()
	group, ctx := errgroup.WithContext(ctx)
	working, done := context.WithCancel(ctx)
	defer done()
	yield := fmt.Sprintf(`SELECT count(pg_cancel_backend(%d)) FROM pg_stat_get_activity(NULL)
		WHERE CASE wait_event_type WHEN 'Lock' THEN %[1]d = ANY (pg_blocking_pids(pid)) END`, conn.PID())
	group.Go(func() error {
		defer done()
		return s.vacuumTables(ctx, conn)
	})
	group.Go(func() (err error) {
		for err == nil && chans.Sleep(working, 50*time.Millisecond) {
			_, err = s.monitor.row(ctx, yield)
		}
		return err
	})
	return group.Wait()
}

func (s *Server) vacuumTables(ctx context.Context, conn *pgconn.PgConn) error {
	results, err := conn.Exec(ctx, pace+";"+listTables+"; SET default_transaction_read_only = on").ReadAll()
	if err != nil {
		return err
	}
	var queue []chore
	for _, step := range []step{analyzeStep, vacuumStep} {
		for _, row := range results[1].Rows {
			queue = append(queue, chore{step, string(row[0]), string(row[1])})
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		next := queue[0]
		err := next.run(ctx, conn)
		s.instance.NoteFailure(err)
		switch {
		case conn.IsClosed() || ctx.Err() != nil:
			return errors.Join(err, ctx.Err())
		case gaveWay(err):
			queue = append(queue, next)
			chans.Sleep(ctx, time.Second)
		case err != nil: // it was dropped, say, or the code of an index fails
			s.instance.ws.Log().Debug("skipping a table", "table", next.table, "err", err)
		}
	}
	return nil
}

// chore is one step for one table.
type chore struct {
	step       step
	table, oid string
}

func (c chore) run(ctx context.Context, conn *pgconn.PgConn) error {
	results, err := conn.Exec(ctx, fmt.Sprintf(describeTable, c.oid)).ReadAll()
	if err != nil || len(results[0].Rows) == 0 {
		return err
	}
	row := results[0].Rows[0]
	return conn.Exec(ctx, c.step(c.table, string(row[0]) == "t", string(row[1]) == "t")).Close()
}

// step returns a statement, or none. A table is cheap if a vacuum would visit few of its pages.
type step func(table string, grown, cheap bool) string

// analyzeStep leaves a grown table for later. Its growth would no longer show, if a failover then came before its vacuum.
func analyzeStep(table string, grown, _ bool) string {
	if grown {
		return ""
	}
	return "ANALYZE ONLY " + table
}

// vacuumStep always takes in a table's TOAST, which ANALYZE doesn't sample. A page of that has few values, so its cost goes by what has changed.
func vacuumStep(table string, grown, cheap bool) string {
	return fmt.Sprintf(vacuum, grown, grown || cheap, table)
}

func gaveWay(err error) bool {
	const canceled, lockNotAvailable = "57014", "55P03"
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (failure.Code == canceled || failure.Code == lockNotAvailable)
}

// CancelVacuums interrupts autovacuum's workers, and CatchUpVacuum. They soon begin again.
func (s *Server) CancelVacuums(ctx context.Context) error {
	return execute(ctx, s.instance.Dial, Database, `SELECT pg_cancel_backend(pid) FROM pg_stat_activity
		WHERE backend_type = 'autovacuum worker' OR (usename = current_user AND application_name = '`+vacuumApplication+`')`)
}
