package differential

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// bindEarly starts a transaction with the portal p.
func (c client) bindEarly(sql string, params ...[]byte) {
	c.must("BEGIN")
	require.Empty(c.t, c.exchange(&pgproto3.Parse{Query: sql}, &pgproto3.Bind{DestinationPortal: "p", Parameters: params}).Code, sql)
}

// PostgreSQL passes over a row that its transaction has changed before the portal came to it.
func testChangesToABoundBatch(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create("CREATE TABLE chores (k bigint PRIMARY KEY, v int)", "chores")
	w.must("INSERT INTO chores SELECT k, k FROM generate_series(1, 12) k")
	read := func(rows uint32) *pgproto3.Execute { return &pgproto3.Execute{Portal: "p", MaxRows: rows} }
	for _, sql := range lines(`
		SELECT k, v FROM chores WHERE v > $1 ORDER BY v DESC LIMIT 6 FOR UPDATE
		SELECT k, v FROM chores WHERE v > $1 ORDER BY v DESC LIMIT 6 FOR SHARE SKIP LOCKED
		SELECT k, (SELECT v FROM chores b WHERE b.k = a.k) AS w FROM chores a WHERE v > $1 ORDER BY w DESC LIMIT 6 FOR UPDATE
		SELECT k, v + $1 FROM chores ORDER BY v DESC LIMIT 1 FOR UPDATE`) {
		w.cluster.bindEarly(sql, []byte("0"))
		w.cluster.must("UPDATE chores SET v = 0 WHERE k = 12")
		assert.Equal(t, "0A000", w.cluster.exchange(read(0)).Code, sql)
		w.cluster.must("ROLLBACK")

		// It may change the rows that it has read, and those outside the batch.
		w.stock.bindEarly(sql, []byte("0"))
		w.cluster.bindEarly(sql, []byte("0"))
		for _, keys := range []string{"1, 2", "12, 11", "10, 9", "8, 7"} {
			w.must("UPDATE chores SET v = 100 WHERE k IN (" + keys + ")")
			assert.Equal(t, w.stock.exchange(read(2)), w.cluster.exchange(read(2)), sql)
		}
		w.must("ROLLBACK")
	}

	c := w.cluster
	c.must("BEGIN")
	require.Len(t, c.exchange(open("p", "SELECT k FROM chores ORDER BY v LIMIT 6 FOR UPDATE")...).Rows, 2)
	c.must("DELETE FROM chores WHERE k = 5")
	assert.Equal(t, []string{` "3"`, ` "4"`}, c.exchange(read(2)).Rows)
	assert.Equal(t, "0A000", c.exchange(read(2)).Code)
	c.must("ROLLBACK")

	// Code can change a row too, without a statement that runs on a shard.
	c.must(`CREATE FUNCTION finish_due() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE chores SET v = 100 WHERE k = NEW.k; RETURN NULL; END';
		CREATE TABLE due (k bigint); SELECT zoneproof.shard_table('due', 'k');
		CREATE CONSTRAINT TRIGGER finish AFTER INSERT ON due INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION finish_due()`)
	c.must(`CREATE FUNCTION finish_third() RETURNS bool LANGUAGE plpgsql AS 'BEGIN UPDATE chores SET v = 100 WHERE k = 3; RETURN true; END';
		CREATE FUNCTION folded() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN finish_third(); END'`)
	after := func(between func()) (code string) {
		c.must("BEGIN; INSERT INTO due VALUES (3)")
		defer c.must("ROLLBACK")
		require.Len(t, c.exchange(open("p", "SELECT k, v FROM chores ORDER BY v LIMIT 6 FOR UPDATE")...).Rows, 2)
		between()
		return c.exchange(read(2)).Code
	}
	assert.Equal(t, "0A000", after(func() { c.must("SET CONSTRAINTS ALL IMMEDIATE") }))
	assert.Equal(t, "0A000", after(func() {
		require.Empty(t, c.exchange(&pgproto3.Parse{Query: "SELECT folded() FROM chores WHERE k = 3"}, &pgproto3.Bind{}).Code)
	}))
	assert.Empty(t, after(func() { c.must("SAVEPOINT s; SET work_mem = '9MB'") }))

	// The router must know which rows it has given, even if the statement leaves their order open.
	c.bindEarly("SELECT k FROM chores ORDER BY k % 2 LIMIT 9 FOR UPDATE")
	for range 9 {
		rows := c.exchange(read(1)).Rows
		require.Len(t, rows, 1)
		c.must("DELETE FROM chores WHERE k = " + strings.Trim(rows[0], ` "`))
	}
	c.must("ROLLBACK")
}

// PostgreSQL's portal has its locks, so such DDL would wait for it.
func testDDLAfterABind(t *testing.T, s servers) {
	c, other := connect(t, s.URL(0)), connect(t, s.URL(0))
	c.must("CREATE TABLE widened (k bigint PRIMARY KEY); SELECT zoneproof.shard_table('widened', 'k')")
	c.must("INSERT INTO widened SELECT generate_series(1, 8)")
	for i, sql := range lines(`
		DELETE FROM widened RETURNING *
		INSERT INTO widened VALUES (10 + 10) RETURNING *
		DELETE FROM widened WHERE k IN (SELECT k FROM widened ORDER BY k LIMIT 1) RETURNING *`) {
		c.bindEarly(sql)
		other.must(fmt.Sprintf("ALTER TABLE widened ADD c%d int", i))
		assert.Equal(t, "40001", c.exchange(&pgproto3.Execute{Portal: "p"}).Code, sql)
		c.must("ROLLBACK")
	}
}
