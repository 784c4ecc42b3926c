package schema

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

// CatchUp comes before a statement that may draw from a sequence. Its draws then lie beyond a level, unless the sequence was set since.
func (k Key) CatchUp(to wire.Level) Call {
	return k.catchUp("SELECT zoneproof.catch_up($1, $2, $3, $4, $5, $6)", to)
}

func (k Key) catchUp(sql string, to wire.Level) Call {
	number := func(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }
	pending := []byte{terse.Choose[byte](to.Pending, 1, 0)}
	return Call{SQL: sql, Params: [][]byte{k.secret, []byte(to.Sequence), number(to.Since), number(to.Resets), number(uint64(to.Position)), pending}}
}

// CatchUpAll is CatchUp and ReadParts on one of the node's own connections. It doesn't wait
// long for a sequence that a transaction is setting, and does the others before it reports that.
func (k Key) CatchUpAll(ctx context.Context, conn *pgconn.PgConn, to []wire.Level) (reached []Part, busy bool, _ error) {
	const lockNotAvailable, binaryFormat = "55P03", 1
	for _, level := range to {
		var batch pgconn.Batch
		unread := []Part{{Level: wire.NoLevel(level.Sequence)}}
		for _, call := range []Call{k.catchUp("SELECT zoneproof.settle_level($1, $2, $3, $4, $5, $6)", level), k.ReadParts(unread)} {
			if err := pgsql.PrepareOnce(ctx, conn, call.SQL); err != nil {
				return nil, false, fmt.Errorf("prepare to catch up: %w", err)
			}
			batch.ExecPrepared(call.SQL, call.Params, []int16{binaryFormat}, nil)
		}
		results, err := conn.ExecBatch(ctx, &batch).ReadAll()
		if refusal, _ := errors.AsType[*pgconn.PgError](err); refusal != nil && refusal.Code == lockNotAvailable {
			busy = true
			continue
		} else if err != nil {
			return nil, false, fmt.Errorf("catch up with the sequence %s: %w", level.Sequence, err)
		}
		busy = busy || string(results[0].Rows[0][0]) != "t"
		reached = append(reached, ParseParts(unread, results[1].Rows[0][0])...)
	}
	return reached, busy, nil
}

// ListInterleaved names, as levels do, so many of the interleaved sequences that follow an OID. It also returns the last one's.
func ListInterleaved(ctx context.Context, conn *pgconn.PgConn, after uint32, most int) (names []string, last uint32, _ error) {
	var page []struct {
		OID  uint32
		Name pgx.Identifier
	}
	row, err := queryRow(ctx, conn, `SELECT to_json(ARRAY(SELECT json_build_object('OID', relid::bigint, 'Name', ARRAY[nspname, relname])
		FROM zoneproof.interleaved JOIN pg_class c ON c.oid = relid JOIN pg_namespace n ON n.oid = relnamespace
		WHERE relid > $1 ORDER BY relid LIMIT $2))`, fmt.Sprint(after), strconv.Itoa(most))
	if err == nil {
		err = json.Unmarshal(row[0], &page)
	}
	for _, sequence := range page {
		names, last = append(names, sequence.Name.Sanitize()), sequence.OID
	}
	return names, last, err
}
