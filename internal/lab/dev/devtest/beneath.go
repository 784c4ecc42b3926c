package devtest

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/postgres"
)

// ConnectBeneath connects to a node's PostgreSQL as its superuser.
func ConnectBeneath(ctx context.Context, node dev.Process) (*pgconn.PgConn, error) {
	folder, err := os.Open(filepath.Join(node.DataDir, "postgres", "run"))
	if err != nil {
		return nil, err
	}
	defer func() { _ = folder.Close() }()
	// The socket's own path is too long for the kernel.
	short := fmt.Sprint("/proc/self/fd/", folder.Fd())
	config, err := pgconn.ParseConfig(fmt.Sprintf("host=%s port=5432 user=%s dbname=%s search_path=public", short, postgres.Superuser, postgres.Database))
	if err != nil {
		return nil, err
	}
	config.DialFunc = new(net.Dialer).DialContext
	return pgconn.ConnectConfig(ctx, config)
}
