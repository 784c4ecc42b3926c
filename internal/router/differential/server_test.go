package differential

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/collation"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/postgres/pgtest"
)

// servers are a cluster and a stock PostgreSQL with the same default collation.
type servers struct {
	*devtest.Shared
	stockURL string
}

var (
	icuLocale = flag.String("icu", "", "give the databases this locale of ICU's, such as en-US")
	routers   = flag.Int("routers", 1, "how many routers a script's sessions are spread over")
)

func startServers(t testing.TB, shards int) servers { return startCollated(t, shards, *icuLocale) }

func startCollated(t testing.TB, shards int, icu string) servers {
	s, _ := ownServers(t, shards, icu)
	return s
}

// ownServers is for a test that applies faults.
func ownServers(t testing.TB, shards int, icu string) (servers, *devtest.Cluster) {
	options, locale := dev.Options{Shards: shards, Routers: *routers, Direct: true}, "builtin BUILTIN_LOCALE 'C.UTF-8'"
	if icu != "" {
		locale = "icu ICU_LOCALE '" + icu + "'"
		require.NoError(t, options.Collation.UnmarshalText([]byte(collation.ICU+":"+icu)))
	}
	cluster := devtest.Start(t, options).Steady()
	scratch := pgtest.NewScratch(t)
	scratch.InitDB("stock")
	url := scratch.Serve("stock", "fsync=off", "jit=off").URL
	connect(t, url).must("CREATE DATABASE app TEMPLATE template0 LOCALE 'C' LC_CTYPE 'C.UTF-8' LOCALE_PROVIDER " + locale)
	s := servers{cluster.Shared, strings.Replace(url, "/postgres?", "/app?", 1)}
	s.scatter(t)
	s.skewOIDs(t)
	return s, cluster
}

// skewOIDs has each shard use up another number of OIDs, as any real cluster soon has. Each large value takes one.
func (s servers) skewOIDs(t testing.TB) {
	c := connect(t, s.URL(0))
	c.must("CREATE TABLE skew (k int, large text STORAGE EXTERNAL); SELECT zoneproof.shard_table('skew', 'k')")
	c.must("INSERT INTO skew SELECT k, repeat('x', 3000) FROM generate_series(1, 40) k, generate_series(1, 1 + k % 7)")
	c.must("DROP TABLE skew; CREATE TYPE skewed AS ENUM ()")
	oids := slices.Concat(c.must("SELECT to_regtype('skewed')::oid FROM zoneproof.shards()")...)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(oids))), len(oids), "the shards' OIDs must differ")
	c.must("DROP TYPE skewed")
}

func (s servers) runEach(t *testing.T, tests map[string]func(*testing.T, servers)) {
	for name, test := range devtest.InOrder(tests) {
		t.Run(name, func(t *testing.T) { test(t, s) })
	}
}

type client struct {
	t    testing.TB
	conn *pgconn.PgConn
}

func connect(t testing.TB, url string) client {
	conn, err := pgconn.Connect(t.Context(), url)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	c := client{t, conn}
	c.must("SET timezone = 'Europe/Berlin'")
	return c
}

func (c client) must(sql string) [][]string {
	c.t.Helper()
	return pgtest.Query(c.t, c.conn, sql)
}

// request is a statement, and how it is sent.
type request struct {
	sql string
	// params are literals.
	params                    []string
	extended, binary, inBlock bool
	// pageRows is the row limit of its first Executes.
	pageRows uint32
}

// answer is all that a client can tell of a result, but for what rightly differs between servers.
type answer struct {
	Messages, Rows []string
	// Code is that of its error.
	Code string
	err  *pgconn.PgError
}

func (r request) messages() []pgproto3.FrontendMessage {
	if !r.extended {
		return []pgproto3.FrontendMessage{&pgproto3.Query{String: r.sql}}
	}
	parse, bind := &pgproto3.Parse{Query: r.sql}, &pgproto3.Bind{DestinationPortal: "p"}
	for _, literal := range r.params {
		oid, format, value := uint32(0), int16(pgtype.TextFormatCode), []byte(strings.Trim(literal, "'"))
		if n, err := strconv.Atoi(literal); err == nil {
			if oid = pgtype.Int4OID; r.binary {
				format, value = pgtype.BinaryFormatCode, binary.BigEndian.AppendUint32(nil, uint32(n))
			}
		}
		parse.ParameterOIDs = append(parse.ParameterOIDs, oid)
		bind.ParameterFormatCodes, bind.Parameters = append(bind.ParameterFormatCodes, format), append(bind.Parameters, value)
	}
	if r.binary {
		bind.ResultFormatCodes = []int16{pgtype.BinaryFormatCode}
	}
	all := []pgproto3.FrontendMessage{parse, bind, &pgproto3.Describe{ObjectType: 'P', Name: "p"}}
	for range 2 * min(r.pageRows, 1) {
		all = append(all, &pgproto3.Execute{Portal: "p", MaxRows: r.pageRows})
	}
	return append(all, &pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{})
}

func (c client) do(r request) answer {
	if r.inBlock {
		c.must("BEGIN")
		r.inBlock = false
		a := c.do(r)
		if end := c.do(request{sql: "COMMIT"}); end.err != nil {
			return end
		}
		return a
	}
	return c.answerTo(r.messages(), r.ordered())
}

func (c client) answerTo(messages []pgproto3.FrontendMessage, ordered bool) answer {
	for _, m := range messages {
		c.conn.Frontend().Send(m)
	}
	require.NoError(c.t, c.conn.Frontend().Flush())
	a := c.receive()
	if !ordered {
		slices.Sort(a.Rows)
	}
	return a
}

func (c client) receive() (a answer) {
	for ready := false; !ready; {
		m, err := c.conn.ReceiveMessage(c.t.Context())
		require.NoError(c.t, err)
		ready = a.take(m)
	}
	if a.err != nil { // how much comes before an error depends on the plan
		return answer{Code: a.err.Code, err: a.err}
	}
	return a
}

func (a *answer) take(m pgproto3.BackendMessage) (ready bool) {
	const firstUserOID = 16384
	switch m := m.(type) {
	case *pgproto3.ParameterStatus:
	case *pgproto3.DataRow:
		var row []byte
		for _, value := range m.Values {
			if row = append(row, ' '); value != nil {
				row = strconv.AppendQuote(row, string(value))
			}
		}
		a.Rows = append(a.Rows, string(row))
	case *pgproto3.RowDescription:
		for _, f := range m.Fields {
			a.Messages = append(a.Messages, fmt.Sprintf("%s %d %d %d", f.Name, min(f.DataTypeOID, firstUserOID), f.TypeModifier, f.Format))
		}
	case *pgproto3.ErrorResponse:
		a.err = pgconn.ErrorResponseToPgError(m)
	case *pgproto3.CommandComplete:
		a.Messages = append(a.Messages, string(m.CommandTag))
	default:
		a.Messages = append(a.Messages, fmt.Sprintf("%T after %d rows", m, len(a.Rows)))
	}
	_, ready = m.(*pgproto3.ReadyForQuery)
	return ready
}
