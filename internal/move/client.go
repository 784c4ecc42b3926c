package move

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/pgsql"
)

const (
	// patience is how long failures may follow each other before a load gives up.
	patience   = time.Minute
	retryPause = 200 * time.Millisecond

	invalidPassword = "28P01"
	// notApplied is how a router words 40001. pg_dump passes on no code.
	notApplied = "ERROR:  the transaction was not applied"
)

// retryable are the errors that a failover, a deadlock or a router's end may cause.
var retryable = []string{"40001", "40P01", "08007", "53300", "57P03"}

// client is a session that can be made again, with its settings.
type client struct {
	config   *pgconn.Config
	conn     *pgconn.PgConn
	settings []string
	// salt is that of a load's ledger.
	salt string
	// isNew says that a router may not know its role yet.
	isNew bool
}

func connect(ctx context.Context, url string, settings ...string) (*client, error) {
	config, err := pgconn.ParseConfig(url)
	if err != nil {
		return nil, fmt.Errorf("--url: %w", err)
	}
	c := &client{config: config, settings: settings}
	return c, c.reconnect(ctx)
}

func (c *client) reconnect(ctx context.Context) error {
	conn, err := pgconn.ConnectConfig(ctx, c.config)
	if err != nil {
		return err
	}
	c.conn = conn
	return c.exec(ctx, strings.Join(c.settings, "\n"))
}

func (c *client) close() {
	if c.conn != nil {
		_ = c.conn.Close(context.Background()) // nothing is left to commit
		c.conn = nil
	}
}

func (c *client) exec(ctx context.Context, sql string) error { return c.conn.Exec(ctx, sql).Close() }

// rows returns those of one query, with "" for NULL.
func (c *client) rows(ctx context.Context, sql string) (rows [][]string, _ error) {
	result := c.conn.ExecParams(ctx, sql, nil, nil, nil, nil).Read()
	for _, values := range result.Rows {
		row := make([]string, len(values))
		for i, value := range values {
			row[i] = string(value)
		}
		rows = append(rows, row)
	}
	return rows, result.Err
}

// table insists on a query.
func (c *client) table(ctx context.Context, sql string) (rows [][]string, _ error) {
	err := c.insist(ctx, func() (err error) {
		rows, err = c.rows(ctx, sql)
		return err
	})
	return rows, err
}

// value insists on a query that gives one.
func (c *client) value(ctx context.Context, sql string) (string, error) {
	rows, err := c.table(ctx, sql)
	if len(rows) == 0 {
		return "", err
	}
	return rows[0][0], err
}

// insist repeats work that is safe to repeat, each time in a new session.
func (c *client) insist(ctx context.Context, work func() error) (err error) {
	for failing := (time.Time{}); ; c.close() {
		if c.conn == nil {
			err = c.reconnect(ctx)
		}
		if err == nil {
			err = work()
		}
		if failing.IsZero() {
			failing = time.Now()
		}
		if !c.mayRetry(err) || time.Since(failing) > patience || !chans.Sleep(ctx, retryPause) {
			return err
		}
		err = nil
	}
}

func (c *client) mayRetry(err error) bool {
	if code := pgsql.State(err); code != "" {
		return slices.Contains(retryable, code) || c.isNew && c.conn == nil && code == invalidPassword
	}
	return err != nil && (c.conn == nil || c.conn.IsClosed() || errors.Is(err, errSchemaChanged) || strings.Contains(err.Error(), notApplied))
}
