package differential

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
)

func TestDrawsOnSeveralBackends(t *testing.T) {
	t.Parallel()
	startServers(t, 2).runEach(t, map[string]func(*testing.T, servers){
		"a recalled value":            testRecalledValues,
		"a recall of a new sequence":  testRecallOfANewSequence,
		"a recall after a commit":     testRecallAfterACommit,
		"a draw that no plan names":   testUnnamedDraws,
		"a write and its default":     testDrawsOfAWriteAndItsDefault,
		"a setval between two values": testSetvalBetweenTwoValues,
		"a key behind a lock":         testKeyDrawnBehindALock,
	})
}

func testRecalledValues(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`CREATE TABLE baskets (k int, id serial); CREATE TABLE items (k int, id serial, basket bigint);
		SELECT zoneproof.shard_table('baskets', 'k'); SELECT zoneproof.shard_table('items', 'k');
		CREATE FUNCTION add_item(key int) RETURNS bigint LANGUAGE plpgsql AS
			'DECLARE last bigint := lastval(); BEGIN INSERT INTO items (k, basket) VALUES (key, last); RETURN last; END';
		CREATE FUNCTION fill(key int) RETURNS bool LANGUAGE plpgsql AS
			'DECLARE made int; BEGIN INSERT INTO baskets VALUES (key) RETURNING id INTO made; RETURN add_item(key) = made; END'`)
	const elsewhere = "INSERT INTO items (k) SELECT KA FROM generate_series(1, 9)"
	c.must(keys.Replace(elsewhere))
	assert.Equal(t, [][]string{{"t"}}, c.must(keys.Replace("SELECT fill(KB)")))
	c.must(keys.Replace(elsewhere))
	own := c.must(keys.Replace("BEGIN; INSERT INTO baskets VALUES (KB) RETURNING id"))
	require.Equal(t, own, c.must(keys.Replace("SELECT add_item(KB)")))
	c.must("COMMIT")

	c.must(`CREATE FUNCTION add_quietly(key int, OUT last bigint) LANGUAGE plpgsql AS $$ BEGIN
		BEGIN last := currval('baskets_id_seq'); EXCEPTION WHEN OTHERS THEN NULL; END; INSERT INTO items (k, basket) VALUES (key, last); END $$`)
	for _, recall := range []string{"SELECT add_item(KB)", "SELECT add_quietly(KB)"} {
		for _, first := range []string{"INSERT INTO baskets VALUES (KB)", "SELECT"} {
			c.must(keys.Replace("BEGIN; " + first + "; INSERT INTO baskets VALUES (KA); SAVEPOINT s"))
			assert.Equal(t, "0A000", c.do(request{sql: keys.Replace(recall)}).Code, "%s after %s", recall, first)
			c.must("ROLLBACK TO s")
			assert.Equal(t, [][]string{{"t"}}, c.must(keys.Replace("SELECT fill(KB)")))
			c.must("ROLLBACK")
		}
		own := c.must(keys.Replace("BEGIN; INSERT INTO baskets VALUES (KA); INSERT INTO baskets VALUES (KB) RETURNING id"))
		assert.Equal(t, own, c.must(keys.Replace(recall)), recall)
		c.must("COMMIT")
	}

	own = c.must(keys.Replace("BEGIN; INSERT INTO baskets VALUES (KB) RETURNING id"))
	assert.Equal(t, own, c.must(keys.Replace(elsewhere+"; SELECT add_quietly(KB)")), "after another sequence's draw")
	c.must("COMMIT")

	other := connect(t, s.URL(0))
	own = c.must(keys.Replace("BEGIN; INSERT INTO baskets VALUES (KB) RETURNING id"))
	other.must(keys.Replace(elsewhere))
	c.must(keys.Replace("INSERT INTO items (k) SELECT KB WHERE false"))
	if got := c.do(request{sql: keys.Replace("SELECT add_item(KB) = " + own[0][0])}); got.Code != "0A000" {
		assert.Equal(t, []string{` "t"`}, got.Rows, "after a statement that drew nothing")
	}
	c.must("COMMIT")
}

func testRecallOfANewSequence(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`BEGIN; CREATE TABLE stubs (k int, id serial, copy bigint); SELECT zoneproof.shard_table('stubs', 'k');
		CREATE FUNCTION copy_id() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.copy := lastval(); RETURN NEW; END';
		CREATE TRIGGER copy_id BEFORE INSERT ON stubs FOR EACH ROW EXECUTE FUNCTION copy_id()`)
	for key := range strings.FieldsSeq("KA KA KA KA KB") {
		c.must(keys.Replace("INSERT INTO stubs (k) VALUES (" + key + ")"))
	}
	assert.Equal(t, [][]string{{"t"}}, c.must(keys.Replace("SELECT k = KB FROM stubs ORDER BY id DESC LIMIT 1")))
	c.must("ROLLBACK")
}

