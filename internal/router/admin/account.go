package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"zoneproof/internal/link"
	"zoneproof/internal/router/fleet"
)

const (
	// AccountPurpose asks a router, at its clients' port, for its Account as JSON.
	AccountPurpose  link.Purpose = "zoneproof-router/1"
	maxAccountBytes              = 1 << 20
)

// Account is what only a router knows, for the dashboard and for other routers.
type Account struct {
	CutOff  bool `json:"cut_off"`
	Clients int  `json:"clients"`
	Fitness
	// Buffered counts the requests that wait for each shard.
	Buffered  []int            `json:"buffered"`
	Failovers []fleet.Failover `json:"failovers"`
}

// Fitness is what another router weighs before it steps aside. It is zero unless this one is ready.
type Fitness struct {
	// Lag is the fleet's.
	Lag time.Duration `json:"lag_ns,omitempty"`
	// Primaries counts those that the router is linked to.
	Primaries int `json:"primaries,omitempty"`
}

// WriteAccount answers AskAccount.
func WriteAccount(w io.Writer, f Fleet, clients int, fitness Fitness) error {
	account := Account{CutOff: f.Contact().Err() != nil, Clients: clients, Fitness: fitness, Failovers: f.Failovers()}
	for i := range f.Topology().Shards {
		account.Buffered = append(account.Buffered, f.Shard(i).Buffered)
	}
	return json.NewEncoder(w).Encode(account)
}

// AskAccount returns the account of the named router.
func AskAccount(ctx context.Context, endpoint *link.Endpoint, address, name string) (*Account, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	conn, err := endpoint.Dial(ctx, address, name, AccountPurpose)
	if err != nil {
		return nil, err
	}
	defer link.CloseWith(ctx, conn)()
	var account Account
	if err := json.NewDecoder(io.LimitReader(conn, maxAccountBytes)).Decode(&account); err != nil {
		return nil, fmt.Errorf("read the account of %s: %w", name, err)
	}
	return &account, nil
}
