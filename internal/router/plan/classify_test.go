package plan

import (
	"testing"

	"zoneproof/internal/sql/effect"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/sql/sqlerr"
)

func TestKinds(t *testing.T) {
	set := func(name, value string) Plan {
		return Plan{Kind: Set, Tag: "SET", Name: name, Value: value, Effects: effect.Of(effect.NoSnapshot)}
	}
	ddl := Plan{Kind: DDL, Effects: effect.Of(effect.Writes)}
	for sql, want := range map[string]Plan{
		" ; -- nothing": {Kind: Empty, Effects: effect.Of(effect.NoSnapshot)},
		"START TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY NOT DEFERRABLE": {
			Kind: Begin, Tag: "START TRANSACTION", Modes: Modes{"repeatable read", "on", "off"}, Effects: effect.Of(effect.NoSnapshot),
		},
		"END AND CHAIN":                 {Kind: Commit, Tag: "COMMIT", Chain: true, Effects: effect.Of(effect.NoSnapshot)},
		"ROLLBACK TO A":                 {Kind: RollbackTo, Tag: "ROLLBACK", Name: "a", Effects: effect.Of(effect.NoSnapshot)},
		"SET TRANSACTION READ WRITE":    {Kind: SetTransaction, Tag: "SET", Modes: Modes{ReadOnly: "off"}, Effects: effect.Of(effect.NoSnapshot)},
		"SET transaction_read_only = 1": {Kind: SetTransaction, Tag: "SET", Name: "transaction_read_only", Value: "1", Modes: Modes{ReadOnly: "on"}, Effects: effect.Of(effect.NoSnapshot)},
		"SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY": {
			Kind: SetCharacteristics, Tag: "SET", Modes: Modes{ReadOnly: "on"}, Effects: effect.Of(effect.NoSnapshot),
		},
		`SET search_path = '$user', Public, 'a,b', "select"`: set("search_path", `"$user", public, "a,b", "select"`),
		"SET DateStyle = ISO, MDY":                           set("datestyle", "iso, mdy"),
		"SET TIME ZONE -7.5":                                 set("timezone", "-7.5"),
		"SET TIME ZONE INTERVAL '-08:00' HOUR TO MINUTE":     set("timezone", "INTERVAL '-08:00'"),
		"SET NAMES 'utf-8'":                                  set("client_encoding", "utf-8"),
		"SET zoneproof.token = 'x''y'":                       set("zoneproof.token", "x'y"),
		"SET LOCAL work_mem TO DEFAULT":                      {Kind: Reset, Tag: "SET", Name: "work_mem", Local: true, Effects: effect.Of(effect.NoSnapshot)},
		"RESET ALL":                                          {Kind: ResetAll, Tag: "RESET", Effects: effect.Of(effect.NoSnapshot)},
		"SHOW TRANSACTION ISOLATION LEVEL":                   {Kind: Show, Tag: "SHOW", Name: "transaction_isolation", Effects: effect.Of(effect.NoSnapshot)},
		"SELECT pg_catalog.set_config('A.b', '', false)":     {Kind: Set, Tag: "SELECT", Name: "a.b"},
		"DISCARD ALL":                                        {Kind: Discard, Tag: "DISCARD ALL", Name: "all"},
		"DEALLOCATE ALL":                                     {Kind: Deallocate, Tag: "DEALLOCATE ALL"},
		"MOVE 5 IN c":                                        {Kind: Fetch, Tag: "MOVE", Name: "c", Movement: Movement{Count: 5}, Effects: effect.Of(effect.NoSnapshot, effect.UserTypes)},
		"CLOSE c":                                            {Kind: Close, Tag: "CLOSE CURSOR", Name: "c"},
		"SELECT * FROM zoneproof.status()":                   {Kind: Status, Tag: "SELECT"},
		"SELECT zoneproof.switchover(3)":                     {Kind: Switchover, Tag: "SELECT", Shard: 3},
		"SELECT zoneproof.vouch(2, 'b')":                     {Kind: Vouch, Tag: "SELECT", Shard: 2, Zone: "b"},
		"SELECT FROM t WHERE k = $1 FOR SHARE":               {Kind: Query, Tag: "SELECT", Effects: effect.Of(effect.Writes, effect.KeyParams)},
		"WITH d AS (DELETE FROM missing) SELECT opaque()":    {Kind: Query, Tag: "SELECT", Effects: effect.Of(effect.Writes, effect.Opaque, effect.UnknownRelation, effect.UserTypes, effect.NeedsHome, effect.Unsharded, effect.OneShard)},
		"UPDATE t SET v = $1":                                {Kind: Query, Tag: "UPDATE", Effects: effect.Of(effect.Writes)},
		"ANALYZE":                                            {Kind: Maintenance},
		"REINDEX SCHEMA public":                              {Kind: Maintenance},
		"CREATE ROLE r LOGIN PASSWORD 'p'":                   ddl,
		"ALTER TEXT SEARCH DICTIONARY d (a = b)":             ddl,
		`CREATE TABLE x (NOT NULL a, CONSTRAINT c NOT NULL"é" NO INHERIT, b int NOT NULL NO INHERIT) INHERITS (y)`: ddl,
		"SELECT zoneproof.shard_table($1, $2)": {Kind: DDL, placement: ddl.placement, Effects: ddl.Effects, Survey: "SELECT zoneproof.survey_table($1, $2)"},
	} {
		plan, err := New(0).Prepare(testScope, sql)
		require.NoError(t, err, sql)
		got := *plan
		got.placement, got.Spared = placement{}, 0
		assert.Equal(t, want, got, sql)
	}
}

