package chaos

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/cores"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/postgres/relfile"
)

func TestShortRunPassesAndCleansUp(t *testing.T) {
	cores.Take(t, 6)
	binary, scratch := devtest.Binary(t), t.TempDir()
	t.Setenv("TMPDIR", scratch)
	config := Config{Seed: 1, Duration: 25 * time.Second, Shards: 2, Rate: 150, Sale: 13 * time.Second, Hold: 1500 * time.Millisecond}
	var story strings.Builder
	require.NoError(t, Run(t.Context(), binary, config, &story), story.String())
	t.Log(story.String())
	require.Contains(t, story.String(), "fault 1 ")
	require.Contains(t, story.String(), "Verdict: PASS")
	left, err := os.ReadDir(scratch)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestTheSeedFixesTheDeal(t *testing.T) {
	deal := func(seed uint64) (dealt []string, seen map[string]bool) {
		d, err := newDeck(nil, rand.New(rand.NewPCG(seed, 0)))
		require.NoError(t, err)
		for seen = map[string]bool{}; len(dealt) < len(Kinds()); {
			round, shards := d.deal(3), map[int]bool{}
			for _, e := range round {
				require.False(t, e.kind.wide && len(round) > 1, "a wide fault has its round to itself")
				require.False(t, shards[e.shard], "a shard has one episode in a round")
				shards[e.shard], seen[e.kind.name] = true, true
				dealt = append(dealt, fmt.Sprint(e.kind.name, e.shard, e.upTo(time.Second)))
			}
		}
		return dealt, seen
	}
	first, seen := deal(1)
	again, _ := deal(1)
	other, _ := deal(2)
	require.Equal(t, first, again)
	require.NotEqual(t, first, other)
	require.Len(t, seen, len(Kinds()))

	_, err := newDeck([]string{"flood"}, nil)
	require.ErrorContains(t, err, "the kinds are kill, ")
}

func TestTheCopyAuditCanFail(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Routers: 1}).Steady()
	ctx := t.Context()
	require.NoError(t, createBundles(ctx, c.URL(0)))
	_, err := ask(ctx, c.URL(0), "INSERT INTO chaos_bundles VALUES (1, 1)")
	require.NoError(t, err)
	var audit copyAudit
	require.NoError(t, audit.check(ctx, c.Cluster))

	beneath := func(node dev.Process, statements ...string) {
		conn, err := connectBeneath(ctx, node)
		require.NoError(t, err)
		_, err = execute(ctx, conn, statements...)
		require.NoError(t, err)
		require.NoError(t, conn.Close(ctx))
	}
	replica := c.Replicas(0)[0]
	beneath(replica, "SELECT pg_wal_replay_pause()")
	_, err = ask(ctx, c.URL(0), "UPDATE chaos_bundles SET id = 2 WHERE event_id = 1")
	require.NoError(t, err)
	_, err = agree(ctx, c.Cluster, 0)
	require.ErrorContains(t, err, "differ: public.chaos_bundles (1)")
	beneath(replica, "SELECT pg_wal_replay_resume()")
	require.ErrorContains(t, audit.check(ctx, c.Cluster), "an earlier sale's rows have changed")

	replica.Shard++
	_, err = digest(ctx, replica)
	require.ErrorContains(t, err, "belong to another shard")

	primary := c.Primary(0)
	beneath(primary, "BEGIN", "PREPARE TRANSACTION 'forgotten'")
	_, err = digest(ctx, primary)
	require.ErrorContains(t, err, "forgotten")
}

