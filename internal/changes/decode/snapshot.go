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

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/changes"
	"zoneproof/internal/postgres"
)

// Snapshot is an open transaction that sees exactly the commits up to Through.
type Snapshot struct {
	Through changes.Position
	conn    *pgconn.PgConn
	// present is an ordinary session, which sees what has happened since.
	present *pgconn.PgConn
}

// TakeSnapshot waits for the transactions that have written to end.
func TakeSnapshot(ctx context.Context, connect Connect, log WAL) (*Snapshot, error) {
	conn, err := connect.replicating(ctx)
	if err != nil {
		return nil, err
	}
	present, err := connect(ctx, postgres.Superuser, nil)
	if err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	s := &Snapshot{conn: conn, present: present}
	if err := s.begin(ctx, log); err != nil {
		return nil, errors.Join(fmt.Errorf("take a snapshot: %w", err), s.Close())
	}
	return s, nil
}

func (s *Snapshot) begin(ctx context.Context, log WAL) error {
	m, passed, err := s.findMoment(ctx, log)
	if err == nil {
		err = s.amend(ctx, m, passed)
	}
	if err == nil { // an earlier release's consumer can't resume from the last line's position, so a quiet shard needs a later one
		_, err = s.mark(ctx)
	}
	if err == nil {
		_, err = query(ctx, s.conn, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT '"+m.name+"'")
	}
	if err == nil {
		_, err = query(ctx, s.present, "ROLLBACK")
	}
	return err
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
			if err := s.emitTable(ctx, relid, d, out); err != nil {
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

func (s *Snapshot) emitTable(ctx context.Context, relid uint32, d *definition, out *lines) error {
	if err := out.schema(d.Name, d.public(news{})); err != nil || d.Copy {
		return err
	}
	fields := make([]field, len(d.Columns))
	for i, c := range d.Columns {
		fields[i] = field{Name: c.Name, Type: c.OID}
	}
	rows := &copyRows{out: out, layout: d.layout(fields)}
	requireShapes, err := s.watchShapes(ctx, relid, d)
	if err != nil {
		return err
	}
	emit := out.emit
	defer func() { out.emit = emit }()
	out.emit = func(block changes.Block) error {
		if err := requireShapes(); err != nil {
			return err
		}
		return emit(block)
	}
	for _, leaf := range d.Leaves {
		if err := s.copyLeaf(ctx, d, leaf, rows); err != nil {
			return err
		}
	}
	return requireShapes()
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
