// Package node runs one seat of a shard around its own PostgreSQL. Package seat
// replicates and elects, package serve runs routers' requests, and package duty
// is the seam between them.
package node

import (
	"context"
	"errors"
	"path/filepath"
	"sync"

	"zoneproof/internal/config"
	"zoneproof/internal/link"
	"zoneproof/internal/node/seat"
	"zoneproof/internal/node/serve"
	"zoneproof/internal/postgres"
)

const maxBackends = 64

// Options are a node's own flags.
type Options struct {
	// RunDir is in memory that outlives the process but not the machine.
	RunDir string
	// Settings override PostgreSQL's.
	Settings map[string]string
}

// Run runs a node until ctx ends.
func Run(ctx context.Context, process *config.Process, options Options) (err error) {
	instance, err := postgres.Open(postgres.Config{
		Dir: filepath.Join(process.Data, "postgres"), Settings: options.Settings, Log: process.Log,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, instance.Close()) }()
	own, err := seat.Open(process, instance, options.RunDir)
	if err != nil {
		return err
	}
	server := serve.New(serve.Config{
		Seat: own, Postgres: instance, Topology: process.Topology, Shard: process.Index,
		MaxBackends: maxBackends, Log: process.Log,
	})

	ctx, cancel := context.WithCancel(ctx)
	var halves sync.WaitGroup
	defer halves.Wait()
	defer cancel()
	halves.Go(func() { server.Run(ctx) })
	halves.Go(func() {
		process.Endpoint.Serve(ctx, process.Listener, map[link.Purpose]link.Handler{
			link.Queries:    server.Handle,
			link.Heartbeats: own.ServeHeartbeats,
			link.Replicate:  own.ServeReplica,
			link.Tunnel:     own.ServeTunnel,
			link.Topology:   process.ExchangeTopology,
		}, process.Log)
	})
	return own.Run(ctx)
}