func testRecallAfterACommit(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`CREATE TABLE carts (k int, id serial); SELECT zoneproof.shard_table('carts', 'k'); CREATE SEQUENCE unused;
		CREATE FUNCTION last_of(key int, name regclass, OUT id bigint) LANGUAGE plpgsql AS $$ BEGIN
			BEGIN id := CASE WHEN name IS NULL THEN lastval() ELSE currval(name) END; EXCEPTION WHEN OTHERS THEN id := 0; END;
			INSERT INTO carts VALUES (key); END $$`)
	for _, recall := range []string{"SELECT last_of(KB, 'carts_id_seq')", "SELECT last_of(KB, NULL)"} {
		recall = keys.Replace(recall)
		c.must(keys.Replace("INSERT INTO carts VALUES (KB)"))
		c.refused(recall, keys.Replace("SELECT last_of(KB, 'unused')"))
		assert.Equal(t, c.must(keys.Replace("BEGIN; INSERT INTO carts VALUES (KB) RETURNING id")), c.must(recall))
		c.must("COMMIT")
		c.refused(keys.Replace("INSERT INTO carts SELECT k FROM carts WHERE k = KB AND id < 0; ") + recall)
	}

	// PostgreSQL would give 1 each time, and a handler that ran would draw again.
	c.must(`CREATE SEQUENCE visits; CREATE FUNCTION visit() RETURNS bigint LANGUAGE plpgsql AS $$
		BEGIN RETURN currval('visits'); EXCEPTION WHEN object_not_in_prerequisite_state THEN RETURN nextval('visits'); END $$`)
	require.Equal(t, [][]string{{"1", "1"}}, c.must("SELECT nextval('visits'), visit()"))
	c.refused("SELECT visit()", "DO $$ BEGIN EXECUTE lower('SELECT visit()'); END $$")
	assert.Equal(t, [][]string{{"2"}}, c.must("SELECT nextval('visits')"))
}

func testUnnamedDraws(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	var spares strings.Builder
	for i := range 16 {
		fmt.Fprintf(&spares, ", s%d serial", i)
	}
	c.must(`CREATE TABLE slips (k int, id serial); SELECT zoneproof.shard_table('slips', 'k');
		CREATE TABLE spares (k int` + spares.String() + `); SELECT zoneproof.shard_table('spares', 'k');
		CREATE FUNCTION slip(key int, OUT made int) LANGUAGE plpgsql SET zoneproof.keeps_to_shard = on AS $$
		BEGIN PERFORM FROM slips WHERE k = key; EXECUTE format('INSERT INTO %I VALUES ($1) RETURNING id', lower('SLIPS')) INTO made USING key; END $$;
		CREATE FUNCTION unkeyed(OUT made int) LANGUAGE plpgsql AS $$
		BEGIN EXECUTE format('SELECT nextval(%L)', lower('SLIPS_id_seq')); EXECUTE lower('SELECT lastval()') INTO made; END $$;
		CREATE FUNCTION computed(key int, name text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM slips WHERE k = key; RETURN nextval(name); END $$`)
	for draw, other := range map[string]string{"slip(KB)": "KA", "unkeyed()": "KB", "computed(KB, 'slips_id_seq')": "KA"} {
		for range 3 { // routers also spread levels in the background
			last := c.must(keys.Replace("INSERT INTO slips SELECT " + other + " FROM generate_series(1, 9) RETURNING id"))[8][0]
			assert.Equal(t, [][]string{{"t"}}, c.must(keys.Replace("SELECT "+draw+" > "+last)), draw)
			last = c.must(keys.Replace("SELECT " + draw + " FROM generate_series(1, 9)"))[8][0]
			assert.Equal(t, [][]string{{"t"}}, c.must(keys.Replace("INSERT INTO slips VALUES ("+other+") RETURNING id > "+last)), "after %s", draw)
		}
	}
}

func testSetvalBetweenTwoValues(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`CREATE SEQUENCE up INCREMENT 50 MAXVALUE 5020; CREATE SEQUENCE down INCREMENT -50;
		CREATE TABLE blocks (k int, up bigint DEFAULT nextval('up'), down bigint DEFAULT nextval('down')); SELECT zoneproof.shard_table('blocks', 'k')`)
	for _, value := range []int{1201, 1234, 1284} {
		for _, key := range []string{"KA", "KB"} {
			c.must(fmt.Sprintf("SELECT setval('up', %d); SELECT setval('down', -%[1]d)", value))
			sql := fmt.Sprintf("INSERT INTO blocks VALUES (%s) RETURNING up - %d BETWEEN 50 AND 149, -down - %[2]d BETWEEN 50 AND 149", key, value)
			assert.Equal(t, [][]string{{"t", "t"}}, c.must(keys.Replace(sql)), sql)
		}
	}
	c.must("SELECT setval('up', 5020)")
}

