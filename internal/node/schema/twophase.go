package schema

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

const (
	undefinedObject = "42704"
	refused         = "0A000"
	objectBusy      = "55000"
	busyRetry       = 2 * time.Millisecond
)

// Decide records a decision unless its GID has one, and says whether the one
// recorded is to commit. Act on that only after the gate (rule 16).
//
// Ended says that this shard's own part is not prepared. A decision may then have
// been dropped already, so no new one can be to commit.
func Decide(ctx context.Context, conn *pgconn.PgConn, d wire.Decision) (commit, ended bool, err error) {
	if err := logCauses(ctx, conn, d); err != nil {
		return false, false, err
	}
	// DO NOTHING would return no row to the loser of a race. RETURNING looks at the part
	// while the new row keeps every other decision waiting.
	row, err := queryRow(ctx, conn, `
		INSERT INTO zoneproof.decisions AS d (gid, commit) VALUES ($1, $2)
		ON CONFLICT (gid) DO UPDATE SET commit = d.commit
		RETURNING commit, CASE
			WHEN EXISTS (SELECT FROM pg_catalog.pg_prepared_xacts WHERE gid OPERATOR(pg_catalog.=) d.gid) THEN false
			WHEN old.gid IS NULL AND commit THEN zoneproof.refuse('the part has ended', '')
			ELSE true END`,
		d.GID, strconv.FormatBool(d.Commit))
	switch {
	case pgsql.State(err) == refused:
		return false, true, nil
	case err != nil:
		return false, false, fmt.Errorf("decide %q: %w", d.GID, err)
	}
	return string(row[0]) == "t", string(row[1]) == "t", nil
}

// logCauses needs no flush of its own, since the commit that follows has one.
func logCauses(ctx context.Context, conn *pgconn.PgConn, d wire.Decision) error {
	if len(d.Causes) == 0 {
		return nil
	}
	text, _ := json.Marshal(d.Causes) // numbers always encode
	if _, err := query(ctx, conn, "SELECT pg_catalog.pg_logical_emit_message(false, $1, $2::pg_catalog.text)", wal.CausesPrefix, string(text)); err != nil {
		return fmt.Errorf("log the causes of %q: %w", d.GID, err)
	}
	return nil
}

// Sweeper drops the decisions to abort that nobody can need. The zero value is ready.
//
// A decision's own part on this shard began before any part was prepared, and so before the
// decision. It may have no transaction id until it is prepared, but it has a virtual one. So once all
// the transactions that ran after a decision have ended, its part is prepared or never will be.
type Sweeper struct {
	// aborts were decided before the transactions in running were listed. Both are arrays as text.
	aborts, running string
}

// Sweep drops old decisions to abort whose parts on this shard are over, so that Decide would refuse
// to commit. It returns some of the old decisions to commit, which must stay until all parts have.
func (s *Sweeper) Sweep(ctx context.Context, conn *pgconn.PgConn, age time.Duration) (leftovers []string, err error) {
	const old = "pg_catalog.now() OPERATOR(pg_catalog.-) decided OPERATOR(pg_catalog.>) $1::pg_catalog.interval"
	interval := strconv.FormatInt(age.Milliseconds(), 10) + " ms"
	rows, err := query(ctx, conn, "SELECT gid FROM zoneproof.decisions WHERE commit AND "+old+" ORDER BY gid LIMIT 64", interval)
	if err == nil && s.aborts == "" {
		var row [][]byte // the locks are read after the snapshot is taken
		if row, err = queryRow(ctx, conn, "SELECT pg_catalog.array_agg(gid), CASE WHEN pg_catalog.count(*) OPERATOR(pg_catalog.>) 0 THEN ARRAY("+runningSQL+") END"+
			" FROM zoneproof.decisions WHERE NOT commit AND "+old, interval); err == nil {
			s.aborts, s.running = string(row[0]), string(row[1])
		}
	}
	if err == nil && s.aborts != "" {
		err = s.dropAborts(ctx, conn)
	}
	if err != nil {
		return nil, fmt.Errorf("sweep old decisions: %w", err)
	}
	for _, row := range rows {
		leftovers = append(leftovers, string(row[0]))
	}
	return leftovers, nil
}

// runningSQL lists the other transactions of clients' backends.
const runningSQL = `SELECT virtualxid FROM pg_catalog.pg_locks JOIN pg_catalog.pg_stat_activity USING (pid)
	WHERE virtualxid IS NOT NULL AND backend_type OPERATOR(pg_catalog.=) 'client backend' AND pid OPERATOR(pg_catalog.<>) pg_catalog.pg_backend_pid()`

