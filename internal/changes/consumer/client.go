package consumer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/changes/calls"
	"zoneproof/internal/owners"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/terse"
)

const (
	// A router answers within calls.Wait, so one that takes minPatience is taken
	// for lost. Patience grows for a slow network or a large row.
	minPatience = 4 * calls.Wait
	maxPatience = 2 * time.Minute
	// Leaving a router costs a snapshot all its progress.
	snapshotPatience = 10 * time.Second
	// The pause once every router has failed starts at firstPause, and doubles.
	firstPause, maxPause = 25 * time.Millisecond, 400 * time.Millisecond

	zones = 3
)

// client is a connection to whichever router works.
type client struct {
	*Routers
	// log hides that of the routers, to name a shard.
	log  *slog.Logger
	conn *pgconn.PgConn
	// moves says that its router takes that argument.
	moves bool
	turn  int
	// failures counts those since the last answer.
	failures int
	patience time.Duration
}

func (r *Routers) newClient() *client { return &client{Routers: r, log: r.log, patience: minPatience} }

// askStreams connects first, if need be.
func (c *client) askStreams(ctx context.Context) (streams calls.Streams, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.patience)
	defer cancel()
	if c.conn == nil {
		c.conn, err = pgconn.ConnectConfig(ctx, c.configs[c.turn])
	}
	if err != nil {
		return streams, err
	}
	row, err := c.query(ctx, "SELECT zoneproof.streams()")
	switch {
	case strings.HasPrefix(Code(err), "42"), Code(err) == "3F000": // no such function or schema
		return streams, fmt.Errorf("%w: %w", ErrNotRouter, err)
	case err != nil:
		return streams, err
	case len(row) != 1 || json.Unmarshal(row[0], &streams) != nil:
		return streams, ErrNotRouter
	case c.Cluster != "" && streams.Cluster != c.Cluster:
		return streams, fmt.Errorf("%w: the URLs lead to two clusters, %s and %s", errMixed, c.Cluster, streams.Cluster)
	}
	c.moves = streams.Moves
	return streams, nil
}

var errMixed = errors.New("check --url")

// batch is whole lines, or none, the position that follows them, and the shard's tenure there.
type batch struct {
	lines  []byte
	resume string
	tenure owners.Tenure
}

func (c *client) fetch(ctx context.Context, shard int, after string) (b batch, _ error) {
	if c.conn == nil {
		streams, err := c.askStreams(ctx)
		if err != nil {
			return b, err
		}
		if streams.Shards <= shard && shard < int(c.joined.Load()) {
			return b, errors.New("the router does not know of the shard")
		}
	}
	patience, start := c.patience, time.Now()
	if inSnapshot(after) {
		patience = max(patience, snapshotPatience)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	call := terse.Choose(c.moves, "SELECT * FROM zoneproof.changes($1, $2, '"+calls.Moves+"')", "SELECT * FROM zoneproof.changes($1, $2)")
	row, err := c.query(ctx, call, []byte(strconv.Itoa(shard)), []byte(after))
	if err != nil {
		return b, err
	}
	if len(row) != terse.Choose(c.moves, 3, 2) || c.moves && json.Unmarshal(row[2], &b.tenure) != nil {
		return b, ErrNotRouter
	}
	b.resume, b.lines = string(row[0]), row[1]
	if b.resume != after {
		c.patience = min(max(minPatience, 4*time.Since(start)), maxPatience)
	}
	c.failures = 0
	return b, nil
}

// query returns the one row of a result, or nil.
func (c *client) query(ctx context.Context, sql string, args ...[]byte) ([][]byte, error) {
	result := c.conn.ExecParams(ctx, sql, args, nil, nil, nil).Read()
	if result.Err != nil || len(result.Rows) != 1 {
		return nil, result.Err
	}
	return result.Rows[0], nil
}

// moveOn turns to the next router after an error, or returns why that is no use.
func (c *client) moveOn(ctx context.Context, err error) error {
	c.hangUp()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if final(err) {
		return pgsql.WithHint(err)
	}
	// One silent zone is no sign of a slow network.
	if errors.Is(err, context.DeadlineExceeded) && (c.failures+1)%min(zones, len(c.configs)) == 0 {
		c.patience = min(2*c.patience, maxPatience)
	}
	// A long outage is reported once for each router, and then ever more rarely.
	if c.failures++; c.failures <= len(c.configs) || c.failures&(c.failures-1) == 0 {
		config := c.configs[c.turn]
		c.log.Warn("no answer from a router; trying again", "host", config.Host, "port", config.Port, "err", err)
	}
	c.turn = (c.turn + stride(len(c.configs))) % len(c.configs)
	if rounds := c.failures / len(c.configs); c.failures%len(c.configs) == 0 {
		select {
		case <-time.After(min(firstPause<<min(rounds-1, 8), maxPause)):
		case <-ctx.Done():
		}
	}
	return nil
}

// stride is a step that visits every router, and leaves a zone at once whether the
// routers are listed zone by zone or in turn.
func stride(routers int) int {
	step := (routers + zones - 1) / zones
	for new(big.Int).GCD(nil, nil, big.NewInt(int64(step)), big.NewInt(int64(routers))).Int64() != 1 {
		step++
	}
	return step
}

func (c *client) hangUp() {
	if c.conn != nil {
		_ = c.conn.Conn().Close() // a goodbye could wait on a lost router
		c.conn = nil
	}
}

// Code returns an error's SQLSTATE, if it has one.
func Code(err error) string {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return refusal.Code
	}
	return ""
}

// final reports whether every router would give the error again.
func final(err error) bool {
	switch Code(err) {
	case "", calls.CodeRetry, "08007", "53300", "57014", "57P03", "57P05":
		return errors.Is(err, ErrNotRouter) || errors.Is(err, errMixed)
	}
	return true
}
