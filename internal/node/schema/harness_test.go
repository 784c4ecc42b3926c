package schema_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/owners"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

const (
	// The name needs quoting wherever it is used.
	owner    = `Own"er's`
	verifier = "SCRAM-SHA-256$4096:c2FsdHNhbHRzYWx0c2FsdA==$" +
		"AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=:AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="

	unsupported = "0A000"
	denied      = "42501"
)

// shard is one shard's PostgreSQL, driven as a node drives it.
type shard struct {
	*pgtest.Primary
	topology *topology.Topology
	index    int
	key      schema.Key
	node     *pgconn.PgConn
}

func startShard(t testing.TB, index, count int) *shard {
	t.Helper()
	s := &shard{index: index, topology: &topology.Topology{Shards: make([]topology.Shard, count)}}
	for i := range count {
		s.topology.Shards[i].Start = topology.EvenStart(i, count)
	}
	s.Primary = pgtest.Start(t, pgtest.Options{Setup: func(ctx context.Context, conn *pgconn.PgConn) error {
		return schema.Install(ctx, conn, schema.Founding{Topology: s.topology, Shard: index, Owner: owner, Verifier: verifier})
	}})
	s.node = s.Conn(t, postgres.Superuser)
	var err error
	s.key, err = schema.LoadKey(t.Context(), s.node)
	require.NoError(t, err)
	return s
}

func (s *shard) version(t testing.TB) uint64 {
	t.Helper()
	version, err := schema.ReadVersion(t.Context(), s.node)
	require.NoError(t, err)
	return version
}

// keyOn returns an integer key that belongs to a shard.
func (s *shard) keyOn(index int) int64 {
	key := int64(1)
	for owners.Founding(s.topology).ShardOf(topology.HashInteger(key)) != index {
		key++
	}
	return key
}

// backend is a client's backend.
type backend struct {
	*shard
	t    testing.TB
	conn *pgconn.PgConn
}

func (s *shard) backend(t testing.TB, role string) *backend {
	return &backend{shard: s, t: t, conn: s.Conn(t, role)}
}

func (b *backend) exec(sql string) error { return b.conn.Exec(b.t.Context(), sql).Close() }

func (b *backend) value(sql string) string {
	b.t.Helper()
	return pgtest.Value(b.t, b.conn, sql)
}

func (b *backend) call(c schema.Call) (wrote bool, err error) {
	result := b.conn.ExecParams(b.t.Context(), c.SQL, c.Params, nil, []int16{1}, nil).Read()
	if result.Err != nil {
		return false, result.Err
	}
	return schema.Wrote(result.Rows[0][0]), nil
}

// ddl is a statement that a router sends to every shard.
type ddl string

// run performs steps until one fails. A step is a client's statement, a ddl or a Call.
func (b *backend) run(steps ...any) (err error) {
	for _, step := range steps {
		switch step := step.(type) {
		case string:
			err = b.exec(step)
		case ddl:
			err = b.run(b.key.BeginDDL(b.version(b.t)), string(step), b.key.EndDDL())
		case schema.Call:
			_, err = b.call(step)
		default:
			panic(step)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *backend) must(steps ...any) {
	b.t.Helper()
	require.NoError(b.t, b.run(steps...))
}

func (b *backend) seal() schema.Call { return b.key.Seal(b.version(b.t), newTag(), nil) }

// commit runs steps as one sealed transaction.
func (b *backend) commit(steps ...any) {
	b.t.Helper()
	b.must("BEGIN")
	b.must(steps...)
	b.must(b.seal(), "COMMIT")
}

// try runs steps and seals them, then rolls back.
func (b *backend) try(steps ...any) error {
	b.t.Helper()
	b.must("BEGIN")
	defer b.must("ROLLBACK")
	if err := b.run(steps...); err != nil {
		return err
	}
	return b.run(b.seal())
}

func newTag() (tag wire.Tag) {
	_, _ = rand.Read(tag[:])
	return tag
}

// inFunction is a statement that runs sql from inside PL/pgSQL.
func inFunction(sql string) string {
	return fmt.Sprintf("DO $do$ BEGIN EXECUTE $sql$%s$sql$; END $do$", sql)
}

func requireState(t testing.TB, code string, err error) {
	t.Helper()
	_ = errorWithState(t, code, err)
}

func errorWithState(t testing.TB, code string, err error) *pgconn.PgError {
	t.Helper()
	pgErr, ok := errors.AsType[*pgconn.PgError](err)
	require.True(t, ok, "want SQLSTATE %s, got %v", code, err)
	reported := pgproto3.ErrorResponse{Code: pgErr.Code, SchemaName: pgErr.SchemaName}
	schema.Unmask(&reported)
	require.Equal(t, code, reported.Code, "%v\n%s", pgErr, pgErr.Where)
	return pgErr
}

// requireRefusal checks for 0A000 with a hint, and that the message has some words.
func requireRefusal(t testing.TB, words string, err error) {
	t.Helper()
	pgErr := errorWithState(t, unsupported, err)
	require.Contains(t, pgErr.Message, words)
	require.NotEmpty(t, pgErr.Hint)
}
