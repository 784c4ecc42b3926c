package vouch

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/pgsql"
)

// followed is what a consumer has got of shard 0.
type followed struct {
	// keys are those inserted, as ranges.
	keys     []int
	text     string
	position string
}

// follow reads until the end of the transaction or snapshot that has a key, or an error that is not worth a retry.
func (c *cluster) follow(router int, after string, until int) (got followed, refusal error) {
	c.t.Helper()
	conn := c.Connect(router)
	got.position = after
	c.eventually(func() error {
		for !strings.HasSuffix(got.text, `"last":true}`+"\n") || !strings.Contains(got.text, fmt.Sprintf(`"key":{"k":%d}`, until)) {
			var lines string
			if refusal = conn.QueryRow(c.t.Context(), "SELECT * FROM zoneproof.changes(0, $1)", got.position).Scan(&got.position, &lines); refusal != nil {
				if pgsql.State(refusal) == "40001" {
					return refusal
				}
				return nil
			}
			if got.take(lines); lines == "" {
				return fmt.Errorf("the stream has only %v", got.keys)
			}
		}
		return nil
	})
	return got, refusal
}

func (f *followed) take(lines string) {
	f.text += lines
	for line := range strings.Lines(lines) {
		var k int
		_, rest, _ := strings.Cut(line, `"op":"insert","key":`)
		if _, err := fmt.Sscanf(rest, `{"k":%d}`, &k); err != nil {
			continue
		}
		if len(f.keys) == 0 || f.keys[len(f.keys)-1] != k-1 {
			f.keys = append(f.keys, k, k)
		}
		f.keys[len(f.keys)-1] = k
	}
}

func (c *cluster) insert(first, last int) {
	c.await(fmt.Sprintf("INSERT INTO t SELECT generate_series(%d, %d) ON CONFLICT DO NOTHING", first, last))
}

// Two seats return with old disks, and then the third with the change log of the lost writes.
func TestTheStreamHasNoGapAfterAVouch(t *testing.T) {
	c := startCluster(t, 1)
	c.await("ALTER TABLE t ADD IF NOT EXISTS pad text")
	c.insert(1, 10)
	kept, err := c.follow(0, "", 10)
	require.NoError(t, err)
	c.WaitWhole()
	away, old := c.Primary(0), c.Replicas(0)
	for _, p := range old {
		c.eventually(func() error { return c.beneath(p, "SELECT 1 / count(*) FROM public.t") })
		c.Kill(p.Name)
		c.SaveDisk(p.Name)
		c.Start(p.Name)
		c.WaitWhole()
	}
	c.insert(100_001, 110_000)
	lost, err := c.follow(strings.Index("abc", away.Zone), kept.position, 110_000)
	require.NoError(t, err)

	c.Kill(away.Name, old[0].Name, old[1].Name)
	c.vouchForOldDisks(old)
	c.insert(11, 20)
	c.Start(away.Name)
	c.WaitWhole()
	c.insert(21, 40_000) // the WAL passes the lost position
	c.await("INSERT INTO t VALUES (40001, repeat('x', 2000000)) ON CONFLICT DO NOTHING")

	var texts []string
	for router := range 3 {
		_, err := c.follow(router, lost.position, 40_001)
		assert.Equal(t, "72000", pgsql.State(err), "router %d", router)
		got, err := c.follow(router, kept.position, 40_001)
		require.NoError(t, err)
		require.Equal(t, []int{11, 40_001}, got.keys, "router %d", router)
		texts = append(texts, got.text)
	}
	require.True(t, texts[0] == texts[1] && texts[1] == texts[2], "the seats' lines differ")
	first := string(changes.Line(texts[0]).PositionText())
	require.Greater(t, first, lost.position, "a consumer would take new lines for repeats")

	snapshot, err := c.follow(0, "snapshot", 40_001)
	require.NoError(t, err)
	require.Greater(t, string(changes.Line(snapshot.text).PositionText()), first)
	c.Start(c.Kill("primary:0")...)
	c.WaitWhole()
	c.insert(40_002, 40_002)
	for after, keys := range map[string][]int{first: {12, 40_002}, snapshot.position: {40_002, 40_002}} {
		got, err := c.follow(0, after, 40_002)
		require.NoError(t, err)
		require.Equal(t, keys, got.keys)
	}
}

func (c *cluster) vouchForOldDisks(old []dev.Process) {
	c.RollBack(old[0].Name, old[1].Name)
	c.Start(old[0].Name, old[1].Name)
	for _, p := range old {
		c.eventually(func() error {
			_, err := c.operator.Vouch(c.t.Context(), 0, p.Zone)
			return err
		})
	}
}
