package decode

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// ErrUnsound says that the slot would leave out changes, and so is of no use.
var ErrUnsound = errors.New("the slot has lost a file that it needs")

// footing proves that a walsender misses nothing from start on (rule 15). One that lacks its RestartFile gives no error.
// It skips each commit until the open transactions have ended, as a new slot does. Or it takes up a later file, and sends
// only the rest of the transactions that were open there. It tells of either only in the lines that it logs.
type footing struct {
	start, restart wal.LSN
	// oldest is the first transaction that was still open at some time after start.
	oldest relfile.XID
	firm   bool
}

var (
	consistentAt = regexp.MustCompile(`^logical decoding found consistent point at (\S+)$`)
	awaitsAllTo  = regexp.MustCompile(`^Waiting for transactions .* older than (\d+) to end`)
)

// seekFooting readies a walsender's session, whose next command must be startAt.
func seekFooting(ctx context.Context, conn *pgconn.PgConn, start wal.LSN) (*footing, error) {
	f := &footing{start: start}
	// If the slot were past start, PostgreSQL would silently start later. One that is in use may yet move.
	err := scanRow(ctx, conn, fmt.Sprintf(`SET client_min_messages = log;
		SELECT restart_lsn - '0/0', pg_snapshot_xmin(pg_current_snapshot()) FROM pg_replication_slots
		WHERE slot_name = '%s' AND confirmed_flush_lsn <= '%s' AND restart_lsn IS NOT NULL AND NOT active`, postgres.Slot, start), &f.restart, &f.oldest)
	if err != nil {
		return nil, fmt.Errorf("find an idle slot that is not past %s: %w", start, err)
	}
	return f, nil
}

// hear takes a line that the walsender logs.
func (f *footing) hear(notice *pgproto3.NoticeResponse) error {
	if f.firm {
		return nil
	}
	if awaited := awaitsAllTo.FindStringSubmatch(notice.Detail); awaited != nil {
		next, err := strconv.ParseUint(awaited[1], 10, 32)
		if err == nil && f.oldest < f.oldest.Widen(uint32(next)) {
			return fmt.Errorf("%w: it would skip transaction %d", ErrUnsound, f.oldest)
		}
		return err
	}
	found := consistentAt.FindStringSubmatch(notice.Message)
	if found == nil {
		return nil
	}
	at, err := wal.ParseLSN(found[1])
	if at != f.restart && (at > f.start || notice.Routine != "SnapBuildFindSnapshot") {
		return fmt.Errorf("%w: it has nothing from before %s", ErrUnsound, at)
	}
	f.firm = err == nil
	return err
}

// admit comes before any use of what the walsender has sent.
func (f *footing) admit(data []byte) error {
	if f.firm {
		return nil
	}
	if passed, keepalive := asKeepalive(data); keepalive && passed <= f.start {
		return nil
	}
	return fmt.Errorf("%w: it skips what follows %s", ErrUnsound, f.start)
}

// orUnsound takes a walsender's error, and counts a RestartFile that is damaged as lost.
func orUnsound(err error) error {
	const dataCorrupted = "XX001"
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == dataCorrupted && strings.Contains(e.Message, datadir.RestartFolder) {
		return fmt.Errorf("%w: %w", ErrUnsound, err)
	}
	return err
}
