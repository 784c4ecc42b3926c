package onsale

import (
	"context"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStalledShardsLeaveConnectionsToTheOthers(t *testing.T) {
	config, err := pgconn.ParseConfig(newPrimary(t).URL)
	require.NoError(t, err)
	life, end := context.WithCancel(t.Context())
	limits := poolLimits{connections: 16, shards: 8}
	p := newPool(life, config, limits, "")
	defer p.conns.Close()

	const stalled = 4
	var buyers sync.WaitGroup
	holding := make(chan struct{}, stalled*limits.connections)
	for i := range cap(holding) {
		buyers.Go(func() {
			assert.Error(t, p.use(i%stalled, func(*conn) error {
				holding <- struct{}{}
				<-life.Done()
				return life.Err()
			}))
		})
	}
	for range stalled * limits.perShard() {
		<-holding
	}
	assert.NoError(t, p.use(stalled, func(c *conn) error { return c.command("SELECT 1") }))
	end()
	buyers.Wait()
}
