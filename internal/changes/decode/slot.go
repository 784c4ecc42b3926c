package decode

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// A walsender makes and moves the slot. The SQL functions that do so hold a
// snapshot, for which a busy standby cancels them within milliseconds.

// CreateSlot waits for the transactions that have written to end.
func CreateSlot(ctx context.Context, connect Connect) error {
	conn, err := connect.replicating(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	return conn.Exec(ctx, "CREATE_REPLICATION_SLOT "+postgres.Slot+" LOGICAL pgoutput (SNAPSHOT 'nothing')").Close()
}

// AdvanceSlot releases what the slot holds for the commits before lsn, which a
// standby must have replayed. The walsender has done that once it says anything
// of the WAL that follows.
func AdvanceSlot(ctx context.Context, connect Connect, lsn wal.LSN) error {
	conn, err := connect.replicating(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Conn().Close() }()
	return postgres.Converse(ctx, conn, func(answer pgproto3.BackendMessage) bool {
		data, ok := answer.(*pgproto3.CopyData)
		if !ok {
			return false
		}
		passed, keepalive := asKeepalive(data.Data)
		return !keepalive || passed >= lsn
	}, startAt(lsn), confirmation(lsn-1)) // a walsender that is at the confirmed position stays silent
}

func startAt(lsn wal.LSN) *pgproto3.Query {
	return &pgproto3.Query{String: fmt.Sprintf(
		"START_REPLICATION SLOT %s LOGICAL %s (proto_version '1', publication_names 'zoneproof')", postgres.Slot, lsn)}
}

func confirmation(lsn wal.LSN) *pgproto3.CopyData {
	status := []byte{'r'}
	for _, value := range []wal.LSN{lsn, lsn, lsn, 0} { // written, flushed, applied, a clock
		status = binary.BigEndian.AppendUint64(status, uint64(value))
	}
	return &pgproto3.CopyData{Data: append(status, 0)}
}

// asKeepalive returns how far the walsender has read.
func asKeepalive(data []byte) (passed wal.LSN, ok bool) {
	if len(data) < 9 || data[0] != 'k' {
		return 0, false
	}
	return wal.LSN(binary.BigEndian.Uint64(data[1:])), true
}
