package libraries_test

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/collation"
	"zoneproof/internal/node/libraries"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/topology"
)

// shard pretends that other libraries made its data, by changing the versions that it records.
type shard struct {
	*testing.T
	*pgtest.Primary
	conn *pgconn.PgConn
}

func startShard(t *testing.T, order collation.Collation) shard {
	founding := schema.Founding{Topology: &topology.Topology{Shards: make([]topology.Shard, 1)}, Owner: "app", Verifier: "SCRAM-SHA-256$"}
	primary := pgtest.Start(t, pgtest.Options{Collation: order, Setup: func(ctx context.Context, conn *pgconn.PgConn) error {
		return schema.Install(ctx, conn, founding)
	}})
	s := shard{t, primary, primary.Conn(t, postgres.Superuser)}
	s.do("SET event_triggers = off; SET search_path = public")
	return s
}

func (s shard) do(sql string) { s.Helper(); pgtest.Query(s, s.conn, sql) }

func (s shard) value(sql string) string { s.Helper(); return pgtest.Value(s, s.conn, sql) }

func (s shard) define(sql string) {
	s.Helper()
	s.do("DROP SCHEMA public CASCADE; CREATE SCHEMA public AUTHORIZATION app; SET ROLE app; " + sql + "; RESET ROLE")
	s.do("UPDATE pg_collation SET collversion = 'old' WHERE collprovider <> 'b' AND collversion IS NOT NULL")
}

func (s shard) inspect() libraries.Finding {
	found, err := libraries.Inspect(s.Context(), s.Server)
	require.NoError(s, err)
	return found
}

func (s shard) refresh(force bool) (string, error) { return libraries.Refresh(s.Context(), s, force) }

func TestAShardWhoseVersionsHaveDrifted(t *testing.T) {
	t.Parallel()
	s := startShard(t, collation.Collation{})
	found := s.inspect()
	require.False(t, found.Drifted)
	require.Regexp(t, `^ICU \d+\.\d+\.\d+.*, libc 2\.\d+, Unicode 16\.0$`, found.Versions.ForText())
	require.NotZero(t, found.Digest)
	for _, test := range []func(shard){shard.uses, shard.preparedUse, shard.rebuilds, shard.rowsThatNoLongerFit, shard.usersCode} {
		test(s)
	}
}

func (s shard) uses() {
	for sql, used := range map[string]bool{
		`CREATE TABLE t (a text PRIMARY KEY, b text COLLATE "C" UNIQUE, c jsonb UNIQUE); CREATE INDEX ON t (lower(a) COLLATE pg_unicode_fast)`: false,
		`CREATE COLLATION unused (provider = icu, locale = 'de')`:                                                                              false,

		`CREATE TABLE t (a text COLLATE "en-x-icu" PRIMARY KEY)`:                                                               true,
		`CREATE TABLE t (a text COLLATE unicode PRIMARY KEY)`:                                                                  true,
		`CREATE TABLE t (a text); CREATE INDEX ON t (a COLLATE unicode)`:                                                       true,
		`CREATE TABLE t (a text); CREATE INDEX ON t (length(upper(a COLLATE unicode)))`:                                        true,
		`CREATE TABLE t (a text CHECK (a < 'n' COLLATE "sv-x-icu"))`:                                                           true,
		`CREATE TABLE t (a text CHECK (a < 'n' COLLATE unicode))`:                                                              true,
		`CREATE TABLE t (a text) PARTITION BY RANGE (a COLLATE unicode)`:                                                       true,
		`CREATE FUNCTION f(a text, b text DEFAULT 'n' COLLATE unicode) RETURNS bool IMMUTABLE RETURN a < b`:                    true,
		`CREATE TYPE r AS RANGE (subtype = text, collation = unicode)`:                                                         true,
		`CREATE TABLE t (a text); CREATE INDEX ON t USING gin (to_tsvector('simple', a))`:                                      true,
		`CREATE FUNCTION f(a text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN upper(a COLLATE "de-x-icu"); END'`: true,
	} {
		s.define(sql)
		found := s.inspect()
		assert.True(s, found.Drifted, sql)
		assert.Equal(s, used, found.Misfit() != nil, sql)
		require.NoError(s, libraries.Adopt(s.Context(), s))
		assert.Equal(s, used, s.inspect().Drifted, sql)
	}
}

func (s shard) preparedUse() {
	s.define("SELECT")
	s.do("BEGIN; LOCK zoneproof.ddl IN EXCLUSIVE MODE; CREATE TABLE t (a text COLLATE unicode PRIMARY KEY); PREPARE TRANSACTION 'ddl'")
	adopted := make(chan error, 1)
	go func() { adopted <- libraries.Adopt(s.Context(), s) }()
	require.Eventually(s, func() bool {
		return len(adopted) > 0 || s.value("SELECT count(*) FROM pg_locks WHERE NOT granted") != "0"
	}, patience, poll)
	s.do("COMMIT PREPARED 'ddl'")
	require.NoError(s, <-adopted)
	require.Error(s, s.inspect().Misfit())
}

