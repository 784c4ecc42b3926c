package inert_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/serve/inert"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
)

func TestOnlyReadsOfNoClockAreTimeless(t *testing.T) {
	conn := pgtest.Start(t, pgtest.Options{}).Conn(t, postgres.Superuser)
	pgtest.Query(t, conn, `
		CREATE SCHEMA zoneproof;
		CREATE TABLE public.t (k int, note text, opens timestamptz);
		CREATE VIEW public.v AS SELECT now() AS n;
		CREATE DOMAIN public.moment AS timestamptz;
		CREATE EXTENSION hstore SCHEMA public;
		CREATE OPERATOR public.@@@ (RIGHTARG = timestamptz, FUNCTION = age)`)
	judge, err := inert.Load(t.Context(), conn)
	require.NoError(t, err)

	const byTime = "SELECT k, lower(note) FROM t WHERE opens < $1"
	assert.True(t, judge.Timeless(byTime, []byte("2030-01-01")))
	assert.False(t, judge.Timeless(byTime, []byte(" NOW ")))
	assert.True(t, judge.Timeless("SELECT note::hstore -> 'a' FROM t WHERE k = 1", nil))
	for _, clock := range []string{
		"now()", "CURRENT_TIMESTAMP", "localtime", "opens < 'Today'", `opens < E'\x6eow'`,
		"note::timestamptz", "CAST(note AS date)", "note::moment", "pg_postmaster_start_time()",
		"json_populate_record(t, note::json)", "t #= note::hstore", "@@@opens",
		"opens < '10:00today'", "opens < 'tomorrow10:00'", "opens < '_now'", "opens < 'no'\n'w'",
	} {
		sql := "SELECT " + clock + " FROM t"
		assert.True(t, judge.Inert(sql), sql)
		assert.False(t, judge.Timeless(sql, nil), sql)
	}
	for _, sql := range []string{"SELECT n FROM v", "SELECT clock_timestamp()", "SELECT random()", "SELECT age(opens) FROM t", "SELECT * FROM pg_stat_activity"} {
		assert.False(t, judge.Timeless(sql, nil), sql)
	}
}
