package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	idleConnections = 30_000
	// spareFiles are left to the rest of this process, and of the router.
	spareFiles      = 2500
	parallelConnect = 32
	// One source address has too few ports.
	sourceAddresses = 8
)

// idle opens connections to one router, runs a query on each, and weighs it. If the limit
// on open files allows too few, it scales their cost up.
func (t *trial) idle(ctx context.Context) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	count := int(min(limit.Cur, idleConnections+spareFiles)) - spareFiles
	if count < spareFiles {
		return fmt.Errorf("only %d files may be open: raise the hard limit (ulimit -Hn)", limit.Cur)
	}
	before, err := t.frontMemory(ctx)
	if err != nil {
		return err
	}
	conns := make([]*pgconn.PgConn, count)
	defer func() {
		for _, conn := range conns {
			if conn != nil {
				_ = conn.Conn().Close()
			}
		}
	}()
	start := time.Now()
	if err := connectAll(ctx, t.system.sale(0).URLs[0], conns); err != nil {
		return err
	}
	took := time.Since(start)
	if err := sleep(ctx, t.Duration); err != nil {
		return err
	}
	after, err := t.frontMemory(ctx)
	each := float64(after-before) / float64(count)
	t.say("%d connections in %.1f s: from %d MB to %d MB, %.1f kB each", count, took.Seconds(), before/1e6, after/1e6, each/1e3)
	t.note(idleMemory, (float64(before)+each*idleConnections)/1e6)
	return err
}

func connectAll(ctx context.Context, url string, conns []*pgconn.PgConn) error {
	base, err := pgconn.ParseConfig(url)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelConnect)
	for i := range conns {
		group.Go(func() (err error) {
			config := base.Copy()
			config.DialFunc = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+i%sourceAddresses))}}).DialContext
			if conns[i], err = pgconn.ConnectConfig(ctx, config); err != nil {
				return fmt.Errorf("connection %d: %w", i+1, err)
			}
			result := conns[i].ExecParams(ctx, "SELECT 1", nil, nil, nil, nil).Read()
			if result.Err == nil && len(result.Rows) != 1 {
				return errors.New("SELECT 1 returned no row")
			}
			return result.Err
		})
	}
	return group.Wait()
}
