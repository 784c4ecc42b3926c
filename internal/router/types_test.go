package router_test

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

func TestUsersTypesKeepTheirOIDs(t *testing.T) {
	f, cluster := ownFixture(t, dev.Options{Routers: 2})
	c := f.session(t, 0)
	oidOf := func(name string) uint32 {
		oid, err := strconv.ParseUint(c.must("SELECT '"+name+"'::regtype::oid"), 10, 32)
		require.NoError(t, err)
		return uint32(oid)
	}
	inBinary, value := []int16{pgtype.BinaryFormatCode}, binary.BigEndian.AppendUint64(nil, 1250)
	insert := func(key string, cents uint32) (moods uint32, row [][]byte, err error) {
		sql := f.Replace("INSERT INTO fares VALUES (" + key + ", '{ok}', $1) RETURNING moods, price::text")
		result := c.conn.ExecParams(t.Context(), sql, [][]byte{value}, []uint32{cents}, inBinary, inBinary).Read()
		if result.Err != nil {
			return 0, nil, result.Err
		}
		return result.FieldDescriptions[0].DataTypeOID, result.Rows[0], nil
	}

	// DDL that fails on shard 0 reaches no other, which sets their OIDs apart.
	assert.Contains(t, fmt.Sprint(c.do(query("CREATE TABLE broken (a int CHECK (nothing))"))), "42703")
	c.must(`BEGIN; CREATE TYPE temper AS ENUM ('sad', 'ok'); CREATE DOMAIN cents AS bigint;
		CREATE TABLE fares (k bigint, moods temper[], price float8); SELECT zoneproof.shard_table('fares', 'k');
		SAVEPOINT s; DROP DOMAIN cents; ROLLBACK TO s`)
	cents, moods := oidOf("cents"), oidOf("temper[]")
	_, want, err := insert("KA", cents)
	require.NoError(t, err)
	require.Equal(t, "1250", string(want[1]))
	described, got, err := insert("KB", cents)
	require.NoError(t, err)
	assert.Equal(t, moods, described)
	assert.Equal(t, want, got)
	c.must("COMMIT")

	// A prepared statement keeps the types that it was described with.
	c.must("CREATE TABLE pay (k bigint, amount cents); SELECT zoneproof.shard_table('pay', 'k')")
	_, err = c.conn.Prepare(t.Context(), "pay", "INSERT INTO pay VALUES ($1, $2) RETURNING amount::text", nil)
	require.NoError(t, err)
	c.must("ALTER TABLE pay ALTER amount TYPE numeric")
	for _, key := range []string{"KA", "KB"} {
		paid := c.conn.ExecPrepared(t.Context(), "pay", [][]byte{[]byte(f.Replace(key)), value}, []int16{pgtype.TextFormatCode, pgtype.BinaryFormatCode}, nil).Read()
		require.NoError(t, paid.Err)
		assert.Equal(t, "1250", string(paid.Rows[0][0]))
	}

	t.Run("inside a range", func(t *testing.T) {
		c := f.session(t, 0)
		c.must(`CREATE TYPE rung AS (n int, mood temper); CREATE TYPE rungs AS RANGE (subtype = rung, multirange_type_name = ladder);
			CREATE TABLE climbs (k bigint, part rungs, whole ladder); SELECT zoneproof.shard_table('climbs', 'k')`)
		var rows [][][]byte
		for _, key := range []string{"KA", "KB"} {
			c.must("INSERT INTO climbs SELECT " + key + ", r, ladder(r, rungs((5, 'ok')::rung, NULL)) FROM rungs((1, 'sad')::rung, (2, 'ok')::rung) r")
			read := c.conn.ExecParams(t.Context(), f.Replace("SELECT part, whole FROM climbs WHERE k = "+key), nil, nil, nil, inBinary).Read()
			require.NoError(t, read.Err)
			rows = append(rows, read.Rows...)
		}
		require.Len(t, rows, 2)
		assert.Equal(t, rows[0], rows[1])
	})

	t.Run("beside a new overload", func(t *testing.T) {
		c := f.session(t, 0)
		c.must("CREATE TYPE tide AS ENUM ('low'); CREATE FUNCTION rank_of(temper) RETURNS int RETURN 1")
		_, err := c.conn.Prepare(t.Context(), "rank", "SELECT rank_of($1)", nil)
		require.NoError(t, err)
		c.must("CREATE FUNCTION rank_of(tide) RETURNS int RETURN 2")
		assert.NoError(t, c.conn.ExecPrepared(t.Context(), "rank", [][]byte{[]byte("ok")}, nil, nil).Read().Err)
		c.must("BEGIN; CREATE TABLE ranks ()")
		assert.NoError(t, c.conn.ExecPrepared(t.Context(), "rank", [][]byte{[]byte("ok")}, nil, nil).Read().Err)
		c.must("ROLLBACK")
	})

	// One whose types are still inferred alike needs no more of shard 0 after DDL than before.
	_, err = c.conn.Prepare(t.Context(), "find", f.Replace("SELECT k FROM fares WHERE k = KB AND moods = $1"), nil)
	require.NoError(t, err)
	find := func() error {
		return c.conn.ExecPrepared(t.Context(), "find", [][]byte{[]byte("{ok}")}, nil, nil).Read().Err
	}
	c.must("CREATE FUNCTION one() RETURNS int RETURN 1")
	require.NoError(t, find())
	c.must("CREATE TABLE unrelated ()")
	c.must("SELECT moods FROM fares WHERE k = KB")

	// This router has yet to pair the shards' types, and can't.
	cold := f.session(t, 1)
	cold.must("SELECT k FROM fares WHERE k = KB")
	cluster.Kill("node:0a", "node:0b", "node:0c")
	assert.Equal(t, []string{"error 40001", "ready I"}, cold.do(query("SELECT moods FROM fares WHERE k = KB")))
	assert.Equal(t, []string{"error 08007", "ready I"}, cold.do(query("UPDATE fares SET price = 7 WHERE k = KB RETURNING moods")))
	assert.Equal(t, "7", cold.must("SELECT price FROM fares WHERE k = KB"))
	assert.NoError(t, find())
}
