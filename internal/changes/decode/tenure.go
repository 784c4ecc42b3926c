package decode

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/changes"
	"zoneproof/internal/owners"
	"zoneproof/internal/wal"
)

// A step inserts a row in zoneproof.tenures on both its shards, before it touches the rows that move.
// So the WAL tells of each new tenure, and a tip carries it to wherever decoding resumes.

// label sets what the next lines say before their position.
func (l *lines) label(tenure owners.Tenure, step *changes.Moved) {
	head, _ := json.Marshal(changes.Head{Shard: l.shard, Tenure: tenure, Moved: step}) // it has only numbers
	l.prefix = fmt.Append(head[:len(head)-1], changes.PositionField)
}

func (l *lines) move() error {
	return l.add([]byte("null"), changes.Move, func(out []byte) []byte { return append(out, `null,"after":null`...) })
}

// parseStep takes the first columns of a row of zoneproof.tenures.
func parseStep(row [][]byte) (step changes.Moved, former owners.Tenure, _ error) {
	columns := []any{&step.Step, &former, &step.From, &step.To}
	if len(row) < len(columns) {
		return step, 0, errMalformed
	}
	for i, column := range columns {
		if err := json.Unmarshal(row[i], column); err != nil {
			return step, 0, errors.Join(errMalformed, err)
		}
	}
	return step, former, nil
}

// beginStep starts a block, so that each has the lines of one step or of none.
func (t *translator) beginStep(row [][]byte) error {
	step, former, err := parseStep(row)
	if err == nil && !t.empty() {
		err = t.flush()
	}
	if err != nil {
		return err
	}
	t.tenure, t.inStep = step.Step, true
	t.label(former, &step)
	err = t.move()
	if step.To == t.shard {
		t.label(step.Step, &step)
	}
	return err
}

// endTransaction takes the position that follows it.
func (t *translator) endTransaction(through changes.Position) error {
	t.notifications.endTransaction()
	t.end(changes.Tip{Through: through, Definitions: t.defined, Tenure: t.tenure})
	if !t.inStep {
		return nil
	}
	t.inStep = false
	t.label(t.tenure, nil)
	return t.flush()
}

// ReadTenure returns the last that a session sees, of those whose step began before an LSN.
func ReadTenure(ctx context.Context, conn *pgconn.PgConn, before wal.LSN) (owners.Tenure, error) {
	migrated, err := query(ctx, conn, "SELECT FROM pg_class WHERE relname = 'tenures' AND relnamespace = 'zoneproof'::regnamespace")
	if err != nil || len(migrated) == 0 {
		return 0, err
	}
	rows, err := query(ctx, conn, fmt.Sprintf("SELECT coalesce(max(tenure), 0) FROM zoneproof.tenures WHERE lsn < '%s'", before))
	if err != nil {
		return 0, err
	}
	tenure, err := strconv.ParseUint(string(rows[0][0]), 10, 64)
	return owners.Tenure(tenure), err
}

// emitSteps gives a snapshot its tenure, and the last step from each shard that has given it rows.
func (s *Snapshot) emitSteps(ctx context.Context, out *lines) (err error) {
	out.tip.Tenure, err = ReadTenure(ctx, s.conn, s.Through.Resume())
	if err != nil || out.tip.Tenure == 0 {
		return err
	}
	defer out.label(out.tip.Tenure, nil)
	rows, err := query(ctx, s.conn, `SELECT DISTINCT ON (source) tenure, former, source, target FROM zoneproof.tenures
		WHERE target = zoneproof.this_shard() AND source < zoneproof.shard_count() ORDER BY source, tenure DESC`)
	for _, row := range rows {
		step, _, parseErr := parseStep(row)
		out.label(out.tip.Tenure, &step)
		err = errors.Join(err, parseErr, out.move())
	}
	return err
}