func (s shard) rebuilds() {
	s.define(`CREATE TYPE pair AS (a text COLLATE unicode); CREATE FUNCTION f(a text) RETURNS text IMMUTABLE RETURN a;
		CREATE TABLE t (k int, a text COLLATE "en-x-icu", b text, p pair);
		CREATE INDEX kept_k ON t (k) WHERE b = ''; CREATE INDEX kept_b ON t (b, lower(b));
		CREATE INDEX by_column ON t (k, a); CREATE INDEX by_predicate ON t (k) WHERE a < 'n'; CREATE INDEX by_field ON t (p);
		CREATE INDEX by_function ON t (f(b)); CREATE INDEX by_letters ON t USING gin (to_tsvector('simple', b)); CREATE INDEX unfinished ON t (a);
		CREATE TABLE parts (a text COLLATE unicode) PARTITION BY RANGE (a); CREATE TABLE part PARTITION OF parts DEFAULT; CREATE INDEX ON parts (a)`)
	s.do("UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'unfinished'::regclass")
	problems, err := s.refresh(false)
	require.NoError(s, err)
	require.Empty(s, problems)
	require.False(s, s.inspect().Drifted)
	require.Equal(s, "by_column by_field by_function by_letters by_predicate part_a_idx unfinished",
		s.value("SELECT string_agg(relname, ' ' ORDER BY relname) FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind = 'i' AND relfilenode <> oid"))
	require.Equal(s, "unfinished", s.value("SELECT indexrelid::regclass FROM pg_index WHERE NOT indisvalid"))
}

// The collation sorts digits as numbers, and heeds case, until its locale is changed beneath the rows.
func (s shard) rowsThatNoLongerFit() {
	s.define(`CREATE COLLATION c (provider = icu, locale = 'en-u-kn', deterministic = false);
		CREATE DOMAIN small AS text COLLATE c CHECK (VALUE < '10' COLLATE c);
		CREATE TABLE t (a text COLLATE c UNIQUE, b text COLLATE c CHECK (b < '10'), d small, g bool GENERATED ALWAYS AS (b < '10') STORED, CONSTRAINT holds CHECK (a < 'z'));
		INSERT INTO t VALUES ('x', '9', '9'), ('X', NULL, NULL); ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE TABLE parts (a text COLLATE c) PARTITION BY RANGE (a); CREATE TABLE low PARTITION OF parts FOR VALUES FROM (MINVALUE) TO ('10');
		CREATE TABLE high PARTITION OF parts DEFAULT; INSERT INTO parts VALUES ('9'), ('z');
		CREATE TYPE span AS RANGE (subtype = text, collation = c); CREATE TABLE nested (r span, ds small[], holds span);
		INSERT INTO nested VALUES ('[9,10]', '{9}', '[a,b]'), (NULL, NULL, NULL)`)
	s.do("UPDATE pg_collation SET colllocale = 'en-u-ks-level1' WHERE collname = 'c'")
	_, err := s.refresh(false)
	require.ErrorContains(s, err, "nothing was changed")
	require.Error(s, s.inspect().Misfit())
	require.Equal(s, "t", s.value("SELECT indisvalid FROM pg_index WHERE indexrelid = 't_a_key'::regclass"))

	problems, err := s.refresh(true)
	require.NoError(s, err)
	for _, want := range []string{
		"column r of public.nested: range lower bound", "column ds of public.nested: value for domain",
		"constraint t_b_check of public.t: 1 of", "column d of public.t", "generated column g", "partition public.low: 1 of", "index public.t_a_key: could not",
	} {
		assert.Contains(s, problems, want)
	}
	assert.NotRegexp(s, "holds|high", problems)
	require.False(s, s.inspect().Drifted)
	require.Equal(s, "f", s.value("SELECT indisvalid FROM pg_index WHERE indexrelid = 't_a_key'::regclass"))
	require.Equal(s, "t", s.value("SELECT relforcerowsecurity FROM pg_class WHERE oid = 't'::regclass"))
}

func (s shard) usersCode() {
	s.define(`CREATE FUNCTION f(text) RETURNS bool IMMUTABLE RETURN true;
		CREATE TABLE t (a text COLLATE unicode CHECK (f(a))); CREATE INDEX ON t (f(a)); INSERT INTO t VALUES ('a');
		CREATE OR REPLACE FUNCTION f(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql
		AS $$BEGIN RAISE 'as % with read-only %', current_user, current_setting('transaction_read_only'); END$$`)
	_, err := s.refresh(false)
	require.ErrorContains(s, err, "t_a_check of public.t: as app with read-only on; index public.t_f_idx: as app with read-only on")
}

