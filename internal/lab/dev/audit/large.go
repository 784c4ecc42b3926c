package audit

import (
	"context"
	"encoding/hex"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A crate is a counter of a megabyte or two, whose balance is the hash of its content. Its update makes one
// long record in the WAL. A load is more rows than a router holds for a COPY, and each replaces the last.

const (
	crateBytes = 1 << 20
	loadRows   = 6000
	// manySavepoints is more than PostgreSQL tracks in memory for one transaction.
	manySavepoints = 70
)

var largeWrites = []work{
	{"large row", func(a *attempt) error { return a.fillCrate(pick(a.random, a.counters["crates"])) }},
	{"large row after many savepoints", inBlock(func(a *attempt) error {
		shard := a.random.IntN(len(a.anchors))
		for range manySavepoints {
			if err := a.exec("SAVEPOINT s; INSERT INTO markers VALUES ($1, 0)", pgx.QueryExecModeSimpleProtocol, a.anchors[shard]); err != nil {
				return err
			}
		}
		return a.fillCrate(a.placed["crates"][shard][0])
	})},
	{"large COPY", inBlock(func(a *attempt) error {
		return inOrder(
			func() error { return a.fillCrate(a.counters["crates"][0]) }, // which keeps other loads out
			func() error { return a.exec("DELETE FROM loads") },
			func() error { return a.copyLoad(a.ctx, a.conn, a.ID, 0) })
	})},
	{"large COPY with a bad row", func(a *attempt) error {
		a.inBlock = true // it can't commit
		return a.mustFail(codeCheck, func() error { return a.copyLoad(a.ctx, a.conn, a.ID, 1+a.random.IntN(loadRows-1)) })
	}},
}

var largeReads = []work{
	{"hash of a large row", (*attempt).readCrate},
	{"count of a load", func(a *attempt) error {
		var rows, writers int
		err := a.conn.QueryRow(a.ctx, "SELECT count(*), count(DISTINCT writer) FROM loads").Scan(&rows, &writers)
		if err == nil && (rows != loadRows || writers != 1) {
			return wrongAnswer("found %d rows of %d loads, and one has %d", rows, writers, loadRows)
		}
		return err
	}},
}

var largeReplicaReads = []work{
	{"replica hash of a large row", (*attempt).readCrate},
	// Every load puts the same numbers on a shard, so it doesn't matter which of them each replica has.
	{"sorted load from replicas", func(a *attempt) error {
		rows, _ := a.conn.Query(a.ctx, "SELECT n, content FROM loads ORDER BY n")
		var n, next int
		_, err := pgx.ForEachRow(rows, []any{&n, nil}, func() error {
			if next++; n != next-1 {
				return wrongAnswer("row %d of a sorted load was %d", next-1, n)
			}
			return nil
		})
		if err == nil && next != loadRows {
			return wrongAnswer("a sorted load had %d of its %d rows", next, loadRows)
		}
		return err
	}},
}

func (a *attempt) fillCrate(key int64) error {
	content := make([]byte, crateBytes/2+a.random.IntN(crateBytes/2))
	for i := range content {
		content[i] = byte(a.random.Uint32())
	}
	a.Writes = append(a.Writes, key)
	return a.exec("UPDATE crates SET v = v + 1, writer = $2, content = $3, balance = hashtext($3) WHERE k = $1", key, a.ID, hex.EncodeToString(content))
}

func (a *attempt) readCrate() error {
	key := pick(a.random, a.counters["crates"])
	return a.read([]int64{key}, "SELECT k, v, writer, coalesce(hashtext(content), 0)::bigint FROM crates WHERE k = $1", key)
}

// copyLoad stores a load. The row with the number bad, unless that is 0, breaks a check.
func (t *tables) copyLoad(ctx context.Context, conn *pgx.Conn, writer int64, bad int) error {
	content := strings.Repeat("x", 250)
	rows := pgx.CopyFromSlice(loadRows, func(n int) ([]any, error) {
		key := t.anchors[n%len(t.anchors)]
		if n == bad {
			n = -n
		}
		return []any{key, writer, n, content}, nil
	})
	_, err := conn.CopyFrom(ctx, pgx.Identifier{"loads"}, []string{"k", "writer", "n", "content"}, rows)
	return err
}