// dropAborts looks for prepared parts last, since a part is listed as one before it stops running.
func (s *Sweeper) dropAborts(ctx context.Context, conn *pgconn.PgConn) error {
	running, err := query(ctx, conn, runningSQL+" AND virtualxid OPERATOR(pg_catalog.=) ANY ($1)", s.running)
	if err != nil || len(running) > 0 {
		return err
	}
	_, err = query(ctx, conn, `DELETE FROM zoneproof.decisions d WHERE NOT commit AND gid OPERATOR(pg_catalog.=) ANY ($1)
		AND NOT EXISTS (SELECT FROM pg_catalog.pg_prepared_xacts WHERE gid OPERATOR(pg_catalog.=) d.gid)`, s.aborts)
	if err == nil {
		*s = Sweeper{}
	}
	return err
}

// Forget drops a decision, if there is one.
func Forget(ctx context.Context, conn *pgconn.PgConn, gid string) error {
	if _, err := query(ctx, conn, "DELETE FROM zoneproof.decisions WHERE gid OPERATOR(pg_catalog.=) $1", gid); err != nil {
		return fmt.Errorf("forget %q: %w", gid, err)
	}
	return nil
}

// Finish commits or rolls back a prepared transaction. One that doesn't exist
// counts as finished. It waits for one that another backend is working on.
func Finish(ctx context.Context, conn *pgconn.PgConn, d wire.Decision) error {
	if err := logCauses(ctx, conn, d); err != nil {
		return err
	}
	gid, err := conn.EscapeString(d.GID)
	if err != nil {
		return fmt.Errorf("finish %q: %w", d.GID, err)
	}
	sql := "ROLLBACK PREPARED '" + gid + "'"
	if d.Commit {
		sql = "COMMIT PREPARED '" + gid + "'"
	}
	for {
		_, err := query(ctx, conn, sql)
		switch code := pgsql.State(err); {
		case err == nil || code == undefinedObject:
			return nil
		case code != objectBusy:
			return fmt.Errorf("finish %q: %w", d.GID, err)
		}
		select {
		case <-time.After(busyRetry):
		case <-ctx.Done():
			return fmt.Errorf("finish %q: %w", d.GID, ctx.Err())
		}
	}
}

// ListPrepared lists the GIDs of the prepared transactions, oldest first.
func ListPrepared(ctx context.Context, conn *pgconn.PgConn) (gids []string, err error) {
	rows, err := query(ctx, conn, "SELECT gid FROM pg_catalog.pg_prepared_xacts ORDER BY prepared")
	if err != nil {
		return nil, fmt.Errorf("list prepared transactions: %w", err)
	}
	for _, row := range rows {
		gids = append(gids, string(row[0]))
	}
	return gids, nil
}

// ListPreparedBlockers has, for each backend that waits for a prepared transaction, the
// GIDs of those that hold the lock. It doesn't ask which of them hold it in a harmless mode.
//
// Waiters are matched with holders here. PostgreSQL can't estimate pg_locks, and would join it with itself in nested loops.
func ListPreparedBlockers(ctx context.Context, conn *pgconn.PgConn) (map[int][]string, error) {
	rows, err := query(ctx, conn, `
		SELECT pid, ROW(locktype, l.database, relation, page, tuple, virtualxid, transactionid, classid, objid, objsubid)::text,
			pg_catalog.max(part.gid) OVER (PARTITION BY virtualtransaction)
		FROM pg_catalog.pg_locks l LEFT JOIN pg_catalog.pg_prepared_xacts part ON part.transaction = transactionid AND pid IS NULL
		WHERE CASE WHEN granted THEN pid IS NULL ELSE 0 = ANY (pg_catalog.pg_blocking_pids(pid)) END`)
	if err != nil {
		return nil, fmt.Errorf("list the waits for prepared transactions: %w", err)
	}
	wanted, holders := map[int]string{}, map[string][]string{}
	for _, row := range rows {
		if target, gid := string(row[1]), string(row[2]); len(row[0]) > 0 {
			pid, _ := strconv.Atoi(string(row[0])) // PostgreSQL printed it
			wanted[pid] = target
		} else if gid != "" && !slices.Contains(holders[target], gid) {
			holders[target] = append(holders[target], gid)
		}
	}
	blockers := map[int][]string{}
	for pid, target := range wanted {
		blockers[pid] = holders[target]
	}
	return blockers, nil
}
