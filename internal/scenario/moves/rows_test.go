package moves

import (
	_ "embed"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/wire"
)

//go:embed testdata/kinds.sql
var kinds string

func TestMovesWithNoFault(t *testing.T) {
	t.Parallel()
	c := devtest.Share(t, dev.Options{Shards: 2})
	for _, each := range []struct {
		name string
		test func(*stage)
	}{
		{"wrong calls are refused", refusesWrongCalls},
		{"every kind of row arrives unchanged", movesEveryKindOfRow},
		{"a value is not changed for its text", keepsInexactValues},
		{"what cannot move is named", namesWhatCannotMove},
		{"users' code gets no privilege", confinesUsersCode},
		{"a key that is too large stays", leavesLargeKeys},
		{"rebalance evens out a merge", rebalances},
	} {
		t.Run(each.name, func(t *testing.T) {
			s := stageOn(t, c, 0)
			defer s.exec(`DROP SCHEMA IF EXISTS public, "Odd one" CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC`)
			each.test(s)
			s.requireTidy()
		})
	}
}

func refusesWrongCalls(s *stage) {
	s.exec("CREATE TABLE t (k int); CREATE TABLE plain (k int);\nSELECT zoneproof.shard_table('t', 'k')")
	for call, code := range map[string]string{
		"split(0)": "0A000", "split(0, 1, speed => 1)": "0A000", "split(0, 1 + 0)": "0A000", "merge(0, NULL)": "0A000", "moves(0, 1)": "0A000",
		"split(0, 0)": "22023", "split(0, 2)": "22023", "split(-1, 1)": "22023", "split(0, 1, 1)": "22023", "split(0, 1, 'NaN')": "22023",
		"merge(0, 1, '1h')": "22023", "merge(0, 1, max_wal => 'much')": "22023", "cancel_move(7)": "22023", "move_hashes(0, 1, 'all')": "22023",
		"move_hashes(0, 1, 'ffffffffffffff00-ffffffffffffffff')": "22023", "isolate('plain', 1, 1)": "42P01", "isolate('t', 'one', 1)": "22P02",
	} {
		_, err := s.router.Move(s.t.Context(), call)
		require.Equal(s.t, code, pgsql.State(err), "%s: %v", call, err)
	}
	s.exec("CREATE ROLE clerk LOGIN PASSWORD 'clerk'")
	config := s.conn.Config()
	config.User, config.Password = "clerk", "clerk"
	clerk, err := pgx.ConnectConfig(s.t.Context(), config)
	require.NoError(s.t, err)
	_, err = clerk.Exec(s.t.Context(), "SELECT zoneproof.split(0, 1)")
	require.Equal(s.t, "42501", pgsql.State(err))
	require.NoError(s.t, clerk.Close(s.t.Context()))
}

func movesEveryKindOfRow(s *stage) {
	s.exec(kinds)
	before := s.rows()
	for _, call := range []string{"merge(0, 1", "isolate('heir', 'it''s 1', 0", "isolate('seats', 7, 0", "isolate('tenants', 'c4ca4238a0b923820dcc509a6f75849b', 0", "merge(1, 0", "split(0, 1"} {
		require.Positive(s.t, s.finish(s.start("%s, %s)", call, patient)).Rows, call)
		require.Equal(s.t, before, s.rows(), call)
		for event := 1; event <= 60; event++ {
			require.Equal(s.t, strconv.Itoa(event), s.value("SELECT event FROM seats WHERE buyer = 'buyer %d/1'", event), call)
		}
	}
	require.Equal(s.t, "0", s.value("SELECT count(*) FROM tenants"), "row security must be forced again")
}

func keepsInexactValues(s *stage) {
	const document = `<?xml version="1.0" encoding="UTF-8"?><a/>`
	s.exec(`CREATE TYPE search AS (queries tsquery[]); CREATE TABLE t (k int, gone int, x xml, s search, unset xml); ALTER TABLE t DROP gone;
		SELECT zoneproof.shard_table('t', 'k');
		INSERT INTO t VALUES (1, '%s', '("{a & (b & c)}")')`, document)
	isolate := "isolate('t', 1, " + s.awayFromOne() + ", " + patient + ")"
	require.Contains(s.t, s.await(s.start("%s", isolate)).Why, "a value of public.t.s differs")
	s.exec("UPDATE t SET s = s::text::search WHERE k = 1")
	s.finish(s.start("%s", isolate))
	require.Equal(s.t, document, s.value("SELECT x::text FROM t WHERE k = 1 AND unset IS NULL"))
}

// awayFromOne is the shard that lacks the key 1.
func (s *stage) awayFromOne() string { return s.value("SELECT 1 - zoneproof.shard_of(1)") }

