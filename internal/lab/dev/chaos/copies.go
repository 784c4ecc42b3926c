package chaos

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/postgres"
)

const (
	// settleTimeout is for replay to finish, and prepared transactions to be resolved.
	settleTimeout  = time.Minute
	settleInterval = 200 * time.Millisecond
	salesSchema    = "public."
)

// digests sums up a copy: the rows of each event in each of the sale's tables, and
// all the rows of any other table.
type digests map[string]string

// missingFrom names a group of rows that is not the same in other.
func (d digests) missingFrom(other digests) error {
	for group, digest := range d {
		if other[group] != digest {
			return fmt.Errorf("%s has %q in one and %q in the other", group, digest, other[group])
		}
	}
	return nil
}

// copyAudit reads each node's PostgreSQL directly, beneath nodes and routers.
type copyAudit struct {
	// past holds the rows of finished sales, which no later fault may change.
	past digests
}

// check fails unless each shard's copies come to agree, with nothing left of a two-phase commit.
func (a *copyAudit) check(ctx context.Context, cluster *dev.Cluster) error {
	sold := digests{}
	for shard := range cluster.Shards() {
		var agreed digests
		err := settle(ctx, func() (err error) {
			agreed, err = agree(ctx, cluster, shard)
			return err
		})
		if err == nil {
			err = leadInTurn(ctx, cluster, shard)
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
		for group, digest := range agreed {
			if sold[group] != "" {
				return fmt.Errorf("%s has rows on shard %d and on another", group, shard)
			}
			if strings.HasPrefix(group, salesSchema) {
				sold[group] = digest
			}
		}
	}
	if err := a.past.missingFrom(sold); err != nil {
		return fmt.Errorf("an earlier sale's rows have changed between two checks: %w", err)
	}
	a.past = sold
	return nil
}

// settle repeats a check until it passes, or has failed for settleTimeout.
func settle(ctx context.Context, check func() error) error {
	for start := time.Now(); ; time.Sleep(settleInterval) {
		err := check()
		if err == nil || ctx.Err() != nil || errors.Is(err, errIndexDiffers) {
			return err
		}
		if time.Since(start) > settleTimeout {
			return fmt.Errorf("after %s: %w", settleTimeout, err)
		}
	}
}

func agree(ctx context.Context, cluster *dev.Cluster, shard int) (agreed digests, _ error) {
	nodes, err := cluster.Shard(ctx, shard)
	if err != nil {
		return nil, err
	}
	for _, node := range nodes {
		found, err := digest(ctx, node)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", node.Name, err)
		}
		if agreed == nil {
			agreed = found
		}
		if err := errors.Join(agreed.missingFrom(found), found.missingFrom(agreed)); err != nil {
			return nil, fmt.Errorf("%s and %s differ: %w", nodes[0].Name, node.Name, err)
		}
	}
	return agreed, nil
}

func digest(ctx context.Context, node dev.Process) (digests, error) {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	conn, err := connectBeneath(ctx, node)
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close(ctx) }()
	lists, err := conn.Exec(ctx, `SELECT gid FROM pg_prepared_xacts UNION ALL SELECT 'the decision of ' || gid FROM zoneproof.decisions;
		SELECT format('%I.%I', schemaname, tablename) FROM pg_tables WHERE schemaname NOT IN ('pg_catalog', 'information_schema')`).ReadAll()
	if err != nil {
		return nil, err
	}
	if prepared := lists[0].Rows; len(prepared) > 0 {
		return nil, fmt.Errorf("prepared transactions are left: %s", prepared)
	}
	found := digests{}
	for _, row := range lists[1].Rows {
		if err := found.add(ctx, conn, string(row[0])); err != nil {
			return nil, err
		}
		if err := requireOwnRows(ctx, conn, string(row[0]), node.Shard); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// requireOwnRows finds an event that a move has left behind whole, and so with the same digest.
func requireOwnRows(ctx context.Context, conn *pgconn.PgConn, table string, shard int) error {
	if !strings.HasPrefix(table, salesSchema) {
		return nil
	}
	strays, err := execute(ctx, conn, fmt.Sprintf("SELECT * FROM (SELECT DISTINCT event_id FROM %s OFFSET 0) WHERE zoneproof.shard_of(event_id) <> %d", table, shard))
	if len(strays) > 0 {
		return fmt.Errorf("%s has rows of the events %s, which belong to another shard", table, strays)
	}
	return err
}

// add fails if a table differs from one of its indexes.
func (d digests) add(ctx context.Context, conn *pgconn.PgConn, table string) error {
	group := "'all'::text"
	if strings.HasPrefix(table, salesSchema) {
		group = "event_id"
	}
	query := fmt.Sprintf("SELECT %s, count(*), sum(hashtextextended(t::text, 0)) FROM %s t GROUP BY 1 ORDER BY 1", group, table)
	heap, err := execute(ctx, conn, query)
	if err != nil {
		return err
	}
	for _, sum := range heap {
		d[fmt.Sprintf("%s (%s)", table, sum[0])] = fmt.Sprintf("%s rows, hash %s", sum[1], sum[2])
	}
	return requireSoundIndexes(ctx, conn, table)
}

// connectBeneath opens a session on a node's PostgreSQL, through its private socket.
func connectBeneath(ctx context.Context, node dev.Process) (*pgconn.PgConn, error) {
	// The open folder gives the socket a name that is short enough for the kernel.
	folder, err := os.Open(filepath.Join(node.DataDir, "postgres", "run"))
	if err != nil {
		return nil, err
	}
	defer func() { _ = folder.Close() }()
	config, err := pgconn.ParseConfig(fmt.Sprintf("host=/ sslmode=disable user=%s dbname=%s", postgres.Superuser, postgres.Database))
	if err != nil {
		return nil, err
	}
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", fmt.Sprintf("/proc/self/fd/%d/.s.PGSQL.5432", folder.Fd()))
	}
	return pgconn.ConnectConfig(ctx, config)
}
