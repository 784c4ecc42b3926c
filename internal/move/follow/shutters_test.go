package follow

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/terse"
)

func TestDisabledTriggersDoNotOpenTheSource(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"postgres", "shop"} {
		t.Run("moved by "+role, func(t *testing.T) { disableTriggers(t, role) })
	}
}

func disableTriggers(t *testing.T, role string) {
	source, url := bothSides(t, `CREATE ROLE shop LOGIN REPLICATION; ALTER DATABASE postgres OWNER TO shop; SET ROLE shop;
		CREATE TABLE bills (k int NOT NULL, n int); CREATE UNIQUE INDEX bill ON bills (k);
		ALTER TABLE bills REPLICA IDENTITY USING INDEX bill; CREATE TABLE reports (k int PRIMARY KEY); INSERT INTO bills VALUES (1), (2);
		CREATE TABLE loose (k int); ALTER TABLE loose REPLICA IDENTITY FULL; INSERT INTO loose VALUES (1);
		CREATE TYPE side AS ENUM ('left'); CREATE DOMAIN aisle AS side; CREATE TABLE doors (k aisle PRIMARY KEY); INSERT INTO doors VALUES ('left');
		CREATE TABLE days (k int PRIMARY KEY) PARTITION BY LIST (k); CREATE TABLE day1 PARTITION OF days FOR VALUES IN (1); INSERT INTO days VALUES (1)`)
	const attach = "CREATE TABLE day2 (LIKE days); INSERT INTO day2 VALUES (2); ALTER TABLE days ATTACH PARTITION day2 FOR VALUES IN (2)"
	const disable = `ALTER TABLE bills DISABLE TRIGGER USER; ALTER TABLE loose DISABLE TRIGGER USER;
		ALTER TABLE doors DISABLE TRIGGER USER; ALTER TABLE days DISABLE TRIGGER USER; `
	f := newFollow(t, strings.Replace(source, "postgres@", role+"@", 1), url, "bills=k")

	// A job that is under way must not commit behind the cut-over's back.
	job, err := pgconn.Connect(t.Context(), source)
	require.NoError(t, err)
	defer func() { _ = job.Close(t.Context()) }()
	do := func(sql string) { assert.NoError(t, job.Exec(t.Context(), sql).Close()) }
	for _, work := range []string{disable + "DELETE FROM bills WHERE k = 2", attach} {
		var ending sync.WaitGroup
		err = f.at(compared, func() {
			do("BEGIN; SET ROLE shop; " + work)
			ending.Go(func() {
				do(`SET statement_timeout = '3 min'; DO 'BEGIN WHILE NOT EXISTS (SELECT FROM pg_class WHERE relname = ''shut'') LOOP PERFORM pg_sleep(0.05); END LOOP; END';
					SELECT pg_sleep(1); COMMIT`)
			})
		}).CutOver(t.Context())
		ending.Wait()
		require.ErrorIs(t, err, terse.Choose(work == attach, errSchemaChanged, errLateDDL))
	}

	do("DROP TABLE day2")
	do("BEGIN; TABLE reports") // a reader holds nothing up
	require.NoError(t, f.CutOver(t.Context()))
	do("COMMIT; CREATE TEMP TABLE scratch AS TABLE bills; ALTER TABLE scratch ADD note text")
	requireAlike(t, source, url, "TABLE bills")
	for _, sql := range []string{
		"INSERT INTO bills VALUES (3)", "UPDATE bills SET n = 1", "DELETE FROM bills", "TRUNCATE bills", "TRUNCATE bills CASCADE",
		"INSERT INTO loose VALUES (2)", "DELETE FROM loose", "TRUNCATE loose", "DELETE FROM doors", "DELETE FROM days",
		"CREATE TABLE day3 PARTITION OF days FOR VALUES IN (3); INSERT INTO day3 VALUES (3)",
	} {
		assert.Equal(t, readOnly, refusal(t, source, sql), sql)
		assert.Equal(t, readOnly, refusal(t, source, disable+sql), sql)
	}
	assert.NotEmpty(t, refusal(t, source, attach))
	assert.NotEmpty(t, refusal(t, source, "SET ROLE shop; DROP TABLE day1"))
	assert.Empty(t, refusal(t, source, "BEGIN; DROP TABLE days CASCADE; ROLLBACK"), "a whole table may be dropped")
	for _, table := range []string{"bills", "loose", "doors", "days", "day1"} {
		disable := "ALTER TABLE " + table + " DISABLE TRIGGER ALL; "
		assert.Equal(t, readOnly, refusal(t, source, disable+"DELETE FROM "+table), table)
		assert.Equal(t, readOnly, refusal(t, source, disable+"SET session_replication_role = replica; DELETE FROM "+table), table)
		for _, sql := range []string{"WITH gone AS (DELETE FROM %s) SELECT", "MERGE INTO %s USING (SELECT) AS one ON true WHEN MATCHED THEN DELETE", "TRUNCATE %s"} {
			assert.Contains(t, []string{readOnly, "0A000"}, refusal(t, source, disable+fmt.Sprintf(sql, table)), sql, table)
		}
	}
	err = f.CutOver(t.Context())
	require.ErrorIs(t, err, errMoved)
	require.NotContains(t, err.Error(), "a job has")
	psql(t, source, dropOwnSQL+"; INSERT INTO bills VALUES (3); TRUNCATE bills; DELETE FROM loose; "+attach)
}

func TestAWriteThatPassesTheShuttersIsNamed(t *testing.T) {
	source, url := bothSides(t, `CREATE ROLE shop LOGIN REPLICATION; ALTER DATABASE postgres OWNER TO shop; SET ROLE shop;
		CREATE TABLE bills (k int PRIMARY KEY); CREATE TABLE reports (k int PRIMARY KEY); CREATE TABLE days (k int PRIMARY KEY) PARTITION BY LIST (k)`)
	var said strings.Builder
	f := newFollow(t, strings.Replace(source, "postgres@", "shop@", 1), url)
	f.Progress = &said
	var written error
	require.NoError(t, f.at(opened, func() {
		written = execute(t.Context(), source, `SET ROLE shop; ALTER TABLE bills DISABLE TRIGGER USER; INSERT INTO bills VALUES (1);
			ALTER TABLE bills ENABLE ALWAYS TRIGGER zoneproof_follow; CREATE TABLE day1 PARTITION OF days FOR VALUES IN (1)`)
	}).CutOver(t.Context()))
	for _, words := range []string{said.String(), f.CutOver(t.Context()).Error()} {
		require.Contains(t, words, "a job has made public.bills on the source, or changed its triggers")
		require.Contains(t, words, "public.day1")
		require.NotContains(t, words, "public.reports on")
		require.NotContains(t, words, "The move is complete.")
	}
	knownbug.Expect(t, "import-passes-the-shutters", terse.Choose(written == nil, errors.New("the source took the write"), nil), "took the write")
}
