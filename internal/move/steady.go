package move

import (
	"context"
	"fmt"
	"slices"

	"zoneproof/internal/pgsql"
)

const (
	// beginDump lets a REPEATABLE READ block that starts with it copy from every shard, in one cut. At any
	// level it lifts FORCE ROW LEVEL SECURITY from the caller's own tables, and must then be rolled back. It also lets COPY give a column of type oid.
	beginDump = "SELECT zoneproof.begin_dump()"

	endSnapshot = "ROLLBACK"
	// endLocks fails if a failover has let go of any.
	endLocks = "ROLLBACK TO locked; COMMIT"

	// lockPatience is under deadlock_timeout, so that it is the dump which gives way to a writer.
	lockPatience     = "SET LOCAL lock_timeout = '300ms'"
	lockRounds       = 16
	lockNotAvailable = "55P03"
	deadlockDetected = "40P01"
)

// holdStill opens the transaction in which the rows are read, and returns the statements that end it.
func (w *dumper) holdStill(ctx context.Context) (end string, err error) {
	if !w.Live {
		if locked, err := w.lockTables(ctx); err != nil {
			return "", err
		} else if locked {
			return endLocks, w.exec(ctx, "SAVEPOINT locked; "+beginDump)
		}
		fmt.Fprintln(w.Progress, "Writers take the tables in no one order, so they can't be made to wait. The dump reads one snapshot, as with --live.")
	}
	if w.files, err = w.rows(ctx, filesSQL); err != nil {
		return "", err
	}
	if err = w.exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ; "+beginDump); err != nil {
		err = fmt.Errorf("take one snapshot of all shards, which needs every router and node on this release: %w", err)
	}
	return endSnapshot, err
}

// filesSQL tells of a TRUNCATE that raised no version, as a function's of a table on shard 0 does.
const filesSQL = `SELECT oid::regclass, relfilenode FROM pg_class
	WHERE relkind = 'r' AND oid >= 16384 AND relnamespace::regnamespace::text NOT IN ('zoneproof', 'zoneproof_load') ORDER BY oid`

// requireSameFiles finds a table that was truncated before it was read, which even an older snapshot sees empty.
// It asks in another session while the dump has its locks, since a TRUNCATE that waits for them does no harm.
func (w *dumper) requireSameFiles(ctx context.Context) error {
	files, err := w.present(ctx, filesSQL)
	for i, file := range files[:min(len(files), len(w.files))] {
		if file[0] == w.files[i][0] && file[1] != w.files[i][1] {
			return fmt.Errorf("%s was truncated or rewritten during the dump", file[0])
		}
	}
	return err
}

// lockTables learns the writers' order. A writer that holds the next table may be waiting for one that
// the dump has, so the dump lets go of all, and takes that table first in its next round.
func (w *dumper) lockTables(ctx context.Context) (locked bool, _ error) {
	order := slices.DeleteFunc(slices.Clone(w.tables), func(t table) bool { return !t.holdsRows || t.isWithheld })
	for range lockRounds {
		i, err := w.lockInOrder(ctx, order)
		if code := pgsql.State(err); code != lockNotAvailable && code != deadlockDetected {
			return err == nil, err
		}
		if err := w.exec(ctx, "ROLLBACK"); err != nil {
			return false, err
		}
		order = slices.Concat(order[i:i+1], order[:i], order[i+1:])
	}
	return false, nil
}

// lockInOrder returns the index of the table that it fails on.
func (w *dumper) lockInOrder(ctx context.Context, order []table) (int, error) {
	if err := w.exec(ctx, "BEGIN ISOLATION LEVEL READ COMMITTED"); err != nil {
		return 0, err
	}
	for i, t := range order {
		sql := "LOCK ONLY " + t.name + " IN SHARE MODE"
		if i == 0 { // which may wait, since nothing is held yet
			sql += "; " + lockPatience
		}
		if err := w.exec(ctx, sql); err != nil {
			return i, err
		}
	}
	return 0, w.exec(ctx, "SET LOCAL lock_timeout = 0")
}
