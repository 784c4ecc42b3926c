package vouch

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/terse"
)

func (c *cluster) requireStopped(sql, code string) {
	err := c.ask(sql)
	for pgsql.State(err) == "40001" {
		err = c.ask(sql)
	}
	require.Equal(c.t, code, pgsql.State(err), "%s: %v", sql, err)
}

// The sequence of k lives on shard 0, and that of n is interleaved.
func TestNoKeyIsGivenAgainAfterAVouch(t *testing.T) {
	t.Parallel()
	const sale, onBoth = "INSERT INTO orders (who) VALUES ('someone')", "INSERT INTO orders (k) SELECT generate_series(-20, -1)"
	c := startCluster(t, 2)
	c.await("CREATE TABLE IF NOT EXISTS orders (k bigserial, n bigserial, who text)")
	c.await("SELECT zoneproof.shard_table('orders', 'k')")
	sell := func(c *cluster) {
		for range 10 {
			c.await(sale)
		}
	}
	c.vouchPast("zoneproof.placements WHERE key IS NOT NULL AND relid = to_regclass('public.orders')", sell)
	c.await("INSERT INTO t SELECT generate_series(1, 20) ON CONFLICT DO NOTHING")
	c.await("ALTER TABLE orders ADD IF NOT EXISTS note text")
	awaitAdvice := func(advice string) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			status, err := c.operator.Status(c.t.Context())
			require.NoError(t, err)
			seats := status.Shards[0].Seats
			require.Regexp(t, advice, seats[0].Why+seats[1].Why+seats[2].Why)
		}, patience, tick)
	}
	c.requireStopped(sale, "2200H")
	c.requireStopped("SELECT nextval('orders_n_seq')", "0A000")
	c.requireStopped(onBoth, "0A000") // and shard 1 doesn't try to catch up
	awaitAdvice(`public\.orders_k_seq .*public\.orders_n_seq `)

	c.await("SELECT setval('orders_k_seq', 100)")
	awaitAdvice(`: public\.orders_n_seq `)
	c.await("SELECT setval('orders_n_seq', 100)")
	awaitAdvice("^$")
	sell(c)
	c.await(onBoth)
	var doubled int
	require.NoError(t, c.Connect(0).QueryRow(t.Context(), "SELECT 2 * count(*) - count(DISTINCT k) - count(DISTINCT n) FROM orders").Scan(&doubled))
	require.Zero(t, doubled)
}

func TestNoValueOfACycleIsGivenAgainAfterAVouch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.await("CREATE SEQUENCE IF NOT EXISTS turns CYCLE")
	c.vouchPast("pg_class WHERE relname = 'turns'", func(c *cluster) { c.await("SELECT nextval('turns') FROM generate_series(1, 100)") })
	c.await("TABLE t")
	var again error
	c.eventually(func() error {
		if again = c.ask("SELECT 1 / (nextval('turns') > 100)::int"); pgsql.State(again) == "2200H" {
			again = nil
		}
		return terse.Choose(pgsql.State(again) == "22012", nil, again)
	})
	knownbug.Limit(t, "vouch-sets-sequences-back", again, "division by zero")
}

func TestRepeatedDDLGivesNoKeyAgain(t *testing.T) {
	t.Parallel()
	const sale = "INSERT INTO orders (who) VALUES ('someone')"
	lost := []string{"CREATE TABLE IF NOT EXISTS public.orders (k bigserial, n bigserial, who text)", "SELECT zoneproof.shard_table('public.orders', 'k')"}
	c := startCluster(t, 2)
	c.vouchPast("zoneproof.placements WHERE key IS NOT NULL", func(c *cluster) {
		for _, sql := range append(lost, sale, sale, sale, sale) {
			c.await(sql)
		}
	})
	c.mend(lost[0])
	c.repeatDDL(lost[1])
	c.await("TABLE orders")
	for sql, code := range map[string]string{sale: "2200H", "SELECT nextval('orders_n_seq')": "0A000"} {
		c.requireStopped(sql, code)
	}
	c.await("SELECT setval('orders_k_seq', 100)")
	c.await("SELECT setval('orders_n_seq', 100)")
	c.await(sale)
}

