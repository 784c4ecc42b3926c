package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/jackc/pgx/v5"

	"zoneproof/internal/health"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/frontend"
)

const connectTimeout = 5 * time.Second

// Remote is the URL of a router, whose functions it calls in an admin-only
// session. That works while the router is cut off or full.
type Remote string

// Status returns what zoneproof.status() does.
func (r Remote) Status(ctx context.Context) (*health.Cluster, error) {
	text, err := r.call(ctx, "SELECT zoneproof.status()")
	if err != nil {
		return nil, err
	}
	var cluster health.Cluster
	err = json.Unmarshal([]byte(text), &cluster)
	if cluster.Format != health.Format {
		return nil, fmt.Errorf("the router's status has format %d, and this release reads format %d: use the router's release", cluster.Format, health.Format)
	}
	if err != nil {
		return nil, fmt.Errorf("read the router's status: %w", err)
	}
	return &cluster, nil
}

// Switchover runs zoneproof.switchover(). The zone may be empty.
func (r Remote) Switchover(ctx context.Context, shard int, zone string) (string, error) {
	if zone == "" {
		return r.call(ctx, fmt.Sprintf("SELECT zoneproof.switchover(%d)", shard))
	}
	return r.call(ctx, fmt.Sprintf("SELECT zoneproof.switchover(%d, %s)", shard, pgsql.Literal(zone)))
}

// Vouch runs zoneproof.vouch().
func (r Remote) Vouch(ctx context.Context, shard int, zone string) (string, error) {
	return r.call(ctx, fmt.Sprintf("SELECT zoneproof.vouch(%d, %s)", shard, pgsql.Literal(zone)))
}

func (r Remote) connect(ctx context.Context, settings map[string]string) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(string(r))
	if err != nil {
		return nil, fmt.Errorf("--url: %w", err)
	}
	maps.Copy(config.RuntimeParams, settings)
	config.RuntimeParams["default_transaction_isolation"] = "read committed" // a stored level may refuse several shards
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, pgsql.WithHint(err)
	}
	return conn, nil
}

func (r Remote) call(ctx context.Context, sql string) (string, error) {
	conn, err := r.connect(ctx, map[string]string{frontend.AdminSetting: "on"})
	if err != nil {
		return "", err
	}
	defer func() { _ = conn.Close(ctx) }() // the answer is in hand by then
	results, err := conn.PgConn().Exec(ctx, sql).ReadAll()
	if err != nil {
		return "", pgsql.WithHint(err)
	}
	if len(results) != 1 || len(results[0].Rows) != 1 || len(results[0].Rows[0]) != 1 {
		return "", errors.New("the server's answer is not a router's: check --url")
	}
	return string(results[0].Rows[0][0]), nil
}
