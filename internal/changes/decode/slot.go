package decode

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/postgres"
	"zoneproof/internal/terse"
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

// AdvanceSlot releases what the slot holds for the commits before lsn, which a standby must have replayed. It fails
// with ErrUnsound if the slot could not decode all that follows. The walsender skips every commit, since one may be a hazard,
// and so must be asked how far it has read.
func AdvanceSlot(ctx context.Context, connect Connect, lsn wal.LSN) error {
	conn, err := connect.replicating(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Conn().Close() }()
	footing, err := seekFooting(ctx, conn, lsn)
	if err != nil {
		return err
	}
	const never, askEvery = math.MaxInt64, 2 * time.Millisecond
	var failure error
	err = postgres.Converse(ctx, conn, func(answer pgproto3.BackendMessage) bool {
		switch answer := answer.(type) {
		case *pgproto3.NoticeResponse:
			failure = footing.hear(answer)
		case *pgproto3.CopyData:
			passed, _ := asKeepalive(answer.Data)
			if failure = footing.admit(answer.Data); failure != nil || footing.firm && passed >= lsn {
				return true
			}
			time.Sleep(askEvery)
			conn.Frontend().Send(confirmation(0, true))
			failure = conn.Frontend().Flush()
		}
		return failure != nil
	}, startAt(never), confirmation(lsn, true))
	return errors.Join(failure, orUnsound(err))
}

func startAt(lsn wal.LSN) *pgproto3.Query {
	return &pgproto3.Query{String: fmt.Sprintf(
		"START_REPLICATION SLOT %s LOGICAL %s (proto_version '1', publication_names 'zoneproof')", postgres.Slot, lsn)}
}

func confirmation(lsn wal.LSN, wantsKeepalive bool) *pgproto3.CopyData {
	status := []byte{'r'}
	for _, value := range []wal.LSN{lsn, lsn, lsn, 0} { // written, flushed, applied, a clock
		status = binary.BigEndian.AppendUint64(status, uint64(value))
	}
	return &pgproto3.CopyData{Data: append(status, terse.Choose[byte](wantsKeepalive, 1, 0))}
}

// asKeepalive returns how far the walsender has read.
func asKeepalive(data []byte) (passed wal.LSN, ok bool) {
	if len(data) < 9 || data[0] != 'k' {
		return 0, false
	}
	return wal.LSN(binary.BigEndian.Uint64(data[1:])), true
}
