package decode

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/changes"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// A transaction is tangled if it wrote a row in the midst of an INSERT ON CONFLICT, as only the function of an index can.
// PostgreSQL cannot decode that. It fails at the same place on every seat, unless the write was a delete: then it may crash.

func isTangled(e *pgconn.PgError) bool {
	return e.Message == "invalid ordering of speculative insertion changes" || strings.HasPrefix(e.Message, "could not open toast relation with OID 0 ")
}

// beginUnsent finds a transaction that the walsender failed on before it had sent any of it. Its commit follows the last record that it got through.
func (d *Decoder) beginUnsent(ctx context.Context) error {
	conn, err := d.config.Connect(ctx, postgres.Superuser, nil)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	var passed, end wal.LSN
	if err := scanRow(ctx, conn, fmt.Sprintf("SELECT sent_lsn - '0/0', %s FROM pg_stat_replication WHERE pid = %d", walEndSQL, d.pid), &passed, &end); err != nil {
		return fmt.Errorf("ask where the walsender has stopped: %w", err)
	}
	var failed *commit
	err = d.config.WAL.scan(ctx, passed, end, func(record *wal.Record) bool {
		failed = asCommit(record)
		return false
	})
	if failed == nil {
		return errors.Join(fmt.Errorf("found no commit at %s", passed), err)
	}
	return d.enter(ctx, failed)
}

func (d *Decoder) enter(ctx context.Context, c *commit) error {
	d.at, d.xid = changes.Position{Commit: c.start}, c.xids[0]
	return d.awaitCommit(ctx)
}

// hazard is one of [wal.Tangles], which no walsender may begin to decode. Nodes refuse to commit those, but release 0.4.0 did not.
type hazard struct {
	*commit
	// after is the end of the record before its commit.
	after wal.LSN
}

var errHazard = errors.New("it deleted a row in the midst of an INSERT ON CONFLICT")

// findHazard returns the first that a walsender would meet, or nil. It leaves WAL that is unreadable for that one to report.
func (w WAL) findHazard(ctx context.Context, f *footing, end wal.LSN) (found *hazard) {
	var tangles wal.Tangles
	after := f.restart
	_ = w.scan(ctx, f.restart, end, func(record *wal.Record) bool {
		if c := asCommit(record); c != nil && c.start >= f.start && tangles.Among(c.xids) {
			found = &hazard{commit: c, after: after}
		}
		tangles.Show(record)
		after = record.End
		return found == nil
	})
	return found
}

// hazardOrdinal is past any line that a walsender sent of the transaction before it crashed. Not every seat has those.
const hazardOrdinal = 0xF0000000

// passHazard decodes what comes before the hazard, and omits all of that one.
func (d *Decoder) passHazard(ctx context.Context, h *hazard) error {
	if err := d.decodeUpTo(ctx, h.after); err != nil {
		return err
	}
	if err := d.enter(ctx, h.commit); err != nil {
		return err
	}
	d.at.Ordinal = hazardOrdinal
	return d.omitRest(ctx, errHazard)
}

// decodeUpTo uses SQL, since no walsender can be told where to stop. That in turn can't be told where to start, so it gets a slot of its own.
func (d *Decoder) decodeUpTo(ctx context.Context, end wal.LSN) error {
	conn, err := d.config.Connect(ctx, postgres.Superuser, Settings)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	slot := fmt.Sprint("zoneproof_detour_", conn.PID())
	var failure error
	take := func(answer pgproto3.BackendMessage) (done bool) {
		switch answer := answer.(type) {
		case *pgproto3.NoticeResponse:
			failure = d.footing.hear(answer)
		case *pgproto3.DataRow:
			if failure = d.footing.admit(nil); failure == nil {
				failure = d.takeMessage(ctx, answer.Values[0], progressEvery)
			}
		case *pgproto3.ReadyForQuery:
			done = true
		}
		return done || failure != nil
	}
	err = postgres.Converse(ctx, conn, take, &pgproto3.Parse{Query: fmt.Sprintf(`DO $$ BEGIN
			SET client_min_messages = log;
			PERFORM pg_copy_logical_replication_slot('%s', '%s', true);
			PERFORM pg_replication_slot_advance('%[2]s', '%s');
		END $$`, postgres.Slot, slot, d.footing.start)}, &pgproto3.Bind{}, &pgproto3.Execute{},
		&pgproto3.Parse{Query: fmt.Sprintf(
			"SELECT data FROM pg_logical_slot_peek_binary_changes('%s', '%s', NULL, 'proto_version', '1', 'publication_names', 'zoneproof')", slot, end)},
		&pgproto3.Bind{ResultFormatCodes: []int16{1}}, &pgproto3.Execute{}, &pgproto3.Sync{})
	return errors.Join(failure, orUnsound(err))
}
