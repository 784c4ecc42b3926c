package differential

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
)

func testChainAfterSavepoints(t *testing.T, s servers) {
	w := s.twins(t, "public")
	for _, begin := range []string{"BEGIN", "BEGIN READ ONLY"} {
		for _, middle := range []string{"", "SAVEPOINT b", "SAVEPOINT b; SELECT 1 / 0"} {
			for _, end := range []string{"ROLLBACK AND CHAIN", "COMMIT AND CHAIN"} {
				for _, c := range []client{w.stock, w.cluster} {
					c.do(request{sql: begin + "; SAVEPOINT a; SET TRANSACTION READ ONLY; " + middle})
				}
				w.sameInOrder(end, "SHOW transaction_read_only", "ROLLBACK")
			}
		}
	}
}

func testHeldCursorsInCode(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.must(`CREATE FUNCTION hold_plainly() RETURNS void LANGUAGE sql AS 'DECLARE held CURSOR WITH HOLD FOR SELECT 1';
		CREATE FUNCTION declare_with(options text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'DECLARE held CURSOR ' || options || ' FOR SELECT 1'; END $$`)
	w.cluster.must(`CREATE FUNCTION hold_declared(n int) RETURNS void LANGUAGE plpgsql SET zoneproof.keeps_to_shard = on
		AS $$ BEGIN EXECUTE 'DECLARE held CURSOR WITH HOLD FOR SELECT ' || n; END $$`)
	w.create(`CREATE TABLE counted (k int);
		CREATE FUNCTION count_after() RETURNS bigint LANGUAGE sql AS 'DECLARE c CURSOR FOR SELECT 1; SELECT count(*) FROM counted'`, "counted")
	w.cluster.refused("SELECT count_after()", "SELECT hold_plainly()", "SELECT declare_with('WITH HOLD')", "SELECT hold_declared(1)",
		"DO $$ BEGIN EXECUTE 'DECLARE held CURSOR WITH HOLD FOR SELECT 1'; END $$")
	w.sameInOrder("BEGIN; DECLARE own CURSOR WITH HOLD FOR SELECT 2; SELECT declare_with(''); FETCH held; COMMIT; FETCH own")
}

func testHeldCursorFromPieces(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must(`CREATE FUNCTION hold_pieces(options text) RETURNS void LANGUAGE plpgsql SET zoneproof.keeps_to_shard = on
		AS $$ BEGIN EXECUTE 'DECLARE held CURSOR ' || options || ' FOR SELECT 1'; END $$`)
	got := c.do(request{sql: "SELECT hold_pieces('WITH HOLD')"})
	if got.Code == "" {
		got = c.do(request{sql: "FETCH held"})
	}
	c.must("DROP FUNCTION hold_pieces")
	var err error
	if got.Code == "34000" {
		err = got.err
	}
	knownbug.Expect(t, "bug-held-cursor-in-code-vanishes", err)
}

func testResetThatIsOverwritten(t *testing.T, s servers) {
	c := connect(t, s.URL(0)+"&options=-c%20work_mem%3D7MB")
	got := c.do(request{sql: "SELECT set_config('work_mem', NULL, false) || set_config('work_mem', '9MB', false)"})
	knownbug.Expect(t, "bug-null-setting-ignores-startup", unlessRefused(t, got, ` "7MB9MB"`))
}

func testStartupValues(t *testing.T, s servers) {
	const options = "&options=-c%20work_mem%3D7MB%20-c%20app.tenant%3Da"
	w := twins{cluster: connect(t, s.URL(0)+options), stock: connect(t, s.stockURL+options)}
	w.must("CREATE FUNCTION give_tenant(value text) RETURNS text LANGUAGE sql AS 'SELECT set_config(''app.tenant'', value, false)'")
	w.sameInOrder(lines(`
		SET work_mem = '9MB'; SELECT set_config('work_mem', NULL, false); SHOW work_mem
		SET app.tenant = b; SELECT set_config('app.tenant', NULL, true); SHOW app.tenant
		SELECT 1, set_config('work_mem', '4' || 'MB', false), give_tenant('c'); SHOW work_mem; SHOW app.tenant
		SELECT 1, set_config('app.tenant', '', false); SHOW app.tenant
		SET lock_timeout = '1min'; SELECT 1, set_config('lock_timeout', NULL, false); SHOW lock_timeout`)...)
	w.cluster.refused("SELECT 1, set_config('work_mem', NULL, false)", "SELECT 1, set_config('work_mem', nullif('a', 'a'), true)", "SELECT give_tenant(NULL)")
}

// A shard's own 0A000 must not be taken for the router's, which another way of running the statement may get around.
func testShardsErrorsInRouting(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create("CREATE TABLE chores (k int PRIMARY KEY, n int)", "chores")
	statement := func(sql string, values ...[]byte) []pgproto3.FrontendMessage {
		return []pgproto3.FrontendMessage{&pgproto3.Parse{Query: sql}, &pgproto3.Bind{Parameters: values}, &pgproto3.Execute{}}
	}
	one := []byte("1")
	for name, pipeline := range map[string][]pgproto3.FrontendMessage{
		"an earlier statement's": append(statement("SELECT count(*) FROM pg_am FOR UPDATE"),
			statement("SELECT k FROM chores WHERE k IN ($1, 2, 3, 4) ORDER BY n LIMIT 1 FOR UPDATE", one)...),
		"a batch's":      statement("SELECT DISTINCT k FROM chores WHERE k IN ($1, 2, 3, 4) LIMIT 1 FOR UPDATE", one),
		"an insert's":    statement("INSERT INTO chores VALUES ($1, 1), (2 + 0, 2) RETURNING generate_series(1, 2)", one),
		"a cursor's":     statement("DECLARE c CURSOR FOR SELECT absent FROM chores WHERE k = $1", one),
		"a cursor's too": statement("DECLARE c CURSOR FOR SELECT count(*) FROM chores WHERE k = $1 FOR UPDATE", one),
	} {
		var codes []string
		for _, c := range []client{w.stock, w.cluster} {
			c.must("BEGIN; INSERT INTO chores VALUES (100)")
			codes = append(codes, c.exchange(pipeline...).Code)
			c.must("ROLLBACK")
		}
		require.NotEmpty(t, codes[0], name)
		assert.Equal(t, codes[0], codes[1], name)
	}
}
