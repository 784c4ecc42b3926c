package router_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

const (
	// patience is far longer than any step of a test should take.
	patience = 30 * time.Second
	// settle is ample time for a router to read a statement.
	settle = 500 * time.Millisecond
)

// round is what a client sends before it waits for an answer.
type round []pgproto3.FrontendMessage

func query(sql string) round { return round{&pgproto3.Query{String: sql}} }

func parse(name, sql string, types ...uint32) round {
	return round{&pgproto3.Parse{Name: name, Query: sql, ParameterOIDs: types}}
}

func bind(portal, statement string, params ...string) round {
	b := &pgproto3.Bind{DestinationPortal: portal, PreparedStatement: statement}
	for _, param := range params {
		b.Parameters = append(b.Parameters, []byte(param))
	}
	return round{b}
}

func execute(portal string, maxRows uint32) round {
	return round{&pgproto3.Execute{Portal: portal, MaxRows: maxRows}}
}

func describe(kind byte, name string) round {
	return round{&pgproto3.Describe{ObjectType: kind, Name: name}}
}

func closeName(kind byte, name string) round {
	return round{&pgproto3.Close{ObjectType: kind, Name: name}}
}

// run is an unnamed statement as libpq sends it.
func run(sql string, params ...string) round {
	return slices.Concat(parse("", sql), bind("", "", params...), describe('P', ""), execute("", 0))
}

// synced joins messages, and ends them with a Sync.
func synced(parts ...round) round { return append(slices.Concat(parts...), &pgproto3.Sync{}) }

// client speaks the protocol message by message.
type client struct {
	t    *testing.T
	conn *pgconn.PgConn
	keys keys
}

func dial(t *testing.T, url string) *client {
	t.Helper()
	conn, err := pgconn.Connect(t.Context(), url)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return &client{t: t, conn: conn}
}

func (c *client) send(r round) {
	c.t.Helper()
	for _, m := range c.keys.fill(r) {
		c.conn.Frontend().Send(m)
	}
	require.NoError(c.t, c.conn.Frontend().Flush())
}

// receive returns a line for each message up to a ReadyForQuery. Rows that come
// together are sorted, and so are settings, since neither has an order.
func (c *client) receive() (lines []string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	for unordered := 0; ; {
		m, err := c.conn.ReceiveMessage(ctx)
		require.NoError(c.t, err, "after %q", lines)
		line := summarize(m)
		if line == "" {
			continue
		}
		switch m.(type) {
		case *pgproto3.DataRow, *pgproto3.ParameterStatus:
			unordered++
		default:
			slices.Sort(lines[len(lines)-unordered:])
			unordered = 0
		}
		// Whether a description comes before an error depends on the stage that fails.
		if n := len(lines); n > 0 && strings.HasPrefix(line, "error") && strings.HasPrefix(lines[n-1], "columns") {
			lines = lines[:n-1]
		}
		lines = append(lines, line)
		if _, ready := m.(*pgproto3.ReadyForQuery); ready {
			return lines
		}
	}
}

func (c *client) do(r round) (lines []string) {
	c.t.Helper()
	c.send(r)
	for _, m := range r {
		switch m.(type) {
		case *pgproto3.Sync, *pgproto3.Query:
			lines = append(lines, c.receive()...)
		}
	}
	return lines
}

// expect runs a simple query, and checks all its output but descriptions.
func (c *client) expect(sql string, want ...string) {
	c.t.Helper()
	c.send(query(sql))
	c.await(want...)
}

func (c *client) await(want ...string) {
	c.t.Helper()
	got := slices.DeleteFunc(c.receive(), func(line string) bool { return strings.HasPrefix(line, "columns") })
	require.Equal(c.t, want, got)
}

// must runs SQL that must succeed, and returns the first value of its last result.
func (c *client) must(sql string) (value string) {
	c.t.Helper()
	results, err := c.conn.Exec(c.t.Context(), c.keys.Replace(sql)).ReadAll()
	require.NoError(c.t, err, sql)
	if rows := results[len(results)-1].Rows; len(rows) > 0 {
		value = string(rows[0][0])
	}
	return value
}

// summarize leaves out what may rightly differ between servers.
func summarize(m pgproto3.BackendMessage) string {
	switch m := m.(type) {
	case *pgproto3.ReadyForQuery:
		return "ready " + string(m.TxStatus)
	case *pgproto3.CommandComplete:
		return string(m.CommandTag)
	case *pgproto3.DataRow:
		return fmt.Sprintf("%q", m.Values)
	case *pgproto3.ErrorResponse:
		if m.Position != 0 {
			return fmt.Sprintf("error %s at %d", m.Code, m.Position)
		}
		return "error " + m.Code
	case *pgproto3.NoticeResponse:
		return fmt.Sprintf("%s %s %s", m.Severity, m.Code, m.Message)
	case *pgproto3.ParameterStatus:
		if m.Name == "zoneproof.token" {
			return ""
		}
		return m.Name + "=" + m.Value
	case *pgproto3.ParameterDescription:
		return fmt.Sprint("parameters ", m.ParameterOIDs)
	case *pgproto3.RowDescription:
		line := []byte("columns")
		for _, f := range m.Fields {
			line = fmt.Appendf(line, " %s:%d/%d/%d", f.Name, f.DataTypeOID, f.TypeModifier, f.Format)
		}
		return string(line)
	}
	return strings.TrimPrefix(fmt.Sprintf("%T", m), "*pgproto3.")
}
