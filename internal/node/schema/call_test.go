package schema_test

import (
	"encoding/hex"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/wire"
)

func setting(name, value string) wire.Setting { return wire.Setting{Name: name, Value: value} }

func TestVersionRisesOncePerTransaction(t *testing.T) {
	t.Parallel()
	b := startShard(t, 0, 2).backend(t, owner)
	require.EqualValues(t, 1, b.version(t))
	b.commit(ddl("CREATE TABLE a ()"), schema.Check(1), ddl("CREATE ROLE r"), schema.Check(1))
	require.EqualValues(t, 2, b.version(t))

	require.NoError(t, b.try(ddl("CREATE TABLE b ()")))
	b.commit("SAVEPOINT s", ddl("CREATE TABLE b ()"), "ROLLBACK TO s")
	require.EqualValues(t, 2, b.version(t))

	for _, stale := range []schema.Call{schema.Check(1), schema.Check(3), b.key.Seal(1, newTag(), nil), b.key.BeginDDL(1)} {
		requireState(t, schema.WrongCatalog, b.try(stale))
	}
	b.must(schema.Check(schema.AnyVersion))
}

func TestVersionIgnoresTheSnapshot(t *testing.T) {
	t.Parallel()
	b := withTables(t, 0)
	for _, level := range []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE READ ONLY"} {
		reader, old := b.backend(t, owner), b.version(t)
		check := schema.Check(old)
		_, err := reader.conn.Prepare(t.Context(), "check", check.SQL, nil)
		require.NoError(t, err)
		run := func(c schema.Call) error {
			return reader.conn.ExecPrepared(t.Context(), "check", c.Params, []int16{1}, nil).Read().Err
		}
		reader.must("BEGIN ISOLATION LEVEL " + level)
		for range 10 { // until the plan is generic
			require.NoError(t, run(check))
		}
		b.commit(ddl("COMMENT ON TABLE venues IS 'changed'"))
		reader.must("TABLE seats")
		require.NoError(t, run(check), "it has not used that table")
		b.commit(ddl("COMMENT ON TABLE seats IS 'changed'"))
		require.NoError(t, run(schema.Check(old+2)))
		requireState(t, schema.WrongCatalog, run(check))
	}
}

func TestConcurrentDDLTakesTurns(t *testing.T) {
	t.Parallel()
	s := startShard(t, 0, 2)
	first, second, old := s.backend(t, owner), s.backend(t, owner), s.backend(t, owner)
	old.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1")
	first.must("BEGIN", ddl("CREATE TABLE a ()"), first.seal(), "PREPARE TRANSACTION 'ddl'")

	result := make(chan error)
	go func() { result <- second.run("BEGIN", s.key.BeginDDL(1)) }()
	for pgtest.Value(t, s.node, "SELECT count(*) FROM pg_locks WHERE NOT granted") == "0" {
		time.Sleep(time.Millisecond)
	}
	require.NoError(t, schema.Finish(t.Context(), s.node, wire.Decision{GID: "ddl", Commit: true}))
	requireState(t, schema.WrongCatalog, <-result)
	requireState(t, "40001", old.run(s.key.BeginDDL(2)))
}

func TestSealTagsExactlyTheTransactionsThatWrote(t *testing.T) {
	t.Parallel()
	b := withTables(t, 0)
	b.commit(ddl(`CREATE FUNCTION sell() RETURNS void LANGUAGE sql AS 'INSERT INTO venues VALUES (1)'`))
	pgtest.Query(t, b.node, "CREATE PUBLICATION nothing")
	pgtest.Query(t, b.node, "SELECT pg_create_logical_replication_slot('tags', 'pgoutput')")
	seal := func(sql string, tag wire.Tag) bool {
		b.must("BEGIN", sql)
		checked, err := b.call(schema.Check(b.version(t)))
		require.NoError(t, err)
		wrote, err := b.call(b.key.Seal(b.version(t), tag, []byte("output")))
		require.NoError(t, err)
		require.Equal(t, checked, wrote)
		b.must("COMMIT")
		return wrote
	}
	tag := newTag()
	require.False(t, seal("TABLE seats", newTag()))
	require.False(t, seal(inFunction("DECLARE c CURSOR WITH HOLD FOR SELECT sell()"), newTag()))
	require.Equal(t, "0", b.value("SELECT count(*) FROM venues"), "a held cursor wrote during COMMIT")
	require.True(t, seal(b.insertSeat(0), tag))
	require.True(t, seal("SELECT FROM seats FOR UPDATE", wire.Tag{}))

	pgtest.Query(t, b.node, "SELECT pg_logical_emit_message(false, 'flush', '', true)")
	messages := pgtest.Query(t, b.node, `SELECT encode(data, 'hex') FROM pg_logical_slot_get_binary_changes('tags', NULL, NULL,
		'proto_version', '1', 'publication_names', 'nothing', 'messages', 'true') WHERE position('zoneproof'::bytea IN data) > 0`)
	require.Len(t, messages, 1)
	require.Contains(t, messages[0][0], hex.EncodeToString(fmt.Appendf(nil, "%s\x00\x00\x00\x00\x16%soutput", schema.TagPrefix, tag[:])))
}

func TestNothingPassesToTheNextClient(t *testing.T) {
	t.Parallel()
	b := withTables(t, 0)
	b.commit(ddl("CREATE ROLE other"), ddl("GRANT other TO CURRENT_USER"), ddl("CREATE SEQUENCE s"))
	_, err := b.conn.Prepare(t.Context(), "kept", "SELECT 1", nil)
	require.NoError(t, err)
	const state = `SELECT (current_user, current_setting('work_mem'), current_setting('default_transaction_read_only'),
		coalesce(current_setting('app.user', true), ''), (SELECT count(*) FROM pg_cursors),
		(SELECT count(*) FROM pg_listening_channels()), (SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'))`
	clean := b.value(state)
	for _, reset := range []schema.Call{schema.Reset(), b.seal()} {
		b.must("SELECT nextval('s'), pg_advisory_lock(1), set_config('app.user', 'alice', false)",
			"DECLARE c CURSOR WITH HOLD FOR SELECT 1", "LISTEN news", "SET ROLE other",
			schema.Set(setting("work_mem", "1MB")), schema.Set(setting("default_transaction_read_only", "on")))
		require.Equal(t, "(other,1MB,on,alice,1,1,1)", b.value(state))
		b.must(reset)
		require.Equal(t, clean, b.value(state))
		requireState(t, "0A000", b.exec("SELECT lastval()"))
	}
	require.NoError(t, b.conn.ExecPrepared(t.Context(), "kept", nil, nil, nil).Read().Err)
}

func TestRedactHidesParameters(t *testing.T) {
	t.Parallel()
	b := startShard(t, 0, 1).backend(t, owner)
	secret := hex.EncodeToString(b.seal().Params[1])
	pgErr := errorWithState(t, schema.WrongCatalog, b.try("SET log_parameter_max_length_on_error = -1", b.key.Seal(9, newTag(), nil)))
	response := &pgproto3.ErrorResponse{Message: pgErr.Message, Detail: pgErr.Detail, Where: pgErr.Where}
	require.Contains(t, fmt.Sprint(response), secret)
	schema.Redact(response)
	require.NotContains(t, fmt.Sprint(response), secret)
}