func testKeyDrawnBehindALock(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	const insert, setval = "INSERT INTO parcels DEFAULT VALUES RETURNING k", "SELECT setval('parcels_k_seq', 1)"
	c.must(`CREATE TABLE parcels (k serial PRIMARY KEY); SELECT zoneproof.shard_table('parcels', 'k');
		CREATE FUNCTION rewind() RETURNS bigint LANGUAGE sql AS $$ ` + setval + " $$")
	fills := func(after string) {
		for range 12 { // past any key that the waiter got
			require.NoError(t, c.conn.Exec(t.Context(), insert).Close(), after)
		}
		c.must("DELETE FROM parcels; " + setval)
	}
	fills("nothing")
	for set, lock := range map[string]string{
		setval: "LOCK parcels IN EXCLUSIVE MODE", "SELECT rewind()": "LOCK parcels IN SHARE MODE",
		"SAVEPOINT s; " + setval + "; ROLLBACK TO s": "LOCK parcels",
	} {
		waiter := s.behind(t, lock, insert, set)
		require.Equal(t, []string{` "2"`}, waiter.Rows, "%s: %v", set, waiter.err)
		fills(set)
	}

	for _, waits := range []request{{sql: insert}, {sql: "INSERT INTO parcels VALUES (DEFAULT), (DEFAULT), (DEFAULT), (DEFAULT) RETURNING k", extended: true}} {
		require.Empty(t, c.do(waits).Code) // a new statement would wait to be described, before it draws
		fills("nothing")
		for _, end := range []string{"ROLLBACK", "ROLLBACK TO s", "a hangup"} {
			holder, waiter, got := connect(t, s.URL(0)), connect(t, s.URL(0)), make(chan answer, 1)
			holder.must("SET zoneproof.idle_lock_timeout = '1min'; BEGIN; SAVEPOINT s; LOCK parcels IN SHARE MODE")
			go func() { got <- waiter.do(waits) }()
			c.awaitWaiter(holder)
			if holder.must(setval); end == "a hangup" {
				require.NoError(t, holder.conn.Close(t.Context()))
			} else {
				holder.must(end + "; SELECT FROM parcels")
			}
			require.Empty(t, (<-got).Code, "%s behind %s", waits.sql, end)
			fills(waits.sql + " behind " + end)
			require.NoError(t, holder.conn.Close(t.Context()))
		}
	}

	c.must("BEGIN; LOCK parcels; " + setval)
	assert.Equal(t, [][]string{{"2"}}, c.must(insert), "under its own lock")
	c.must("COMMIT")
	waiter := s.behind(t, "LOCK parcels", insert, "INSERT INTO parcels VALUES (3); SELECT setval('parcels_k_seq', 3)")
	assert.Equal(t, []string{` "4"`}, waiter.Rows, "after the holder has stored its first key: %v", waiter.err)
}

func TestKeyDrawnBehindALockThatAFailoverFrees(t *testing.T) {
	t.Parallel()
	devtest.Stage(t, drawBehindAFailover)
}

func drawBehindAFailover(t *testing.T) (staged bool) {
	s, cluster := ownServers(t, 2, *icuLocale)
	c, holder, waiter, got := connect(t, s.URL(0)), connect(t, s.URL(0)), connect(t, s.URL(0)), make(chan answer, 1)
	const insert = "INSERT INTO parcels DEFAULT VALUES"
	setval := keysApart(c).Replace("SELECT setval('parcels_k_seq', KB, false)")
	c.must("CREATE TABLE parcels (k serial PRIMARY KEY); SELECT zoneproof.shard_table('parcels', 'k')")
	waiter.must(insert) // a new statement would wait to be described, before it draws
	c.must("DELETE FROM parcels; " + setval)
	holder.must("SET zoneproof.idle_lock_timeout = '1min'; BEGIN; LOCK parcels")
	go func() { got <- waiter.do(request{sql: insert}) }()
	c.awaitWaiter(holder)
	holder.must(setval)
	cluster.Kill(s.Primary(1).Name)
	require.Error(t, holder.conn.Exec(t.Context(), "COMMIT").Close())
	if (<-got).Code == "40001" {
		return false // the failover took too long for the insert
	}
	c.must(insert)
	assert.Equal(t, [][]string{{"2"}}, c.must("SELECT count(DISTINCT k) FROM parcels"))
	return true
}
