package gate

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/stop"
	"zoneproof/internal/wal"
)

// The barrier is a message that asks to be flushed, with all the WAL before it, and
// needs no transaction. It is skipped when the insert position is flushed already.
// That position is then the end of a record, which it is not at the start of a page.
const measureSQL = `
	SELECT CASE WHEN needed THEN pg_catalog.pg_logical_emit_message(false, 'zoneproof.barrier', ''::pg_catalog.text, true) ELSE inserted END, needed
	FROM (SELECT inserted, inserted OPERATOR(pg_catalog.<>) pg_catalog.pg_current_wal_flush_lsn() AS needed
	      FROM pg_catalog.pg_current_wal_insert_lsn() AS inserted OFFSET 0) AS now`

// Barriers measures rounds on a superuser's session of its own.
type Barriers struct {
	conn      *pgconn.PgConn
	statement *pgconn.StatementDescription
}

// PrepareBarriers takes over a session, which may be on a standby that is about
// to be promoted.
func PrepareBarriers(ctx context.Context, conn *pgconn.PgConn) (*Barriers, error) {
	statement, err := conn.Prepare(ctx, "measure", measureSQL, nil)
	if err != nil {
		_ = conn.Conn().Close()
		return nil, fmt.Errorf("prepare the barrier: %w", err)
	}
	return &Barriers{conn: conn, statement: statement}, nil
}

// Answers reports whether the session is still of use, and closes it if not.
func (b *Barriers) Answers(ctx context.Context) bool {
	err := b.conn.Ping(ctx)
	if err != nil {
		b.Close()
	}
	return err == nil
}

// Close may be called at any time.
func (b *Barriers) Close() { _ = b.conn.Conn().Close() }

// Measure is a gate's Measure. To interrupt it, call Close,
// which costs less than watching a context in every round.
func (b *Barriers) Measure() (wal.LSN, bool, error) {
	stop.At(stop.BeforeBarrier)
	result := b.conn.ExecStatement(context.Background(), b.statement, nil, nil, []int16{1}).Read()
	if result.Err != nil {
		return 0, false, fmt.Errorf("write a barrier: %w", result.Err)
	}
	row := result.Rows[0]
	return wal.LSN(binary.BigEndian.Uint64(row[0])), row[1][0] != 0, nil
}
