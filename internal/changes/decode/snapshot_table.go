package decode

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/changes"
	"zoneproof/internal/pgsql"
)

// ErrOutdated says that a table no longer holds what the snapshot saw of it. A new snapshot can succeed.
var ErrOutdated = errors.New("DDL has changed the table since the snapshot began")

// A snapshot's queries see the rows of its own moment, but PostgreSQL finds the table,
// its file and its columns as they are now. So a table is locked, and then compared.

// storageSQL gives what decides which values a COPY of a table reads.
const storageSQL = `SELECT relfilenode, attnum, attname, atttypid FROM pg_class c
	LEFT JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped WHERE c.oid = %d ORDER BY attnum`

// lockedSQL says whether a backend has locked one table, and no other of the users'.
const lockedSQL = `SELECT array_agg(DISTINCT c.oid) = '{%d}' FROM pg_locks JOIN pg_class c ON c.oid = relation
	WHERE pid = %d AND relkind <> ALL ('{i,I,t}') AND c.oid >= 16384 AND relnamespace <> 'zoneproof'::regnamespace`

// The planner evaluates parts of the expressions of a table's indexes and
// statistics. This finds those that use anything of the users', other than an enum. A domain
// runs its checks, and any type that could hold one may get it at any time. One immutable built-in loads a partition key.
const plansUsersCodeSQL = `SELECT FROM pg_depend d WHERE d.refobjid >= 16384
	AND CASE d.refclassid
		WHEN 'pg_proc'::regclass THEN NOT EXISTS (SELECT FROM pg_proc p JOIN pg_authid r ON r.oid = proowner WHERE p.oid = d.refobjid AND rolsuper)
		WHEN 'pg_operator'::regclass THEN NOT EXISTS (SELECT FROM pg_operator o JOIN pg_authid r ON r.oid = oprowner WHERE o.oid = d.refobjid AND rolsuper)
		WHEN 'pg_type'::regclass THEN NOT EXISTS (SELECT FROM pg_type WHERE d.refobjid IN (oid, typarray) AND typtype IN ('b', 'e') AND typelem = 0) END
	AND (d.classid, d.objid) IN (
		SELECT 'pg_class'::regclass, indexrelid FROM pg_index WHERE indrelid = %[1]d
		UNION ALL SELECT 'pg_statistic_ext'::regclass, oid FROM pg_statistic_ext WHERE stxrelid = %[1]d)
	UNION ALL SELECT FROM (
		SELECT concat(indexprs, indpred) FROM pg_index WHERE indrelid = %[1]d
		UNION ALL SELECT stxexprs::text FROM pg_statistic_ext WHERE stxrelid = %[1]d) AS stored (tree)
	WHERE strpos(tree, format(':funcid %%s ', 'satisfies_hash_partition'::regproc::oid)) > 0`

// copyLeaf holds the table's lock only meanwhile.
func (s *Snapshot) copyLeaf(ctx context.Context, d *definition, leaf uint32, rows *copyRows) error {
	table, err := s.lock(ctx, leaf)
	if err != nil {
		return err
	}
	command, err := s.copyCommand(ctx, d, leaf, table)
	if err != nil {
		return err
	}
	if _, err := s.conn.CopyTo(ctx, rows, command); err != nil {
		if e, ok := errors.AsType[*pgconn.PgError](err); ok && isRowsFault(e) {
			return unfit(err)
		}
		return err
	}
	// No lock keeps a schema from being renamed, so the name may have led elsewhere after all.
	if err := s.requireLocked(ctx, leaf); err != nil {
		return err
	}
	_, err = query(ctx, s.conn, "ROLLBACK TO unlocked; RELEASE unlocked")
	return err
}

// lock returns the present name of a table that is stored as the snapshot saw it.
func (s *Snapshot) lock(ctx context.Context, leaf uint32) (string, error) {
	names, err := query(ctx, s.present, fmt.Sprintf("SELECT format('%%s.%%I', relnamespace::regnamespace, relname) FROM pg_class WHERE oid = %d", leaf))
	if err != nil {
		return "", err
	}
	if len(names) == 0 {
		return "", ErrOutdated
	}
	table, storage := string(names[0][0]), fmt.Sprintf(storageSQL, leaf)
	was, err := query(ctx, s.conn, `SAVEPOINT unlocked; SET LOCAL constraint_exclusion = off;
		SET LOCAL restrict_nonsystem_relation_kind = 'view, foreign-table'; LOCK ONLY `+table+" IN ACCESS SHARE MODE; "+storage)
	if err != nil {
		return "", err
	}
	if err := s.requireLocked(ctx, leaf); err != nil {
		return "", err
	}
	is, err := query(ctx, s.present, storage)
	if err == nil && !reflect.DeepEqual(was, is) {
		err = ErrOutdated
	}
	return table, err
}

func (s *Snapshot) requireLocked(ctx context.Context, leaf uint32) error {
	rows, err := query(ctx, s.present, fmt.Sprintf(lockedSQL, leaf, s.PID()))
	if err == nil && string(rows[0][0]) != "t" {
		return ErrOutdated
	}
	return err
}

// watchShapes returns a check of the rows that have been read of a table by then. Their text follows
// the types and names of the present, which no lock of a reader holds still.
func (s *Snapshot) watchShapes(ctx context.Context, relid uint32, d *definition) (check func() error, _ error) {
	if len(d.Shapes) == 0 {
		return func() error { return nil }, nil
	}
	var number, checked uint64
	err := scanRow(ctx, s.conn, fmt.Sprintf(`SELECT number, (SELECT max(number) FROM zoneproof.definitions)
		FROM zoneproof.definitions WHERE relid = %d AND superseded IS NULL`, relid), &number, &checked)
	return func() error {
		var changed bool
		err := scanRow(ctx, s.present, fmt.Sprintf(`SELECT (SELECT max(number) FROM zoneproof.definitions), EXISTS (
			SELECT FROM zoneproof.definitions was, zoneproof.definitions later WHERE was.number = %d AND later.number > %d
				AND later.relid = was.relid AND ((later.facts -> 'shapes') @> (was.facts -> 'shapes')) IS NOT true)`, number, checked), &checked, &changed)
		if changed {
			return ErrOutdated
		}
		return err
	}, err
}

// copyCommand avoids the planner where it can, since that may run users' code
// with privilege (rule 18). But only a query can read a generated column.
func (s *Snapshot) copyCommand(ctx context.Context, d *definition, leaf uint32, table string) (string, error) {
	names := make([]string, len(d.Columns))
	for i, c := range d.Columns {
		names[i] = pgsql.Identifier(c.Name)
	}
	list := strings.Join(names, ", ")
	switch {
	case len(names) == 0:
		return fmt.Sprintf("COPY %s TO STDOUT", table), nil
	case !slices.ContainsFunc(d.Columns, func(c definedColumn) bool { return c.Generated }):
		return fmt.Sprintf("COPY %s (%s) TO STDOUT", table, list), nil
	}
	code, err := query(ctx, s.present, fmt.Sprintf(plansUsersCodeSQL, leaf))
	if len(code) > 0 {
		err = fmt.Errorf("%w: %s has a generated column, and an index or statistics whose expression uses a "+
			"function, operator or type of yours, other than an enum; drop one of the two to take a snapshot", changes.ErrRefused, table)
	}
	return fmt.Sprintf("COPY (SELECT %s FROM ONLY %s) TO STDOUT", list, table), err
}
