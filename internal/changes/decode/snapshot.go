package decode

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/changes"
	"zoneproof/internal/wal"
)

// Snapshot is an open transaction that sees exactly the commits up to Through.
type Snapshot struct {
	Through changes.Position
	conn    *pgconn.PgConn
}

// TakeSnapshot waits for the transactions that have written to end. Only a new
// slot can tell which position a snapshot has; it is dropped at once.
func TakeSnapshot(ctx context.Context, connect Connect) (*Snapshot, error) {
	conn, err := connect.replicating(ctx)
	if err != nil {
		return nil, err
	}
	s := &Snapshot{conn: conn}
	slot := fmt.Sprint("zoneproof_snapshot_", conn.PID())
	_, err = s.query(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
	created, createErr := s.query(ctx, "CREATE_REPLICATION_SLOT "+slot+" TEMPORARY LOGICAL pgoutput (SNAPSHOT 'use')")
	_, dropErr := s.query(ctx, "DROP_REPLICATION_SLOT "+slot)
	if err := errors.Join(err, createErr, dropErr); err != nil {
		return nil, errors.Join(fmt.Errorf("take a snapshot: %w", err), s.Close())
	}
	consistent, err := wal.ParseLSN(string(created[0][1]))
	s.Through = changes.Reached(consistent)
	return s, err
}

func (s *Snapshot) query(ctx context.Context, sql string) ([][][]byte, error) {
	results, err := s.conn.Exec(ctx, sql).ReadAll()
	if err != nil {
		return nil, err
	}
	return results[len(results)-1].Rows, nil
}

// PID is that of the snapshot's backend.
func (s *Snapshot) PID() uint32 { return s.conn.PID() }

// Close ends the transaction.
func (s *Snapshot) Close() error { return s.conn.Close(context.Background()) }

// Emit gives every table's definition and rows. The last line has the position Through.
func (s *Snapshot) Emit(ctx context.Context, shard int, emit func(changes.Block) error) error {
	all, err := loadDefinitions(ctx, s.conn, math.MaxInt64)
	if err != nil {
		return err
	}
	out := newLines(shard, changes.Tip{}, emit)
	out.mark, out.at = `,"snapshot":true`, changes.Position{Commit: s.Through.Commit}
	for _, relid := range slices.Sorted(maps.Keys(all)) {
		if d := all[relid]; d.isRoot() {
			if err := s.emitTable(ctx, d, out); err != nil {
				return fmt.Errorf("read %s: %w", d.Name, err)
			}
		}
	}
	if !out.empty() {
		s.Through.Append(changes.Line(out.block[out.newest:]).PositionText()[:0])
	}
	out.end(changes.Tip{Through: s.Through})
	return out.flush()
}

func (s *Snapshot) emitTable(ctx context.Context, d *definition, out *lines) error {
	if err := out.schema(d.Name, d.public(news{})); err != nil || d.Copy {
		return err
	}
	fields := make([]field, len(d.Columns))
	for i, c := range d.Columns {
		fields[i] = field{Name: c.Name, Type: c.OID}
	}
	rows := &copyRows{out: out, layout: d.layout(fields)}
	for _, leaf := range d.Leaves {
		command, err := s.copyCommand(ctx, d, leaf)
		if err != nil {
			return err
		}
		if _, err := s.conn.CopyTo(ctx, rows, command); err != nil {
			if e, ok := errors.AsType[*pgconn.PgError](err); ok && isRowsFault(e) {
				return unfit(err)
			}
			return err
		}
		if _, err := s.query(ctx, "ROLLBACK TO unlocked"); err != nil {
			return err
		}
	}
	return nil
}

// unfit keeps a consumer from starting a snapshot again and again.
func unfit(err error) error {
	return fmt.Errorf("%w: %w; update or delete that row to take a snapshot", changes.ErrRefused, err)
}

// The planner evaluates parts of the expressions of a table's indexes and
// statistics. This finds those that use anything of the users'.
const plansUsersCode = `EXISTS (
	SELECT FROM pg_depend d WHERE d.refobjid >= 16384
	AND d.refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass)
	AND (d.classid, d.objid) IN (
		SELECT 'pg_class'::regclass, indexrelid FROM pg_index WHERE indrelid = c.oid
		UNION ALL SELECT 'pg_statistic_ext'::regclass, oid FROM pg_statistic_ext WHERE stxrelid = c.oid))`

// copyCommand avoids the planner where it can, since that may run users' code
// with privilege (rule 18). But only a query can read a generated column.
func (s *Snapshot) copyCommand(ctx context.Context, d *definition, leaf uint32) (string, error) {
	rows, err := s.query(ctx, fmt.Sprintf(`SAVEPOINT unlocked; SET LOCAL constraint_exclusion = off;
		SELECT c.oid::regclass, %s FROM pg_class c WHERE c.oid = %d`, plansUsersCode, leaf))
	if err != nil || len(rows) == 0 {
		return "", errors.Join(errors.New("find the table"), err)
	}
	table, names := string(rows[0][0]), make([]string, len(d.Columns))
	for i, c := range d.Columns {
		names[i] = pgx.Identifier{c.Name}.Sanitize()
	}
	list := strings.Join(names, ", ")
	switch generated := slices.ContainsFunc(d.Columns, func(c definedColumn) bool { return c.Generated }); {
	case len(names) == 0:
		return fmt.Sprintf("COPY %s TO STDOUT", table), nil
	case !generated:
		return fmt.Sprintf("COPY %s (%s) TO STDOUT", table, list), nil
	case string(rows[0][1]) == "t":
		return "", fmt.Errorf("%w: %s has a generated column, and an index or statistics whose expression uses a "+
			"function or type that is not built in; drop one of the two to take a snapshot", changes.ErrRefused, table)
	}
	return fmt.Sprintf("COPY (SELECT %s FROM ONLY %s) TO STDOUT", list, table), nil
}

// copyRows takes the text format of COPY, one row in each Write.
type copyRows struct {
	out    *lines
	layout *layout
	values [][]byte
}

func (r *copyRows) Write(row []byte) (int, error) {
	r.values = r.values[:0]
	for value := range bytes.SplitSeq(bytes.TrimSuffix(row, []byte("\n")), []byte("\t")) {
		r.values = append(r.values, unescape(value))
	}
	if len(r.values) < len(r.layout.columns) {
		return 0, errors.New("a row has too few columns")
	}
	err := r.out.row(r.layout, changes.Insert, r.values, r.values)
	if errors.Is(err, errTooLarge) {
		err = unfit(err)
	}
	return len(row), err
}

// unescape works in place.
func unescape(value []byte) []byte {
	if string(value) == `\N` {
		return nil
	}
	if bytes.IndexByte(value, '\\') < 0 {
		return value
	}
	plain := value[:0]
	for i := 0; i < len(value); i++ {
		c := value[i]
		if c == '\\' && i+1 < len(value) {
			i++
			if c = value[i]; c != '\\' {
				c = "?\b\f\n\r\t\v"[1+strings.IndexByte("bfnrtv", c)]
			}
		}
		plain = append(plain, c)
	}
	return plain
}
