package chaos

import (
	"context"
	"fmt"
	"sync"
	"time"

	"zoneproof/internal/dev"
	"zoneproof/internal/topology"
)

const (
	// maxColumns stays below PostgreSQL's limit for a table.
	maxColumns  = 1000
	columnPause = 10 * time.Millisecond
)

// midSchemaChange adds one column after another to a table while a fault strikes
// their router or a primary. Each must end up on every shard or on none.
func midSchemaChange(e *episode) {
	router := e.random.IntN(routers)
	url := e.run.cluster.URLs()[router]
	e.onWholeCluster(url, "CREATE TABLE IF NOT EXISTS chaos_columns (event_id bigint)")
	var (
		heard  []told
		wrong  error
		adding sync.WaitGroup
	)
	running, stop := context.WithCancel(e.ctx)
	adding.Go(func() {
		for ; running.Err() == nil && wrong == nil && len(heard) < maxColumns; time.Sleep(columnPause) {
			_, err := ask(e.ctx, url, fmt.Sprintf(`ALTER TABLE chaos_columns ADD "%d" int`, len(heard)))
			heard, wrong = append(heard, toldBy(err)), unexpected(err)
		}
	})
	e.sleep(e.upTo(stagger))
	if e.random.IntN(2) == 0 {
		e.endure(e.hit(oneOf(e, kill, pause, cut), topology.RouterName(router)))
	} else {
		e.endure(e.hit(oneOf(e, harmless...), e.nodes()[0].Name))
	}
	stop()
	adding.Wait()
	e.step(func() error { return wrong })
	e.onWholeCluster(url)
	e.step(func() error {
		return settle(e.ctx, func() error { return judgeColumns(e.ctx, e.run.cluster.Cluster, heard) })
	})
	e.onWholeCluster(url, "DROP TABLE IF EXISTS chaos_columns")
}

// onWholeCluster waits until the cluster is whole, and runs statements until they succeed.
func (e *episode) onWholeCluster(url string, statements ...string) {
	e.step(func() error { return e.run.cluster.AwaitWhole(e.ctx) })
	e.step(func() error {
		return settle(e.ctx, func() error {
			_, err := ask(e.ctx, url, statements...)
			return err
		})
	})
}

func judgeColumns(ctx context.Context, cluster *dev.Cluster, heard []told) error {
	counts, shards := map[string]int{}, cluster.Options().Shards
	for shard := range shards {
		primary, err := cluster.AwaitPrimary(ctx, shard, 0)
		if err != nil {
			return err
		}
		conn, err := connectBeneath(ctx, primary)
		if err != nil {
			return err
		}
		rows, err := execute(ctx, conn, "SELECT attname FROM pg_attribute WHERE attrelid = 'public.chaos_columns'::regclass")
		if _ = conn.Close(ctx); err != nil {
			return err
		}
		for _, row := range rows {
			counts[string(row[0])]++
		}
	}
	return judge("column", heard, counts, shards)
}
