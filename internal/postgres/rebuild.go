package postgres

import (
	"context"
	"errors"
	"net"
	"sync"

	"zoneproof/internal/link"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/workspace"
)

// Source opens a raw connection to the primary's PostgreSQL.
type Source func(context.Context) (net.Conn, error)

// rebuild is a folder that one Copy or Rewind is filling from the primary. No PostgreSQL runs on it.
type rebuild struct {
	ws     *workspace.Workspace
	source Source
	dir    string
}

func (r rebuild) data() datadir.Dir { return datadir.In(r.ws, r.dir) }

// runAgainst runs a program while the socket of sourcePort leads to source.
func (r rebuild) runAgainst(ctx context.Context, source Source, program string, args ...string) (string, error) {
	listener, err := listen(r.ws, sourcePort)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var tunnels sync.WaitGroup
	tunnels.Go(func() {
		for {
			local, err := listener.Accept()
			if err != nil {
				return
			}
			tunnels.Go(func() {
				if err := tunnel(ctx, local, source); err != nil {
					cancel(err)
				}
			})
		}
	})
	output, err := r.ws.Run(ctx, program, args...)
	if errors.Is(err, context.Canceled) {
		err = context.Cause(ctx)
	}
	cancel(nil)
	_ = listener.Close()
	tunnels.Wait()
	return output, err
}

// tunnel joins local to a new connection from source, until either or ctx ends.
func tunnel(ctx context.Context, local net.Conn, source Source) error {
	remote, err := source(ctx)
	if err != nil {
		return errors.Join(err, local.Close())
	}
	link.Splice(ctx, local, remote)
	return nil
}