func TestTheDatabasesCollationIsAlwaysInUse(t *testing.T) {
	t.Parallel()
	english, err := collation.Parse("icu:en")
	require.NoError(t, err)
	s := startShard(t, english)
	s.do("CREATE TABLE t (a text UNIQUE, j jsonb UNIQUE, k int UNIQUE); UPDATE pg_database SET datcollversion = 'old'")
	require.ErrorContains(t, s.inspect().Misfit(), "the database's collation has version")
	_, err = s.refresh(false)
	require.NoError(t, err)
	require.False(t, s.inspect().Drifted)
	require.Equal(t, "t_a_key t_j_key", s.value("SELECT string_agg(relname, ' ' ORDER BY relname) FROM pg_class WHERE relname LIKE 't_%_key' AND relfilenode <> oid"))
}

// The collation ignores case until its locale is changed. The parent's index has code that only its owner may run.
func TestARefreshFindsAKeyThatNoLongerMatches(t *testing.T) {
	t.Parallel()
	s := startShard(t, collation.Collation{})
	s.do("CREATE ROLE other")
	s.define(`CREATE COLLATION c (provider = icu, locale = 'en-u-ks-level1', deterministic = false); CREATE EXTENSION btree_gist;
		CREATE FUNCTION mine() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN ASSERT current_user = ''app''; RETURN true; END';
		CREATE TABLE parents (a text COLLATE c PRIMARY KEY); CREATE INDEX ON parents (a) WHERE mine(); INSERT INTO parents VALUES ('x'), ('{"''\,'), ('NULL');
		CREATE TABLE children (a text COLLATE c REFERENCES parents); INSERT INTO children VALUES ('X');
		CREATE TABLE long (key varchar COLLATE c, pad char(900) DEFAULT '') WITH (fillfactor = 10);
		INSERT INTO long SELECT CASE WHEN i = 513 THEN 'X' ELSE 'x' END FROM generate_series(1, 513) AS i; ALTER TABLE long ADD FOREIGN KEY (key) REFERENCES parents;
		CREATE TABLE holds (a text COLLATE c REFERENCES parents); INSERT INTO holds SELECT a FROM parents UNION ALL SELECT NULL;
		CREATE TABLE holds_unchecked AS SELECT 'y' COLLATE c AS a; ALTER TABLE holds_unchecked ADD FOREIGN KEY (a) REFERENCES parents NOT VALID;

		CREATE TABLE split (n float8, a text COLLATE c, PRIMARY KEY (n, a)) PARTITION BY LIST (n);
		CREATE TABLE one PARTITION OF split FOR VALUES IN (1); CREATE TABLE rest PARTITION OF split DEFAULT; INSERT INTO split VALUES (1, 'x'), (0.1::float4, 'x');
		CREATE TABLE parts (a text COLLATE c, n float4, k int, FOREIGN KEY (n, a) REFERENCES split) PARTITION BY LIST (k);
		CREATE TABLE part PARTITION OF parts FOR VALUES IN (1); CREATE TABLE part_holds PARTITION OF parts DEFAULT;
		INSERT INTO parts VALUES ('X', 1, 1), ('x', 1, 2), ('x', 0.1, 2), ('y', NULL, 2);

		CREATE TABLE terms (a text COLLATE c, during int4range, PRIMARY KEY (a, during WITHOUT OVERLAPS));
		INSERT INTO terms VALUES ('x', '[1,3)'), ('x', '[3,5)'), ('X', '[5,7)');
		CREATE TABLE stays (LIKE terms, FOREIGN KEY (a, PERIOD during) REFERENCES terms); INSERT INTO stays VALUES ('x', '[2,6)');
		CREATE TABLE stays_holds (LIKE terms, FOREIGN KEY (a, PERIOD during) REFERENCES terms); INSERT INTO stays_holds VALUES ('x', '[2,4)');

		CREATE EXTENSION seg; CREATE TABLE no_text (a seg PRIMARY KEY REFERENCES no_text); INSERT INTO no_text VALUES ('1.2345678');
		CREATE TYPE pair AS (a text COLLATE c); CREATE TABLE within (a pair PRIMARY KEY, b pair REFERENCES within); INSERT INTO within VALUES ('(x)', '(X)');

		ALTER TABLE parents ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; ALTER TABLE children ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		GRANT USAGE ON SCHEMA public TO other`)
	s.do("ALTER TABLE children OWNER TO other; ALTER TABLE holds OWNER TO other; UPDATE pg_collation SET colllocale = 'en' WHERE collname = 'c'")
	_, err := s.refresh(false)
	require.ErrorContains(t, err, "nothing was changed")
	problems, err := s.refresh(true)
	require.NoError(t, err)
	require.Equal(t, "foreign key children_a_fkey of public.children: the key {X} is no longer in public.parents; "+
		"foreign key long_key_fkey of public.long: the key {X} is no longer in public.parents; "+
		"foreign key parts_n_a_fkey of public.part: the key {1,X} is no longer in public.split; "+
		`foreign key stays_a_during_fkey of public.stays: the key {x,"[2,6)"} is no longer in public.terms; `+
		"foreign key within_b_fkey of public.within: the key {(X)} is no longer in public.within", problems)
}