func TestAVouchForARebootedSeatStopsNoSequence(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.await("CREATE SEQUENCE IF NOT EXISTS tickets")
	rebooted, away := c.Primary(0), c.Replicas(0)[0]
	c.Kill(away.Name)
	c.await("SELECT nextval('tickets')")
	c.Kill(rebooted.Name)
	c.LoseMark(rebooted.Name)
	c.Start(rebooted.Name)
	c.eventually(func() error {
		_, err := c.operator.Vouch(t.Context(), 0, rebooted.Zone)
		return err
	})
	c.await("SELECT nextval('tickets')")
}

func TestAVouchHeedsWhatItsRouterHasSeen(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.await("CREATE TABLE IF NOT EXISTS orders (id bigserial)")
	replicas := c.Replicas(0)
	primary, old, lagging := c.Primary(0), replicas[0], replicas[1]
	for _, node := range replicas {
		c.eventually(func() error { return c.beneath(node, "TABLE public.orders") })
	}
	c.Kill(old.Name)
	c.SaveDisk(old.Name)
	c.Start(old.Name)
	c.Replicas(0) // which waits until the shard is whole
	c.Kill(lagging.Name)
	c.await("INSERT INTO orders SELECT FROM generate_series(1, 50)")
	c.Kill(primary.Name, old.Name)
	c.RollBack(old.Name)
	c.LoseMark(old.Name)
	c.Start(old.Name, lagging.Name)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		var evidence strings.Builder
		require.NoError(t, c.operator.VouchAll(c.t.Context(), admin.VouchOrder{Zone: old.Zone, DryRun: true}, &evidence))
		require.Contains(t, evidence.String(), "a disk is old, since the router has seen")
	}, patience, tick)
	c.eventually(func() error {
		_, err := c.operator.Vouch(t.Context(), 0, old.Zone)
		return err
	})
	c.requireStopped("INSERT INTO orders DEFAULT VALUES", "2200H")
}

// The primary's checkpointer is stopped, so neither wiped replica can finish its copy before the vouch.
func TestAVouchThatDecidesNoElectionStopsNoSequenceLater(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.await("CREATE SEQUENCE IF NOT EXISTS tickets")
	c.WaitWhole()
	primary, replicas := c.Primary(0), c.Replicas(0)
	conn, err := devtest.ConnectBeneath(t.Context(), primary)
	require.NoError(t, err)
	defer func() { _ = conn.Close(t.Context()) }()
	checkpointer, err := strconv.Atoi(pgtest.Value(t, conn, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"))
	require.NoError(t, err)

	c.Kill(replicas[0].Name, replicas[1].Name)
	c.Wipe(replicas[0].Name, replicas[1].Name)
	c.Signal(checkpointer, syscall.SIGSTOP)
	c.Start(replicas[0].Name, replicas[1].Name)
	c.eventually(func() error { // it accepts a loss only once the node has heard from both peers
		_, err := c.operator.Vouch(t.Context(), 0, primary.Zone)
		_, missing := os.Stat(filepath.Join(primary.DataDir, "vouch.json"))
		return errors.Join(err, missing)
	})
	c.Signal(checkpointer, syscall.SIGCONT)
	c.WaitWhole()

	c.Kill(replicas[0].Name, replicas[1].Name)
	require.NoError(t, c.beneath(primary, "SELECT pg_logical_emit_message(false, 'tail', '', true)")) // so that it wins
	c.Start(c.Kill(primary.Name)...)
	c.Start(replicas[0].Name)
	require.Equal(t, primary.Name, c.PrimaryAfter(0, primary.Epoch).Name)
	require.NoError(t, c.beneath(primary, "SELECT nextval('public.tickets')"))
}
