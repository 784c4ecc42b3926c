package moves

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/calls"
	"zoneproof/internal/changes/consumer"
	"zoneproof/internal/lab/changes/audit"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/pgsql"
)

// oneCopy applies all shards' lines as they are printed, and fails on one that is out of order.
type oneCopy struct {
	rows, wanted map[string]string
	state        string
	updates      int
	reached      context.CancelFunc
}

func (c *oneCopy) Write(lines []byte) (int, error) {
	for line := range bytes.Lines(lines) {
		change, err := changes.Line(line).Decode()
		switch _, had := c.rows[string(change.Key)]; {
		case err != nil:
			return 0, err
		case change.Op == changes.Schema || change.Op == changes.Move:
		case had == (change.Op == changes.Insert) && !change.Snapshot: // which may start again
			return 0, fmt.Errorf("out of order: %s", line)
		case change.Op == changes.Delete:
			delete(c.rows, string(change.Key))
		default:
			c.rows[string(change.Key)] = string(change.After)
		}
		if change.Op == changes.Update {
			c.updates++
		}
	}
	if maps.Equal(c.rows, c.wanted) {
		c.reached()
	}
	return len(lines), nil
}

const streamedRows = 40

func (s *stage) fillForStream() {
	s.exec("CREATE TABLE t (k int PRIMARY KEY, v int);\nSELECT zoneproof.shard_table('t', 'k');\nINSERT INTO t SELECT generate_series(1, %d), 1", streamedRows)
}

// catchUp runs the command until every row has a version.
func (c *oneCopy) catchUp(s *stage, version int) {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	c.wanted, c.reached = map[string]string{}, cancel
	for k := 1; k <= streamedRows; k++ {
		c.wanted[fmt.Sprintf(`{"k":%d}`, k)] = fmt.Sprintf(`{"k":%d,"v":%d}`, k, version)
	}
	require.NoError(s.t, consumer.Print(ctx, consumer.Config{
		URLs: []string{s.URL(0)}, Shard: consumer.AllShards, After: calls.Snapshot, StatePath: c.state, Log: slog.New(slog.DiscardHandler),
	}, c))
	require.Equal(s.t, c.wanted, c.rows)
}

// unaware returns all that a consumer of shard 0 gets without 'moves'.
func (s *stage) unaware(after string) (all string) {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	for {
		var lines string
		err := s.conn.QueryRow(ctx, "SELECT * FROM zoneproof.changes(0, $1)", after).Scan(&after, &lines)
		if all += lines; err != nil && pgsql.State(err) != calls.CodeRetry {
			require.Equal(s.t, calls.CodeBadArgument, pgsql.State(err), err)
			return all
		}
	}
}

func TestTheStreamFollowsRowsThatMove(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Shards: 2}).Steady()
	s := stageOn(t, c.Shared, 0)
	s.fillForStream()
	checker, err := audit.Start(t.Context(), []string{c.URL(0)}, audit.Rules{})
	require.NoError(t, err)
	defer checker.Stop()
	require.NoError(t, checker.Ready(t.Context(), time.Minute))
	resumed := &oneCopy{rows: map[string]string{}, state: filepath.Join(t.TempDir(), "state")}
	resumed.catchUp(s, 1)

	s.finish(s.start("merge(0, 1, %s)", patient))
	s.exec("UPDATE t SET v = 2")
	require.Equal(t, len(s.beneath("SELECT 1 FROM public.t WHERE zoneproof.hash(k) < '\\x80'")), strings.Count(s.unaware(""), `"op":"insert"`))
	require.NotContains(t, s.unaware(""), `"moved"`)
	require.Empty(t, s.unaware(calls.Snapshot))

	t.Log("another seat decodes from its log's tenure")
	old := c.Primary(1)
	c.Kill(old.Name)
	c.PrimaryAfter(1, old.Epoch)
	c.Start(old.Name)
	c.AwaitWritable(0, 1)
	s.finish(s.start("split(1, 0, 0.5, %s)", patient))
	s.exec("UPDATE t SET v = 3")

	resumed.catchUp(s, 3)
	(&oneCopy{rows: map[string]string{}}).catchUp(s, 3)
	require.NoError(t, checker.Check(t.Context(), time.Minute, nil))
}

func TestAConsumerThatResumesGetsEveryChangeOfANewShard(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Shards: 1}).Steady()
	s := stageOn(t, c.Shared, 0)
	s.fillForStream()
	resumed := &oneCopy{rows: map[string]string{}, state: filepath.Join(t.TempDir(), "state")}
	resumed.catchUp(s, 1)

	for shard := 1; shard <= 2; shard++ {
		c.StartShard()
		require.NoError(t, s.join(shard))
		s.finish(s.start("split(0, %d, 0.5, %s)", shard, patient))
		s.exec("UPDATE t SET v = v + 1;\nUPDATE t SET v = v + 1")
		resumed.catchUp(s, 2*shard+1)
		require.Equal(t, 2*shard*streamedRows, resumed.updates)
	}
}
