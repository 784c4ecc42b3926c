package access

import (
	"cmp"
	"errors"
	"net/url"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/pgsql"
)

const (
	operate = "SELECT zoneproof.status()"
	consume = "SELECT * FROM zoneproof.changes(0, NULL)"
	who     = "SELECT current_user"

	denied = "42501"
)

type client struct {
	t *testing.T
	*pgconn.PgConn
}

// as returns a URL for another login, with settings such as role=clerk.
func as(t *testing.T, address, role, password string, settings ...string) string {
	parsed, err := url.Parse(address)
	require.NoError(t, err)
	parsed.User = url.UserPassword(role, password)
	for _, given := range settings {
		parsed.RawQuery += "&options=-c%20" + url.QueryEscape(given)
	}
	return parsed.String()
}

// try returns the SQLSTATE of a login that fails.
func try(t *testing.T, address string) (_ client, code string) {
	conn, err := pgconn.Connect(t.Context(), address)
	if err != nil {
		return client{}, cmp.Or(pgsql.State(err), err.Error())
	}
	t.Cleanup(func() { _ = conn.Conn().Close() })
	return client{t, conn}, ""
}

func connect(t *testing.T, address string) client {
	t.Helper()
	c, code := try(t, address)
	require.Empty(t, code)
	return c
}

func requireNoLogin(t *testing.T, code, address string) {
	t.Helper()
	_, got := try(t, address)
	require.Equal(t, code, got)
}

// must returns the first column of the last result.
func (c client) must(statements ...string) string {
	c.t.Helper()
	var values []string
	for _, sql := range statements {
		results, err := c.Exec(c.t.Context(), sql).ReadAll()
		require.NoError(c.t, err, sql)
		values = nil
		for _, row := range results[len(results)-1].Rows {
			values = append(values, string(row[0]))
		}
	}
	return strings.Join(values, " ")
}

// refused also requires that no row comes before the error.
func (c client) refused(code string, statements ...string) {
	c.t.Helper()
	for _, sql := range statements {
		var rows int
		results := c.Exec(c.t.Context(), sql)
		for results.NextResult() {
			for results.ResultReader().NextRow() {
				rows++
			}
		}
		e, ok := errors.AsType[*pgconn.PgError](results.Close())
		require.True(c.t, ok, sql)
		require.Equal(c.t, code, e.Code, "%s: %v", sql, e)
		require.Zero(c.t, rows, sql)
	}
}
