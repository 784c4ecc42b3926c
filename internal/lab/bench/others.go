package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"
)

// These experiments time what a sale doesn't do. They use one table, whose text
// follows from its key and id, so that any answer can be checked.

const (
	smallKeys, smallRows, smallWidth = 100, 100, 100
	largeRowBytes                    = 1 << 20
	largeResultRows                  = 100_000
	copiedRows                       = 10_000

	fewClients, manyClients = 6, 96
)

func itemText(key, id int) string {
	return fmt.Sprintf("%d:%d", key, id) + strings.Repeat(".", smallWidth-len(fmt.Sprintf("%d:%d", key, id)))
}

// stockItems fills the table with ids from 1 under each of the keys from 1.
func (t *trial) stockItems(ctx context.Context, keys, rows int) error {
	statements := []string{"CREATE TABLE items (key bigint, id bigint, sold bigint NOT NULL DEFAULT 0, body text, PRIMARY KEY (key, id))"}
	if t.side == Ours {
		statements = append(statements, "SELECT zoneproof.shard_table('items', 'key')")
	}
	for key := 1; key <= keys; key++ {
		statements = append(statements, fmt.Sprintf(
			"INSERT INTO items (key, id, body) SELECT %d, id, rpad('%[1]d:' || id, %d, '.') FROM generate_series(1, %d) id", key, smallWidth, rows))
	}
	if err := execute(ctx, t.system.sale(0).URLs[0], append(statements, "VACUUM ANALYZE items")...); err != nil || t.side == Peer {
		return err
	}
	return t.ours.AwaitWhole(ctx)
}

// withItems is an experiment on the small table.
func withItems(drills ...drill) func(*trial, context.Context) error {
	return func(t *trial, ctx context.Context) error {
		if err := t.stockItems(ctx, smallKeys, smallRows); err != nil {
			return err
		}
		return t.drills(ctx, drills...)
	}
}

func readLiteral(ctx context.Context, conn *pgconn.PgConn) error {
	key, id := pick(smallKeys), pick(smallRows)
	return expect(ctx, conn, fmt.Sprintf("SELECT body FROM items WHERE key = %d AND id = %d", key, id), "SELECT 1", itemText(key, id))
}

var (
	connecting = drill{"connect and read", 2 * fewClients, func(ctx context.Context, c *client) error {
		conn, err := pgconn.ConnectConfig(ctx, c.config)
		if err != nil {
			return err
		}
		return cmp.Or(readLiteral(ctx, conn), conn.Close(ctx))
	}}
	simpleReads = drill{"simple read", manyClients, func(ctx context.Context, c *client) error {
		return readLiteral(ctx, c.PgConn)
	}}
	crowding = drill{"one row from replicas", saturatingClients, func(ctx context.Context, c *client) error {
		if len(c.made) == 0 {
			if err := expect(ctx, c.PgConn, "SET zoneproof.read_from = replica", "SET"); err != nil {
				return err
			}
		}
		return expect(ctx, c.PgConn, "SELECT body FROM items WHERE key = 1 AND id = 1", "SELECT 1", itemText(1, 1))
	}}
	simpleWrites = drill{"simple write", manyClients, func(ctx context.Context, c *client) error {
		return expect(ctx, c.PgConn, fmt.Sprintf("UPDATE items SET sold = sold + 1 WHERE key = %d AND id = %d", pick(smallKeys), pick(smallRows)), "UPDATE 1")
	}}
	totalling = drill{"sum of all shards", fewClients, func(ctx context.Context, c *client) error {
		id := pick(smallRows)
		return expect(ctx, c.PgConn, fmt.Sprintf("SELECT count(*), sum(id) FROM items WHERE id <= %d", id),
			"SELECT 1", strconv.Itoa(smallKeys*id), strconv.Itoa(smallKeys*id*(id+1)/2))
	}}
	ranking = drill{"top 3 of all shards", fewClients, func(ctx context.Context, c *client) error {
		return expect(ctx, c.PgConn, fmt.Sprintf("SELECT key FROM items WHERE id = %d ORDER BY key LIMIT 3", pick(smallRows)), "SELECT 3", "1", "2", "3")
	}}
	copying = drill{"COPY of 10,000 rows", fewClients / 2, func(ctx context.Context, c *client) error {
		var rows bytes.Buffer
		for key := range copiedRows {
			fmt.Fprintf(&rows, "%d\t%d\t%s\n", -1-key, c.fresh(), itemText(key, 0))
		}
		tag, err := c.CopyFrom(ctx, &rows, "COPY items (key, id, body) FROM STDIN")
		return compare(&pgconn.Result{CommandTag: tag, Err: err}, fmt.Sprint("COPY ", copiedRows))
	}}
)

func int8s(values ...int64) (params [][]byte) {
	for _, value := range values {
		params = append(params, binary.BigEndian.AppendUint64(nil, uint64(value)))
	}
	return params
}

var inBinary = []int16{1}

// prepared runs a named statement, which a client prepares with its first request.
func (c *client) prepared(ctx context.Context, sql string, params [][]byte) *pgconn.ResultReader {
	const name = "drill"
	if len(c.made) == 0 {
		_, _ = c.Prepare(ctx, name, sql, nil) // running it fails if this has
	}
	return c.ExecPrepared(ctx, name, params, inBinary, inBinary)
}

// largeText doesn't compress. It is always the same, since by its first kilobyte PostgreSQL may try to, which doubles the cost.
var largeText = sync.OnceValue(func() string {
	noise := make([]byte, base64.StdEncoding.DecodedLen(largeRowBytes))
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // it never fails
	return base64.StdEncoding.EncodeToString(noise)
})

var largeWrites = drill{"write a 1 MB row", fewClients, func(ctx context.Context, c *client) error {
	params := append(int8s(c.fresh()), []byte(largeText()))
	return compare(c.prepared(ctx, "INSERT INTO items (key, id, body) VALUES (0, $1, $2)", params).Read(), "INSERT 0 1")
}}

// large writes large rows, reads them, and reads many small ones at once.
func (t *trial) large(ctx context.Context) error {
	if err := t.stockItems(ctx, 1, largeResultRows); err != nil {
		return err
	}
	return t.drills(ctx, largeWrites,
		drill{"read a 1 MB row", fewClients, func(ctx context.Context, c *client) error {
			first := int64(c.index) << 32
			return compare(c.prepared(ctx, "SELECT body FROM items WHERE key = 0 AND id = $1", int8s(first)).Read(), "SELECT 1", largeText())
		}},
		drill{"read 100,000 rows", fewClients, readMany})
}

func readMany(ctx context.Context, c *client) error {
	rows, sum := c.prepared(ctx, "SELECT id, body FROM items WHERE key = $1", int8s(1)), uint64(0)
	for rows.NextRow() {
		if values := rows.Values(); len(values[1]) == smallWidth {
			sum += binary.BigEndian.Uint64(values[0])
		}
	}
	tag, err := rows.Close()
	if err == nil && sum != largeResultRows*(largeResultRows+1)/2 {
		return fmt.Errorf("wrong answer: the ids of %s add up to %d", tag, sum)
	}
	return err
}
