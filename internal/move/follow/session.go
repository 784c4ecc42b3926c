package follow

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/pgsql"
)

// commonSettings give a value the same text on both sides, whatever their defaults.
const commonSettings = `SET search_path = ''; SET client_encoding = 'UTF8'; SET standard_conforming_strings = on; SET quote_all_identifiers = off;
SET DateStyle = ISO; SET IntervalStyle = postgres; SET TimeZone = 'UTC'; SET extra_float_digits = 3; SET bytea_output = hex;
SET lc_monetary = 'C'; SET xmloption = content; SET row_security = off; SET default_transaction_isolation = 'read committed';
SET array_nulls = on; SET statement_timeout = 0; SET lock_timeout = 0;
`

// silence is how long a server may take over what needs no work.
const silence = 10 * time.Second

// passingError marks an error that a new attempt may not meet.
type passingError struct{ error }

func (e passingError) Unwrap() error { return e.error }

// passingStates are those of a failover, a deadlock, a server's end or start, and a slot that is still in use.
var passingStates = []string{"40001", "40P01", "08006", "08007", "53300", "55006", "57P01", "57P02", "57P03"}

func isPassing(err error) bool {
	if errors.As(err, new(passingError)) {
		return true
	}
	if state := pgsql.State(err); state != "" {
		return slices.Contains(passingStates, state)
	}
	return errors.As(err, new(*net.OpError)) || errors.As(err, new(*pgconn.ConnectError)) || errors.Is(err, context.DeadlineExceeded) ||
		errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, pgconn.ErrConnClosed)
}

// session is a connection to either side.
type session struct{ *pgx.Conn }

func connect(ctx context.Context, url, settings string, parameters map[string]string) (session, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return session{}, err
	}
	config.DefaultQueryExecMode = pgx.QueryExecModeExec // a plan should know how long its arrays are
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, silence)
	maps.Copy(config.RuntimeParams, parameters)
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return session{}, err
	}
	s := session{conn}
	if err = s.exec(ctx, commonSettings+settings); err != nil {
		s.close()
	}
	return s, err
}

func (s session) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = s.Close(ctx) // nothing is left to commit
}

func (s session) exec(ctx context.Context, sql string) error {
	return pgsql.WithHint(s.PgConn().Exec(ctx, sql).Close())
}

// texts returns the first column of all its statements' rows.
func (s session) texts(ctx context.Context, sql string) ([]string, error) {
	return readTexts(ctx, s.PgConn(), sql)
}

func readTexts(ctx context.Context, conn *pgconn.PgConn, sql string) (texts []string, _ error) {
	results, err := conn.Exec(ctx, sql).ReadAll()
	for _, result := range results {
		for _, row := range result.Rows {
			texts = append(texts, string(row[0]))
		}
	}
	return texts, pgsql.WithHint(err)
}

// text is empty for no row, and for NULL.
func (s session) text(ctx context.Context, sql string) (string, error) {
	texts, err := s.texts(ctx, sql)
	return cmp.Or(texts...), err
}

// inTurn stops at the first error.
func inTurn(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}
