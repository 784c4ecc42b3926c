package drivers

// Each job queue has a shop, a program that installs the queue, starts its workers and prints "open". For each line such as
// "7 COMMIT" or "8 ROLLBACK" it stores that order and queues a job in one transaction, and prints whether that went as told.
// The job stores the order's number in mails. The shop closes when its input ends.

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/terse"
)

// queueShop is such a program, and what it has answered.
type queueShop struct {
	*program
	name  string
	sales atomic.Int64
	// committed and undone leave out the checkouts whose commit has failed, which may be either.
	committed, undone []int32
}

func (s *queueShop) sell(closing *atomic.Bool) error {
	for order := int32(0); !closing.Load(); order++ {
		commits, obeyed := order%4 != 0, false
		fmt.Fprintln(s.input, order, terse.Choose(commits, "COMMIT", "ROLLBACK"))
		if _, err := fmt.Fscanln(s.output, &obeyed); err != nil {
			return err
		}
		if !commits {
			s.undone = append(s.undone, order)
		} else if obeyed {
			s.committed = append(s.committed, order)
			s.sales.Add(1)
		}
		time.Sleep(10 * time.Millisecond)
	}
	return nil
}

func queueCommands(t *testing.T) map[string][]string {
	built, node := t.TempDir(), tool(t, "node")
	mustRun(t, node, "node/node_modules/typescript/bin/tsc", "-p", "node", "--outDir", built)
	mustRun(t, "go", "build", "-modfile=river.mod", "-o", filepath.Join(built, "river"), "with_river.go")
	modules, err := filepath.Abs("node/node_modules")
	require.NoError(t, err)
	require.NoError(t, os.Symlink(modules, filepath.Join(built, "node_modules")))
	return map[string][]string{
		"River":           {filepath.Join(built, "river")},
		"pg-boss":         {node, filepath.Join(built, "with_pg_boss.js")},
		"graphile-worker": {node, filepath.Join(built, "with_graphile_worker.js")},
	}
}

func TestAJobRunsExactlyIfItsCheckoutCommitsThroughALostZone(t *testing.T) {
	t.Parallel()
	commands := queueCommands(t)
	cluster := devtest.Start(t, dev.Options{Shards: 2, FrontDoor: true}).Steady()
	_, err := cluster.Connect(0).Exec(t.Context(), `
		CREATE TABLE orders (shop text, n int, PRIMARY KEY (shop, n));
		CREATE TABLE mails (shop text, n int NOT NULL);
		SELECT zoneproof.shard_table('orders', 'n');
		SELECT zoneproof.shard_table('mails', 'n')`)
	require.NoError(t, err)
	var shops []*queueShop
	for name, args := range devtest.InOrder(commands) {
		s := &queueShop{name: name, program: start(t, args, environment(t, cluster, cluster.FrontDoorURL()))}
		require.True(t, s.await("open"), "%s: %s", name, &s.errors)
		shops = append(shops, s)
	}

	var selling sync.WaitGroup
	var closing atomic.Bool
	defer selling.Wait()
	defer closing.Store(true)
	for _, s := range shops {
		selling.Go(func() { assert.NoError(t, s.sell(&closing), s.name) })
	}
	awaitSales := func() {
		for _, s := range shops {
			enough := s.sales.Load() + 30
			require.Eventually(t, func() bool { return s.sales.Load() >= enough }, time.Minute, 10*time.Millisecond, "%s sells nothing", s.name)
		}
	}
	awaitSales()
	lost := cluster.Primary(0).Zone // which has the queues
	cluster.Kill("zone:" + lost)
	awaitSales()
	closing.Store(true)
	selling.Wait()

	db := cluster.Connect(terse.Choose(lost == "a", 1, 0))
	for _, s := range shops {
		t.Run(s.name, func(t *testing.T) {
			numbers := func(t require.TestingT, table string) []int32 {
				rows, _ := db.Query(context.Background(), "SELECT DISTINCT n FROM "+table+" WHERE shop = $1 ORDER BY n", s.name) // CollectRows returns the error
				all, err := pgx.CollectRows(rows, pgx.RowTo[int32])
				require.NoError(t, err)
				return all
			}
			orders := numbers(t, "orders")
			assert.Subset(t, orders, s.committed)
			assert.False(t, slices.ContainsFunc(s.undone, func(n int32) bool { return slices.Contains(orders, n) }))
			assert.EventuallyWithT(t, func(t *assert.CollectT) { assert.Equal(t, orders, numbers(t, "mails")) }, time.Minute, 100*time.Millisecond)
			require.NoError(t, s.input.(io.Closer).Close())
			require.NoError(t, s.Wait(), "%s", &s.errors)
			assert.Equal(t, orders, numbers(t, "mails"))
			assert.NotContains(t, s.errors.String(), "0A000")
			t.Logf("%d orders, and it logged:\n%s", len(orders), &s.errors)
		})
	}
}
