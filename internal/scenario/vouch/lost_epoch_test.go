package vouch

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/pgsql"
)

// loseTwoEpochs leaves all three seats down. Only one has those epochs, and key 100.
func (c *cluster) loseTwoEpochs() (away dev.Process, old []dev.Process) {
	all := c.Kill("node:0a", "node:0b", "node:0c")
	c.SaveDisk(all...)
	c.Start(all...)
	c.WaitWhole()
	c.Start(c.Kill(all...)...)
	c.WaitWhole()
	c.insert(100, 100)
	away, old = c.Primary(0), c.Replicas(0)

	c.Kill(all...)
	c.RollBack(old[0].Name, old[1].Name)
	c.LoseMark(old[0].Name, old[1].Name)
	return away, old
}

func TestAVouchPassesTheEpochsThatItsRouterHasSeen(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.await("CREATE SEQUENCE IF NOT EXISTS tickets")
	away, old := c.loseTwoEpochs()
	for i, silent := range []string{`\S+ \S+`, away.Name} {
		c.Start(old[i].Name)
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			assert.Regexp(t, `\[`+silent+`\] is silent`, c.Process(old[0].Name).Why)
		}, patience, tick)
	}
	c.vouchFor(old...)
	c.insert(1, 1)

	c.Start(away.Name)
	c.WaitWhole()
	require.NoError(t, c.beneath(c.Primary(0), "SELECT 1 / count(*) FROM public.t WHERE k = 1"), "the lost epoch has won")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Equal(t, "2200H", pgsql.State(c.ask("SELECT nextval('tickets')")))
	}, patience, tick)
}

func TestEpochsThatNoRouterRemembersUndoNoWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	away, old := c.loseTwoEpochs()
	c.awaitSavedCatalog()
	c.Start(c.Kill("router:0")...)
	c.Start(old[0].Name, old[1].Name)
	c.vouchFor(old...)
	c.insert(1, 1)

	c.Kill(old[0].Name, old[1].Name)
	c.Start(away.Name, old[0].Name) // so only a disk remembers the vouch, and the next write needs the absent seat
	c.insert(2, 2)
	c.Start(old[1].Name)
	c.WaitWhole()
	for _, seat := range append(old, away) {
		c.eventually(func() error {
			return c.beneath(seat, "SELECT 1 / (array_agg(k ORDER BY k) IS NOT DISTINCT FROM '{1,2}')::int FROM public.t")
		})
	}
}