func TestRefusedWhateverTheShards(t *testing.T) {
	for want, statements := range map[string]string{
		sqlerr.CodeUnsupported: `
			PREPARE TRANSACTION 'x'
			COMMIT PREPARED 'x'
			DO 'BEGIN LISTEN c; END'
			CREATE TEMP TABLE x ()
			CREATE TABLE pg_temp.x ()
			CREATE SCHEMA s CREATE UNLOGGED TABLE x ()
			CREATE UNLOGGED TABLE x (k int) PARTITION BY HASH (k)
			DECLARE c CURSOR WITH HOLD FOR SELECT pg_advisory_lock(1)
			SELECT pg_try_advisory_lock(k) FROM t WHERE k = 1
			SELECT pg_advisory_lock(opaque())
			SELECT pg_advisory_lock(1), pg_advisory_xact_lock(2)
			EXECUTE p(1 + 1)
			EXPLAIN EXECUTE p
			COPY t FROM PROGRAM 'true'
			CREATE UNIQUE INDEX CONCURRENTLY ON t (v)
			ALTER TABLE t DETACH PARTITION p CONCURRENTLY
			CREATE DATABASE d
			ALTER DATABASE d RENAME TO e
			ALTER SYSTEM RESET ALL
			ALTER ROLE r SET search_path FROM CURRENT
			CREATE PUBLICATION p
			CREATE FOREIGN TABLE f () SERVER s
			SET SESSION AUTHORIZATION r
			SET standard_conforming_strings = no
			SET client_encoding = LATIN1
			SELECT set_config('role', 'r', true) FROM pg_class
			SELECT set_config($1, 'c', false), 1
			SELECT 1, set_config('a.b', 'c', $1)
			SET seed = 0.5
			CREATE TABLE x AS EXECUTE p
			SELECT 1 INTO TEMP x UNION SELECT 2
			EXPLAIN CREATE TABLE x AS SELECT 1
			SELECT 1 UNION SELECT 2 INTO x
			SELECT lastval()
			SELECT zoneproof.shard_table(relname, 'k') FROM pg_class
			SELECT zoneproof.switchover($1)
			SELECT zoneproof.vouch(1)
			DELETE FROM t RETURNING WITH (OLD AS o) o.v
			CREATE TABLE x (a int, b int GENERATED ALWAYS AS (a) VIRTUAL)
			CREATE TABLE x (a int, b int GENERATED ALWAYS AS (a))
			CREATE TABLE x (a int CHECK (a > 0) NOT ENFORCED)
			CREATE TABLE x (a int, b tsrange, PRIMARY KEY (a, b WITHOUT OVERLAPS))
			ALTER TABLE x ADD FOREIGN KEY (a, PERIOD b) REFERENCES y
			ALTER TABLE x ADD CONSTRAINT c NOT NULL a
			CREATE TABLE x (a int, CONSTRAINT c NOT NULL a NOT VALID)
			CREATE TABLE pg_temp.x (a int, NOT NULL a)
			VACUUM ONLY t`,
		sqlerr.CodeBadParameter: "SET work_mem = 1, 2\nSET transaction_isolation = 'none'",
		sqlerr.CodeSyntax:       "SELEC 1\nSELECT 'open\nSELECT 1 /* open\nSELECT 1; SELECT 2\nSET a.b = $1",
		sqlerr.CodeBadEncoding:  "SELECT '\xff'\nSELECT \x00",
	} {
		for _, sql := range lines(statements) {
			_, err := New(0).Prepare(testScope, sql)
			assert.Equal(t, want, codeOf(err), sql)
		}
	}
}

func TestSyntaxErrorsArePlacedInTheWholeString(t *testing.T) {
	for sql, position := range map[string]int32{"SELECT 'é'; SELECT 1 +;": 23, ";SELECT 1 +;": 12, "CREATE TABLE x (NOT NULL é); SELECT 1 +;": 40} {
		_, err := routeSimple(New(1<<20), testScope, four, sql)
		var reported *pgconn.PgError
		require.ErrorAs(t, err, &reported)
		assert.Equal(t, `syntax error at or near ";"`, reported.Message)
		assert.Equal(t, position, reported.Position)
	}
}

func TestOnlyAValidCallInFromIsTheRouters(t *testing.T) {
	for sql, valid := range map[string]bool{
		"SELECT * FROM pg_advisory_xact_lock(1)":           true,
		"SELECT x.* FROM pg_advisory_xact_lock(1) x (y)":   true,
		"SELECT z.* FROM pg_advisory_xact_lock(1) x":       false,
		"SELECT * FROM pg_advisory_xact_lock(1) x (y, z)":  false,
		"SELECT * FROM pg_advisory_xact_lock(1) x (y int)": false,
	} {
		plan, err := New(0).Prepare(testScope, sql)
		require.NoError(t, err, sql)
		assert.Equal(t, valid, plan.Direct != nil, sql)
	}
}
