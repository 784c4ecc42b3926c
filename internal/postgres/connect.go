package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/socket"
)

// These ports only name sockets in runDir.
const (
	serverPort   = 5432
	upstreamPort = 5433
	sourcePort   = 5434
)

func socketName(port int) string { return fmt.Sprintf("%s/.s.PGSQL.%d", runDir, port) }

// conninfo leads a program to one of the sockets.
func conninfo(w *workspace.Workspace, port int) string {
	return fmt.Sprintf("host=%s port=%d user=%s dbname=%s application_name=%s",
		w.ProgramPath(runDir), port, Superuser, Database, w.Label())
}

// Dial opens a raw connection to this PostgreSQL.
func (i *Instance) Dial(ctx context.Context) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", i.ws.ShortPath(socketName(serverPort)))
	if err != nil {
		return nil, err
	}
	return socket.Wrap(conn), nil
}

// Connect opens a session in Database, with params as start-up parameters.
// Superuser's sessions ignore all defaults set for the database (see pinSettings).
func (i *Instance) Connect(ctx context.Context, role string, params map[string]string) (*pgconn.PgConn, error) {
	conn, err := connect(ctx, i.Dial, Database, role, params)
	if isFaultyLogin(err) {
		i.refused.Store(true)
	}
	return conn, err
}

// Connect opens a session in Database, as Superuser.
func (s Source) Connect(ctx context.Context) (*pgconn.PgConn, error) {
	return connect(ctx, s, Database, Superuser, nil)
}

func connect(ctx context.Context, dial Source, database, role string, params map[string]string) (*pgconn.PgConn, error) {
	// Spelled out, so that PG* variables in the node's environment change nothing.
	config, err := pgconn.ParseConfig("host=/ port=5432 user=none password=none passfile=/dev/null sslmode=disable " +
		"connect_timeout=0 target_session_attrs=any")
	if err != nil {
		return nil, err
	}
	config.Database, config.User = database, role
	// A shard's SQL makes Superuser read-only by default, for autovacuum's sake.
	config.RuntimeParams = map[string]string{"default_transaction_read_only": "off"}
	maps.Copy(config.RuntimeParams, params)
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx) }
	return pgconn.ConnectConfig(ctx, config)
}

// execute runs statements in a session of their own, as Superuser.
func execute(ctx context.Context, dial Source, database string, statements ...string) error {
	_, err := query(ctx, dial, database, statements...)
	return err
}

// query is execute that returns the last statement's results.
func query(ctx context.Context, dial Source, database string, statements ...string) (results []*pgconn.Result, _ error) {
	conn, err := connect(ctx, dial, database, Superuser, nil)
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close(ctx) }()
	for _, statement := range statements {
		if results, err = conn.Exec(ctx, statement).ReadAll(); err != nil {
			return nil, err
		}
	}
	return results, nil
}

// Converse sends messages for which pgconn has no call, as the replication protocol
// takes, and reads the answers until one is the last or an error.
func Converse(ctx context.Context, conn *pgconn.PgConn, last func(pgproto3.BackendMessage) bool, messages ...pgproto3.FrontendMessage) error {
	for _, message := range messages {
		conn.Frontend().Send(message)
	}
	if err := conn.Frontend().Flush(); err != nil {
		return err
	}
	for {
		answer, err := conn.ReceiveMessage(ctx)
		if refusal, ok := answer.(*pgproto3.ErrorResponse); ok {
			return pgconn.ErrorResponseToPgError(refusal)
		}
		if err != nil || last(answer) {
			return err
		}
	}
}

// ListenUpstream opens the socket from which this PostgreSQL asks for WAL.
//
// A walreceiver connects only once all local WAL is replayed, and waits for an
// answer without limit. Listen before each Start, or it will retry every
// millisecond; and close the last run's listener first, whose backlog may hold
// a connection that says nothing about this run.
func (i *Instance) ListenUpstream() (net.Listener, error) { return listen(i.ws, upstreamPort) }

func listen(ws *workspace.Workspace, port int) (net.Listener, error) {
	name := socketName(port)
	if err := ws.Remove(name); err != nil {
		return nil, err
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: ws.ShortPath(name)})
	if err != nil {
		return nil, err
	}
	// By the time of a late Close, the path may name a newer socket.
	listener.SetUnlinkOnClose(false)
	if err := ws.HandOver(name); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}
