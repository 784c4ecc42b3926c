package decode

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/changes"
	"zoneproof/internal/chans"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// Snapshot is an open transaction that sees exactly the commits up to Through.
type Snapshot struct {
	Through changes.Position
	conn    *pgconn.PgConn
	// present is an ordinary session, which sees what has happened since.
	present *pgconn.PgConn
}

// TakeSnapshot waits for the transactions that have written to end. Only a new
// slot can tell which position a snapshot has; it is dropped at once.
func TakeSnapshot(ctx context.Context, connect Connect) (*Snapshot, error) {
	conn, err := connect.replicating(ctx)
	if err != nil {
		return nil, err
	}
	present, err := connect(ctx, postgres.Superuser, nil)
	if err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	s := &Snapshot{conn: conn, present: present}
	if err := s.begin(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("take a snapshot: %w", err), s.Close())
	}
	return s, nil
}

func (s *Snapshot) begin(ctx context.Context) error {
	slot := fmt.Sprint("zoneproof_snapshot_", s.PID())
	_, err := query(ctx, s.conn, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
	created, createErr := query(ctx, s.conn, "CREATE_REPLICATION_SLOT "+slot+" TEMPORARY LOGICAL pgoutput (SNAPSHOT 'use')")
	_, dropErr := query(ctx, s.conn, "DROP_REPLICATION_SLOT "+slot)
	if err := errors.Join(err, createErr, dropErr); err != nil {
		return err
	}
	consistent, err := wal.ParseLSN(string(created[0][1]))
	if err != nil {
		return err
	}
	s.Through = changes.Reached(consistent)
	// An earlier release's consumer can't resume from the last line's position, so a quiet shard needs a later one.
	if _, err := query(ctx, s.present, "SELECT pg_catalog.pg_logical_emit_message(false, 'zoneproof.snapshot', '', true)"); err != nil {
		return err
	}
	return s.awaitCommits(ctx)
}

// awaitCommits comes before any row is read. A slot's snapshot counts a transaction once
// its commit is in the WAL, which is before pg_xact has it. A scan that found such a
// row would take its transaction for aborted, and mark that in the page for good.
func (s *Snapshot) awaitCommits(ctx context.Context) error {
	seen, err := query(ctx, s.conn, "SELECT pg_current_snapshot()")
	if err != nil {
		return err
	}
	// A transaction that runs is either listed, or past the last one that has ended.
	unfinished := fmt.Sprintf(`SELECT FROM CAST('%s' AS pg_snapshot) AS seen, pg_current_snapshot() AS now
		WHERE pg_snapshot_xmax(now) < pg_snapshot_xmax(seen)
			OR EXISTS (SELECT FROM pg_snapshot_xip(now) AS running WHERE pg_visible_in_snapshot(running, seen))`, seen[0][0])
	for {
		if rows, err := query(ctx, s.present, unfinished); err != nil || len(rows) == 0 {
			return err
		}
		if !chans.Sleep(ctx, time.Millisecond) {
			return ctx.Err()
		}
	}
}

// query returns the rows of the last statement.
func query(ctx context.Context, conn *pgconn.PgConn, sql string) ([][][]byte, error) {
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil {
		return nil, err
	}
	return results[len(results)-1].Rows, nil
}

var errNoRow = errors.New("there is none")

// scanRow reads the last statement's first row, whose values have no spaces.
func scanRow(ctx context.Context, conn *pgconn.PgConn, sql string, into ...any) error {
	rows, err := query(ctx, conn, sql)
	if err != nil || len(rows) == 0 {
		return cmp.Or(err, errNoRow)
	}
	_, err = fmt.Sscan(string(bytes.Join(rows[0], []byte(" "))), into...)
	return err
}

// PID is that of the snapshot's backend.
func (s *Snapshot) PID() uint32 { return s.conn.PID() }

// Close ends the transaction.
func (s *Snapshot) Close() error {
	return errors.Join(s.conn.Close(context.Background()), s.present.Close(context.Background()))
}

// Emit gives every table's definition and rows. The last line has the position Through.
func (s *Snapshot) Emit(ctx context.Context, shard int, emit func(changes.Block) error) error {
	all, err := loadDefinitions(ctx, s.conn, math.MaxInt64)
	if err != nil {
		return err
	}
	out := newLines(shard, changes.Tip{}, emit)
	out.mark, out.at = `,"snapshot":true`, changes.Position{Commit: s.Through.Commit}
	if err := s.emitSteps(ctx, out); err != nil {
		return err
	}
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
	out.end(changes.Tip{Through: s.Through, Tenure: out.tip.Tenure})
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
		if err := s.copyLeaf(ctx, d, leaf, rows); err != nil {
			return err
		}
	}
	return nil
}

// unfit keeps a consumer from starting a snapshot again and again.
func unfit(err error) error {
	return fmt.Errorf("%w: %w; update or delete that row to take a snapshot", changes.ErrRefused, err)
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
