package config

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"sync"
	"time"

	"zoneproof/internal/link"
	"zoneproof/internal/topology"
)

// askPatience is how long a command waits for a machine that may be gone.
const askPatience = 3 * time.Second

// NewestTopology is for a command, whose own copy is as old as its credentials. It
// returns the newest version that any host of that copy holds, and gives them nothing.
func NewestTopology(ctx context.Context, endpoint *link.Endpoint, known *topology.Topology) *topology.Topology {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	held := make([]*topology.Topology, len(known.Machines))
	var asking sync.WaitGroup
	for i, m := range known.Machines {
		asking.Go(func() { held[i], _ = fetchTopology(ctx, endpoint, m) }) // one answer is enough
	}
	asking.Wait()
	for _, t := range held {
		if t != nil && t.Version > known.Version {
			known = t
		}
	}
	return known
}

// fetchTopology is an exchange with the lowest stamp.
func fetchTopology(ctx context.Context, endpoint *link.Endpoint, m topology.Machine) (*topology.Topology, error) {
	conn, err := endpoint.Dial(ctx, m.Address, topology.HostName(m.Name), link.Topology)
	if err != nil {
		return nil, err
	}
	defer link.CloseWith(ctx, conn)()
	out, in := json.NewEncoder(conn), json.NewDecoder(io.LimitReader(conn, maxTopologyBytes))
	theirs, t := Stamp{}, new(topology.Topology)
	if err := errors.Join(out.Encode(Stamp{}), in.Decode(&theirs), in.Decode(t), out.Encode(theirs), t.Validate()); err != nil {
		return nil, err
	}
	return t, nil
}
