package schema_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres/pgtest"
)

// BenchmarkRequest measures what the calls and the guard add to a request. Each
// is a transaction of its own, in a pipeline deep enough to keep PostgreSQL busy.
func BenchmarkRequest(b *testing.B) {
	s := startShard(b, 1, 8)
	c := s.backend(b, owner)
	key := [][]byte{fmt.Appendf(nil, "%c%c%c%c%c%c%c%c", 0, 0, 0, 0, 0, 0, 0, s.keyOn(1))}
	c.commit(ddl("CREATE TABLE guarded (k bigint PRIMARY KEY, n int)"), ddl("SELECT zoneproof.shard_table('guarded', 'k')"),
		fmt.Sprintf("INSERT INTO guarded VALUES (%d, 0)", s.keyOn(1)))
	pgtest.Query(b, s.node, "CREATE TABLE public.plain (LIKE public.guarded INCLUDING INDEXES);"+
		"INSERT INTO public.plain TABLE public.guarded; GRANT ALL ON public.plain TO PUBLIC")
	read := schema.Call{SQL: "SELECT n FROM guarded WHERE k = $1", Params: key}
	write := func(table string) schema.Call {
		return schema.Call{SQL: "UPDATE " + table + " SET n = n + 1 WHERE k = $1", Params: key}
	}
	for _, request := range []struct {
		name  string
		calls []schema.Call
	}{
		{"read", []schema.Call{read}},
		{"read+nothing", []schema.Call{read, {SQL: "SELECT true"}}},
		{"read+check", []schema.Call{read, schema.Check(s.version(b))}},
		{"read+seal", []schema.Call{read, c.seal()}},
		{"write", []schema.Call{write("plain")}},
		{"write+guard", []schema.Call{write("guarded")}},
		{"write+guard+seal", []schema.Call{write("guarded"), c.seal()}},
	} {
		b.Run(request.name, func(b *testing.B) { pipeline(b, s.Conn(b, owner), request.calls) })
	}
}

func pipeline(b *testing.B, conn *pgconn.PgConn, calls []schema.Call) {
	const depth = 100
	for i, call := range calls {
		_, err := conn.Prepare(b.Context(), strconv.Itoa(i), call.SQL, nil)
		require.NoError(b, err)
	}
	for b.Loop() {
		p := conn.StartPipeline(b.Context())
		for range depth {
			for i, call := range calls {
				p.SendQueryPrepared(strconv.Itoa(i), call.Params, []int16{1}, nil)
			}
			p.SendPipelineSync()
		}
		require.NoError(b, p.Flush())
		require.NoError(b, p.Close())
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*depth), "µs/request")
}

// BenchmarkDDL makes and shards a table, beside few tables and beside many.
func BenchmarkDDL(b *testing.B) {
	for _, tables := range []int{5, 500} {
		b.Run(strconv.Itoa(tables), func(b *testing.B) {
			s := startShard(b, 1, 8)
			c := s.backend(b, owner)
			made := 0
			add := func() {
				c.commit(ddl(fmt.Sprintf("CREATE TABLE t%d (k bigint, id bigint, body text, PRIMARY KEY (k, id))", made)))
				c.commit(ddl(fmt.Sprintf("SELECT zoneproof.shard_table('t%d', 'k')", made)))
				made++
			}
			add()
			// The superuser's DDL is not checked statement by statement, so this is quick.
			var copies strings.Builder
			for i := range tables {
				fmt.Fprintf(&copies, `CREATE TABLE public.copy%d (LIKE public.t0 INCLUDING ALL);
					ALTER TABLE public.copy%[1]d REPLICA IDENTITY FULL, OWNER TO pg_database_owner;`, i)
			}
			pgtest.Query(b, s.node, copies.String()+"UPDATE zoneproof.ddl SET fingerprint = zoneproof.fingerprint()")
			add()
			pgtest.Query(b, s.node, "ANALYZE")
			for b.Loop() {
				add()
			}
		})
	}
}
