package scenario

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/chans"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/wire"
)

// Once a setval has been answered, no router gives a key that it drew before.
func TestASetvalReachesABusyRouterAtOnce(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2})
	setter := s.near(s.a, "SET zoneproof.idle_lock_timeout = 0")
	setter.must(`CREATE TABLE crowd (k bigserial PRIMARY KEY); SELECT zoneproof.shard_table('crowd', 'k');
		CREATE FUNCTION set_unread(n bigint) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT setval(%L, %s)', 'crowd_k_seq', n); END $$`)
	var floor atomic.Int64
	var clients sync.WaitGroup
	defer clients.Wait()
	working, rest := context.WithCancel(t.Context())
	defer rest()
	inserted := make(chan struct{}, 1)
	for range 8 {
		c := s.near(s.b)
		clients.Go(func() {
			defer rest()
			for working.Err() == nil {
				sql := fmt.Sprintf("INSERT INTO crowd DEFAULT VALUES RETURNING k > %d", floor.Load())
				if got := c.do(sql); !assert.NoError(t, got.err) || !assert.Equal(t, "t", got.value, sql) {
					return
				}
				chans.Signal(inserted)
			}
		})
	}
	forms := []string{"BEGIN; SELECT set_unread(%d)", "BEGIN; SELECT setval('crowd_k_seq', %d)"}
	for _, sql := range slices.Repeat(forms, 3) {
		for range 100 {
			chans.Await(working, inserted)
		}
		next, began := floor.Load()+1_000_000, time.Now()
		setter.must(fmt.Sprintf(sql, next))
		floor.Store(next)
		assert.Greater(t, time.Since(began), wire.StockLife, "%s, in case the crowd is too slow to have a stock", sql)
		setter.must("COMMIT")
	}
}
