// Package serve is the half of a node that runs routers' requests on pooled
// PostgreSQL backends. It implements the node's side of package wire.
package serve

import (
	"context"
	"errors"
	"log/slog"
	"net"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/topology"
)

// Postgres opens connections to the node's own PostgreSQL.
type Postgres interface {
	Connect(ctx context.Context, role string, params map[string]string) (*pgconn.PgConn, error)
}

// Config is what a Server needs.
type Config struct {
	Seat     duty.Seat
	Postgres Postgres
	Topology *topology.Store
	Shard    int
	// MaxBackends caps clients' backends, across all roles. The server opens
	// up to OwnBackends more for itself.
	MaxBackends int
	Log         *slog.Logger
}

// OwnBackends is how many superuser connections a Server may hold.
const OwnBackends = 6

// Server serves the links of all routers.
type Server struct{ config Config }

// New makes a server, which serves nothing until Run.
func New(config Config) *Server { return &Server{config: config} }

// Run follows the seat until ctx ends, and then closes every backend.
func (s *Server) Run(ctx context.Context) { <-ctx.Done() }

// Handle is the link.Handler for link.Queries.
func (s *Server) Handle(context.Context, net.Conn, string) error { return errors.ErrUnsupported }
