package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// The SQLSTATEs that the audit knows.
const (
	codeRetry       = "40001"
	codeUnknown     = "08007"
	codeCanceled    = "57014"
	codeTimedOut    = "25P04"
	codeDeadlock    = "40P01"
	codeFull        = "53300"
	codeRefusing    = "57P03"
	codeNoParent    = "23503"
	codeCheck       = "23514"
	codeRaised      = "P0001"
	codeRestart     = "55000"
	codeDiskFull    = "53100"
	codeCorrupt     = "XX001"
	codeDuplicate   = "23505"
	codeBadValue    = "22023"
	codeUnsupported = "0A000"
	// These two are the audit's own: an answer that can't be right, and a command that exited with an error.
	codeWrong  = "wrong"
	codeExited = "exited"
)

const (
	connectTimeout = 3 * time.Second
	// patience is how long a client waits for an answer. It is well over answerLimit, so that a late answer is seen to be late.
	patience = 25 * time.Second
	// persistence is how long the audit's own work is tried again, while faults may be in force.
	persistence = 3 * time.Minute
	// mendLimit is how long a cluster may take to become whole.
	mendLimit  = 2 * time.Minute
	retryPause = 50 * time.Millisecond
)

// routers are the ways into a cluster.
type routers []*pgx.ConnConfig

func parseRouters(urls []string) (rs routers, err error) {
	for _, url := range urls {
		router, err := pgx.ParseConfig(url)
		if err != nil {
			return nil, err
		}
		rs = append(rs, router)
	}
	return rs, nil
}

// findRouters fails at once if none of them answers.
func findRouters(ctx context.Context, urls []string) (routers, error) {
	rs, err := parseRouters(urls)
	if err != nil {
		return nil, err
	}
	var failures error
	for router := range rs {
		conn, err := rs.connect(ctx, router, pgx.QueryExecModeExec)
		if err == nil {
			hangUp(conn)
			return rs, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// with returns the same routers, for sessions that have one more setting.
func (rs routers) with(name, value string) routers {
	var changed routers
	for _, r := range rs {
		r = r.Copy()
		r.RuntimeParams[name] = value
		changed = append(changed, r)
	}
	return changed
}

func (rs routers) connect(ctx context.Context, router int, mode pgx.QueryExecMode) (*pgx.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	config := rs[router].Copy()
	config.DefaultQueryExecMode = mode
	return pgx.ConnectConfig(ctx, config)
}

// persist runs work on one router after another, for as long as it fails in a way that a fault explains.
func (rs routers) persist(ctx context.Context, work func(context.Context, *pgx.Conn) error) error {
	return rs.persistFor(ctx, patience, work)
}

// persistFor gives each attempt this long.
func (rs routers) persistFor(ctx context.Context, limit time.Duration, work func(context.Context, *pgx.Conn) error) error {
	attempt := func() error {
		conn, err := rs.connect(ctx, rand.IntN(len(rs)), pgx.QueryExecModeCacheStatement)
		if err != nil {
			return err
		}
		defer hangUp(conn)
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		return work(ctx, conn)
	}
	for start := time.Now(); ; {
		err := attempt()
		if err == nil || !fromFault(err) || time.Since(start) > persistence || !sleep(ctx, retryPause) {
			return err
		}
	}
}

// fromFault says whether the contract lets a fault cause this error.
func fromFault(err error) bool {
	switch codeOf(err) {
	case "", codeRetry, codeUnknown, codeFull, codeRefusing:
		return true
	}
	return false
}

func codeOf(err error) string {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return refusal.Code
	}
	return ""
}

func hangUp(conn *pgx.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = conn.Close(ctx) // the socket is closed either way
}

// sleep returns false if the context ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// await tries again until there is no error, and returns the last one if that takes too long.
func await(ctx context.Context, limit time.Duration, try func() error) error {
	for start := time.Now(); ; {
		if err := try(); err == nil || time.Since(start) > limit || !sleep(ctx, 4*retryPause) {
			return err
		}
	}
}

// wrongAnswer is an error with a code that no request expects, so the checker reports it.
func wrongAnswer(format string, args ...any) error {
	return &pgconn.PgError{Severity: "WRONG ANSWER", Code: codeWrong, Message: fmt.Sprintf(format, args...)}
}