func TestTheCopyAuditFindsAnEntryThatIsDeadOnlyOnAReplica(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Routers: 1}).Steady()
	ctx := t.Context()
	require.NoError(t, createBundles(ctx, c.URL(0)))
	_, err := ask(ctx, c.URL(0), "CREATE INDEX amounts ON chaos_bundles (amount DESC)", "INSERT INTO chaos_bundles VALUES (1, 1, 1)")
	require.NoError(t, err)
	replica := c.Replicas(0)[0]
	path, redo := "", "0/0"
	for _, node := range []dev.Process{c.Primary(0), replica} {
		conn, err := connectBeneath(ctx, node)
		require.NoError(t, err)
		defer func() { _ = conn.Close(ctx) }()
		require.NoError(t, settle(ctx, func() error {
			rows, err := execute(ctx, conn, "CHECKPOINT", "SELECT pg_relation_filepath('public.amounts'), redo_lsn FROM pg_control_checkpoint() WHERE redo_lsn >= '"+redo+"'")
			if len(rows) == 0 {
				return errors.Join(errors.New("it has not passed the primary's checkpoint"), err)
			}
			path, redo = filepath.Join(node.DataDir, "postgres", "data", string(rows[0][0])), string(rows[0][1])
			return nil
		}))
	}
	c.Kill(replica.Name)
	index, err := os.ReadFile(path)
	require.NoError(t, err)
	const checksumAt, firstEntryAt, dead = 8, 24, 3 << 15
	leaf := relfile.Page(index[relfile.PageBytes:])
	binary.NativeEndian.PutUint32(leaf[firstEntryAt:], binary.NativeEndian.Uint32(leaf[firstEntryAt:])|dead)
	binary.NativeEndian.PutUint16(leaf[checksumAt:], uint16(leaf.Checksum(1)))
	require.NoError(t, os.WriteFile(path, index, 0o600))
	c.Start(replica.Name)
	require.NoError(t, c.AwaitWhole(ctx))

	require.ErrorContains(t, new(copyAudit).check(ctx, c.Cluster), "public.chaos_bundles differs from its index public.amounts")
}

func TestTheLogAuditFindsCrashes(t *testing.T) {
	const (
		refused = `msg="[7] LOG:  could not fsync file \"pg_wal/xlogtemp.7\": ` + excuse + `"` + "\n"
		missing = `PANIC:  could not open file \"pg_wal/000000C0000000000000014F\": No such file or directory"`
	)
	for line, crashed := range map[string]bool{
		refused + `msg="[7] ` + missing:                         false,
		refused + `msg="[8] ` + missing:                         true,
		`msg="[7] ` + missing:                                   true,
		refused + `msg="[7] PANIC:  invalid max offset number"`: true,

		"panic: runtime error: index out of range":                                                 true,
		`level=ERROR msg="a session has crashed; please report this"`:                              true,
		"fatal error: concurrent map writes":                                                       true,
		`level=ERROR msg="[7] PANIC:  invalid max offset number"`:                                  true,
		`level=WARN err="(PID 7) was terminated by signal 11: SIGSEGV"`:                            true,
		`[7] PANIC:  could not write: ` + excuse + `\n(PID 7) was terminated by signal 6: Aborted`: false,
		`[7] PANIC:  could not write: ` + excuse + `\n(PID 8) was terminated by signal 6: Aborted`: true,
		`level=ERROR msg="[7] PANIC:  could not write: ` + excuse + `"`:                            false,
		`level=WARN err="(PID 7) was terminated by signal 9: Killed"`:                              false,
	} {
		log := filepath.Join(t.TempDir(), "log")
		require.NoError(t, os.WriteFile(log, []byte("first\n"+line+"\n"), 0o600))
		require.Equal(t, crashed, new(logAudit).read(log) != nil, line)
	}
}

func TestBundlesAreJudged(t *testing.T) {
	require.NoError(t, judge("bundle", []told{sold, refused, inDoubt, inDoubt}, map[string]int{"0": 2, "2": 2}, 2))
	require.ErrorContains(t, judge("bundle", []told{inDoubt}, map[string]int{"0": 1}, 2), "torn")
	require.ErrorContains(t, judge("bundle", []told{sold}, nil, 2), "lost")
	require.ErrorContains(t, judge("bundle", []told{refused}, map[string]int{"0": 2}, 2), "yet applied")

	row := func(key, amount string) [][]byte { return [][]byte{[]byte(key), []byte(amount)} }
	transfers := [][][]byte{row("1", "-5"), row("2", "5"), row("1", "2"), row("2", "-2")}
	require.NoError(t, judgeAccounts(transfers, [][][]byte{row("1", "-3"), row("2", "3")}))
	require.ErrorContains(t, judgeAccounts(transfers, [][][]byte{row("1", "-3")}), "account 2 differs by -3")
}