func namesWhatCannotMove(s *stage) {
	s.exec(`CREATE FUNCTION f(int) RETURNS int IMMUTABLE RETURN 1; CREATE TABLE t (k int, v int, g int GENERATED ALWAYS AS (f(v)) STORED);
		SELECT zoneproof.shard_table('t', 'k');
		INSERT INTO t VALUES (1, -5);
		CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'; CREATE TRIGGER pass BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION pass()`)
	before, isolate := s.rows(), "isolate('t', 1, "+s.awayFromOne()+")"
	for _, refused := range [][3]string{
		{"ALTER TABLE t ENABLE ALWAYS TRIGGER pass", "trigger pass of public.t would fire", "DROP TRIGGER pass ON t"},
		{"REVOKE DELETE ON t FROM CURRENT_USER", "grant that role", "GRANT DELETE ON t TO CURRENT_USER"},
	} {
		s.exec(refused[0])
		_, err := s.router.Move(s.t.Context(), isolate)
		require.ErrorContains(s.t, err, refused[1])
		s.exec(refused[2])
	}
	for _, stopped := range [][3]string{
		{"CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE RETURN 2", "", "would change from (1,-5,1) to (1,-5,2)"},
		{"ALTER TABLE t ADD CHECK (v > 0) NOT VALID", "t_v_check on table public.t is NOT VALID", "(1, -5, 2)"},
	} {
		s.exec(stopped[0])
		report, err := s.router.Move(s.t.Context(), isolate)
		require.NoError(s.t, err)
		require.Contains(s.t, strings.Join(report.Warnings, "\n"), stopped[1])
		move := s.await(report.Moves[0])
		require.Equal(s.t, wire.MoveStopped, move.State)
		require.Contains(s.t, move.Why, stopped[2])
		require.Equal(s.t, before, s.rows())
	}
}

func confinesUsersCode(s *stage) {
	const define = `CREATE OR REPLACE FUNCTION public.judge() RETURNS boolean LANGUAGE plpgsql SET zoneproof.keeps_to_shard = on AS $$ BEGIN %s; RETURN true; END $$`
	s.exec(define, "NULL")
	s.exec("CREATE TABLE t (k int CHECK (judge())); CREATE TABLE notes (k int);\nSELECT zoneproof.shard_table('t', 'k');\nSELECT zoneproof.shard_table('notes', 'k');\nINSERT INTO t VALUES (1)")
	before, user := s.rows(), s.conn.Config().User
	for code, why := range map[string]string{
		"RAISE 'run by % for %', current_user, session_user": "run by " + user + " for " + user,
		"EXECUTE 'RESET SESSION AUTHORIZATION'":              "within security-definer function",
		"EXECUTE 'CREATE TABLE public.more ()'":              "DDL must reach every shard",
		"INSERT INTO public.notes VALUES (1)":                "writes to a table",
	} {
		s.exec(define, code)
		move := s.await(s.start("isolate('t', 1, %s, %s)", s.awayFromOne(), patient))
		require.Equal(s.t, wire.MoveStopped, move.State, code)
		require.Contains(s.t, move.Why, why)
		require.Equal(s.t, before, s.rows())
	}
}

func leavesLargeKeys(s *stage) {
	s.exec("CREATE TABLE t (k int, n int, v text STORAGE EXTERNAL, PRIMARY KEY (k, n));\nSELECT zoneproof.shard_table('t', 'k')")
	s.exec("INSERT INTO t SELECT 1, n, CASE n WHEN 1 THEN repeat('x', 3000000) END FROM generate_series(1, 5000) AS n")
	target := s.awayFromOne()
	_, err := s.router.Move(s.t.Context(), "isolate('t', 1, "+target+", max_hold => '10ms')")
	require.ErrorContains(s.t, err, "key 1 of public.t has too many rows")

	planned := s.start("isolate('t', 1, %s, check_only => true)", target)
	move := s.await(s.start("move_hashes(%d, %d, '%s', max_hold => '10ms')", planned.From, planned.To, planned.Hashes))
	require.Equal(s.t, []string{"key 1 of public.t"}, move.Stayed)
	require.Equal(s.t, target, s.awayFromOne())
}

func rebalances(s *stage) {
	s.exec("CREATE TABLE t (k int);\nSELECT zoneproof.shard_table('t', 'k');\nINSERT INTO t SELECT generate_series(1, 12000)")
	command := func(args ...string) string {
		output, err := exec.CommandContext(s.t.Context(), devtest.Binary(s.t), append(args, "--url", s.URL(0))...).CombinedOutput()
		require.NoError(s.t, err, "%s", output)
		return string(output)
	}
	before := s.rows()
	require.Contains(s.t, command("merge", "--shard", "1", "--to", "0", "--max-hold", "5s"), ": done")
	require.Equal(s.t, []string{"0", "12000"}, s.beneath("SELECT count(*) FROM t"))
	require.Contains(s.t, command("rebalance", "--max-hold", "5s"), "shard 0 to 1")
	require.Equal(s.t, []string{"t", "t"}, s.beneath("SELECT count(*) BETWEEN 5900 AND 6100 FROM t"))
	require.Equal(s.t, before, s.rows())
	require.Equal(s.t, "no moves\n", command("rebalance"))
}
