package decode

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/changes"
	"zoneproof/internal/postgres"
)

// A shard refuses the rows that it knows could not become lines. Should one be
// stored all the same, a schema line with rows_changed takes its place, so that it
// holds up nothing and no consumer misses it unawares (rule 15).

// ErrOmitted ends a decoder that has got past such a transaction. Another can go on.
var ErrOmitted = errors.New("left out the rest of a transaction that PostgreSQL cannot decode")

// These reasons are in lines, and so must be the same on every seat.
var (
	errTooLarge   = errors.New("a row takes over 1 GB as JSON")
	errNoIdentity = errors.New("the table has lost REPLICA IDENTITY FULL")
	errUnreadable = errors.New("PostgreSQL cannot write a row of this transaction as text")
)

func (l *lines) omit(table *definition, reason error) error {
	public := table.public(news{RowsChanged: true})
	public.Omitted = reason.Error()
	return l.schema(table.Name, public)
}

// orOmit takes the outcome of writing a row's line.
func (l *lines) orOmit(table *definition, err error) error {
	if errors.Is(err, errTooLarge) {
		return l.omit(table, errTooLarge)
	}
	return err
}

// isRowsFault tells an error that a row will cause on every seat, at every attempt,
// from one such as a lack of memory, a damaged page or a cancellation.
func isRowsFault(e *pgconn.PgError) bool {
	const dataException, wrongType, pastLimit, unsupported = "22", "42804", "54", "0A"
	return strings.HasPrefix(e.Message, "invalid memory alloc request size") ||
		slices.ContainsFunc([]string{dataException, wrongType, pastLimit, unsupported}, func(class string) bool { return strings.HasPrefix(e.Code, class) })
}

// recurs says that every seat's walsender fails so, at the same change.
func recurs(e *pgconn.PgError) bool {
	return isTangled(e) || strings.Contains(e.Where, "in the change callback") && isRowsFault(e)
}

// fail takes the error with which the walsender stops.
func (d *Decoder) fail(ctx context.Context, cause *pgconn.PgError) error {
	switch {
	case d.inTransaction() && recurs(cause):
	case isTangled(cause) && d.footing.firm:
		if err := d.beginUnsent(ctx); err != nil {
			return errors.Join(cause, err)
		}
	default:
		return orUnsound(cause)
	}
	return d.omitRest(ctx, cause)
}

// omitRest ends a transaction in which the walsender failed. PostgreSQL can skip no
// single row, nor say which tables the rest would have changed, so each gets a line.
func (d *Decoder) omitRest(ctx context.Context, cause error) error {
	defined, err := d.definedByRest(ctx)
	if err == nil {
		err = errors.Join(d.tellTruncations(), d.release(nil))
	}
	for _, row := range defined {
		err = errors.Join(err, d.define(row))
	}
	for _, relid := range slices.Sorted(maps.Keys(d.definitions)) {
		if table := d.definitions[relid]; table.isRoot() && err == nil {
			err = d.omit(table, errUnreadable)
		}
	}
	if err != nil {
		return errors.Join(cause, err)
	}
	commit := d.at.Commit
	if d.config.Listeners != nil {
		d.config.Listeners.Lose(changes.Reached(commit + 2))
	}
	d.end(changes.Tip{Through: changes.Reached(commit + 2), Definitions: d.defined, Tenure: d.tenure}) // the next place where a record could start
	if err := d.flush(); err != nil {
		return err
	}
	return fmt.Errorf("%w, at %s: %w", ErrOmitted, commit, cause)
}

// definedByRest reads the rows of zoneproof.definitions that the walsender had yet to send.
func (d *Decoder) definedByRest(ctx context.Context) ([][][]byte, error) {
	conn, err := d.config.Connect(ctx, postgres.Superuser, Settings)
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close(ctx) }()
	// A commit is in the WAL just before it shows. Before a shard is migrated, it has no column author.
	results, err := conn.Exec(ctx, fmt.Sprintf(`
		SELECT FROM pg_locks WHERE transactionid = '%[1]d' AND mode = 'ExclusiveLock' AND granted;
		SELECT number, relid, facts, news FROM zoneproof.definitions d
		WHERE number > %[2]d AND lsn < '%[3]s' AND to_jsonb(d) ->> 'author' = '%[1]d' ORDER BY number`, d.xid, d.defined, d.at.Commit)).ReadAll()
	if err != nil {
		return nil, err
	}
	if len(results[0].Rows) > 0 {
		return nil, errors.New("the transaction has not ended yet")
	}
	return results[1].Rows, nil
}
