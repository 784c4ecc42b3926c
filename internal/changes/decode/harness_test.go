package decode_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/decode"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/topology"
	"zoneproof/internal/wal"
)

const (
	owner    = "app"
	verifier = "SCRAM-SHA-256$4096:c2FsdHNhbHRzYWx0c2FsdA==$" +
		"AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=:AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="
)

// shard is one PostgreSQL with the product's schema, and the tip of its stream.
type shard struct {
	*pgtest.Primary
	t            *testing.T
	key          schema.Key
	node, client *pgconn.PgConn
	origin, tip  changes.Tip
}

func startShard(t *testing.T) *shard {
	t.Parallel()
	s := &shard{t: t, Primary: pgtest.Start(t, pgtest.Options{Setup: func(ctx context.Context, conn *pgconn.PgConn) error {
		one := &topology.Topology{Shards: make([]topology.Shard, 1)}
		return schema.Install(ctx, conn, schema.Founding{Topology: one, Owner: owner, Verifier: verifier})
	}})}
	s.node, s.client = s.Conn(t, postgres.Superuser), s.Conn(t, owner)
	var err error
	s.key, err = schema.LoadKey(t.Context(), s.node)
	require.NoError(t, err)
	s.origin.Through = changes.Reached(s.lsn("SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE plugin = 'pgoutput'"))
	s.tip = s.origin
	return s
}

func (s *shard) lsn(sql string) wal.LSN {
	lsn, err := wal.ParseLSN(pgtest.Value(s.t, s.node, sql))
	require.NoError(s.t, err)
	return lsn
}

func (s *shard) wal() decode.WAL {
	return decode.WAL{Dir: wal.Dir(s.Data.WALDir()), Epoch: pgtest.Epoch}
}

// flushed writes a barrier, as the gate does.
func (s *shard) flushed() wal.LSN {
	return s.lsn("SELECT pg_logical_emit_message(true, 'zoneproof.barrier', '')")
}

// ddl is a statement that a node runs under a permit.
type ddl string

// try runs statements in one transaction, and commits unless one fails.
func (s *shard) try(steps ...any) error {
	err := s.run(append(append([]any{"BEGIN"}, steps...), "COMMIT")...)
	if err != nil {
		require.NoError(s.t, s.run("ROLLBACK"))
	}
	return err
}

func (s *shard) run(steps ...any) (err error) {
	for _, step := range steps {
		switch step := step.(type) {
		case string:
			err = s.client.Exec(s.t.Context(), step).Close()
		case schema.Call:
			err = s.client.ExecParams(s.t.Context(), step.SQL, step.Params, nil, []int16{1}, nil).Read().Err
		case ddl:
			var version uint64
			if version, err = schema.ReadVersion(s.t.Context(), s.node); err == nil {
				err = s.run(s.key.BeginDDL(version), string(step), s.key.EndDDL())
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// commit returns the lines of one transaction, and of any before it that were not yet read.
func (s *shard) commit(steps ...any) []changes.Change {
	s.t.Helper()
	require.NoError(s.t, s.try(steps...))
	return s.read()
}

func (s *shard) read() []changes.Change {
	s.t.Helper()
	blocks := s.decode(s.tip, s.flushed())
	s.tip = blocks[len(blocks)-1].Tip()
	return parse(s.t, text(blocks))
}

// decode runs a new decoder up to a durable position.
func (s *shard) decode(from changes.Tip, durable wal.LSN) (blocks []changes.Block) {
	s.t.Helper()
	require.NoError(s.t, s.decodeTo(from, durable, func(block changes.Block) { blocks = append(blocks, slices.Clone(block)) }))
	return blocks
}

func (s *shard) awaitIdleSlot() {
	require.Eventually(s.t, func() bool {
		return pgtest.Value(s.t, s.node, "SELECT bool_or(active) FROM pg_replication_slots WHERE plugin = 'pgoutput'") == "f"
	}, time.Minute, time.Millisecond)
}

func (s *shard) decodeTo(from changes.Tip, durable wal.LSN, yield func(changes.Block)) error {
	s.awaitIdleSlot()
	ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Minute)
	defer cancel()
	var reached atomic.Bool
	stop := func() {
		reached.Store(true)
		cancel()
	}
	decoder, err := decode.Open(ctx, decode.Config{
		Connect: s.Connect, WAL: s.wal(), Shard: 3, From: from, TempDir: s.t.TempDir(),
		Durable:      func() wal.LSN { return durable },
		AwaitDurable: func(context.Context, wal.LSN) error { stop(); return context.Canceled },
		Pace:         func() time.Duration { return time.Millisecond },
		Emit: func(block changes.Block) error {
			yield(block)
			if from = block.Tip(); from.Through.Resume() >= durable {
				stop()
			}
			return nil
		},
	})
	if err == nil {
		err = decoder.Run(ctx)
	}
	if reached.Load() {
		return nil
	}
	if errors.Is(err, decode.ErrOmitted) {
		return s.decodeTo(from, durable, yield)
	}
	return err
}

func (s *shard) snapshot() ([]changes.Change, changes.Position, error) {
	snapshot, err := decode.TakeSnapshot(s.t.Context(), s.Connect, s.wal())
	require.NoError(s.t, err)
	defer func() { require.NoError(s.t, snapshot.Close()) }()
	var blocks []changes.Block
	err = snapshot.Emit(s.t.Context(), 3, func(block changes.Block) error {
		blocks = append(blocks, slices.Clone(block))
		return nil
	})
	return parse(s.t, text(blocks)), snapshot.Through, err
}

func text(blocks []changes.Block) (all []byte) {
	for _, block := range blocks {
		all = append(all, block.Body()...)
	}
	return all
}

func parse(t *testing.T, text []byte) (parsed []changes.Change) {
	t.Helper()
	for line := range (changes.Batch{Text: text}).Lines() {
		change, err := line.Decode()
		require.NoError(t, err, "%s", line)
		require.True(t, len(parsed) == 0 || parsed[len(parsed)-1].Position.Before(change.Position))
		parsed = append(parsed, change)
	}
	return parsed
}

// exact parses JSON so that numbers compare by their text.
func exact(t *testing.T, encoded []byte) (value any) {
	t.Helper()
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	require.NoError(t, decoder.Decode(&value))
	return value
}

// brief gives each line in a few words.
func brief(lines []changes.Change) (words []string) {
	for _, line := range lines {
		word := string(line.Op) + " " + line.Table
		switch d := line.Definition; {
		case line.Op == changes.Truncate:
		case d == nil:
			word += " " + string(line.Key) + " " + string(line.After)
		case d.Omitted != "":
			word += " omitted"
		case d.Dropped:
			word += " dropped"
		case d.RenamedFrom != "":
			word += " from " + d.RenamedFrom
		case d.RowsChanged:
			word += " changed"
		}
		words = append(words, word)
	}
	return words
}
