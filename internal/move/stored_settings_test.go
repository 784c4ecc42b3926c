package move_test

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/move"
)

func TestADumpKeepsStoredSettings(t *testing.T) {
	t.Parallel()
	url := devtest.Start(t, dev.Options{Shards: 2, Routers: 1}).Steady().URL(0)
	psql(t, url, `CREATE ROLE analyst CONNECTION LIMIT 3 VALID UNTIL '2100-01-01Z'; CREATE TABLE sales (at timestamptz); INSERT INTO sales VALUES ('2020-02-03 04:05Z');
		ALTER ROLE analyst SET search_path = "it's, odd", '$user'; ALTER ROLE analyst SET work_mem = '2MB';
		ALTER ROLE analyst IN DATABASE zoneproof SET work_mem = '3MB'; ALTER ROLE CURRENT_USER SET DateStyle = German, YMD;
		ALTER DATABASE zoneproof SET TimeZone = 'Asia/Tokyo'; ALTER DATABASE zoneproof SET default_transaction_isolation = serializable;
		ALTER DATABASE zoneproof SET default_transaction_read_only = on`)
	const listing = "SELECT setrole::regrole::text, setdatabase = 0, setconfig FROM pg_db_role_setting WHERE setrole <> 10 ORDER BY 1, 2;" +
		"SELECT rolconnlimit, extract(epoch FROM rolvaliduntil) FROM pg_roles WHERE rolname = 'analyst'"
	stored := psql(t, url, listing)
	require.Len(t, sortedLines(stored), 5)
	var script strings.Builder
	require.NoError(t, move.Dump{URL: url, Progress: io.Discard}.Run(t.Context(), &script))
	require.Contains(t, run(t, "", "pg_dump", "--create", "--schema-only", url), `ALTER DATABASE zoneproof SET "TimeZone" TO 'Asia/Tokyo';`)

	const sale = "03.02.2020 13:05:00 JST\n"
	plain := single(t, script.String())
	require.Equal(t, sale, psql(t, plain, "TABLE sales"))
	require.Equal(t, `{"search_path=\"it's, odd\", \"$user\"",work_mem=3MB}`+"\n",
		psql(t, plain, "SELECT setconfig FROM pg_db_role_setting WHERE setrole = 'analyst'::regrole"))

	psql(t, url, `SET default_transaction_read_only = off; SET default_transaction_isolation = 'read committed';
		DROP TABLE sales; DROP ROLE analyst; ALTER ROLE CURRENT_USER RESET ALL; ALTER DATABASE zoneproof RESET ALL`)
	require.Empty(t, psql(t, url, listing))
	require.NoError(t, move.Load{URL: url, Dump: strings.NewReader(script.String()), Progress: io.Discard}.Run(t.Context()))
	require.Equal(t, stored, psql(t, url, listing))
	require.Equal(t, sale, psql(t, url, "TABLE sales"))
}

func TestStoredSettingsChangeNoRowOfADumpOrALoad(t *testing.T) {
	t.Parallel()
	url := devtest.Start(t, dev.Options{Shards: 2, Routers: 1}).Steady().URL(0)
	psql(t, url, `CREATE TABLE sales (k int, seats text[], price money); SELECT zoneproof.shard_table('sales', 'k');
		INSERT INTO sales SELECT k, '{NULL}', 1234.56 FROM generate_series(1, 20) k; ALTER DATABASE zoneproof SET lc_monetary = 'POSIX'`)
	var script strings.Builder
	require.NoError(t, move.Dump{URL: url, Progress: io.Discard}.Run(t.Context(), &script))
	beforeTables, _, _ := strings.Cut(script.String(), "CREATE TABLE")
	require.Contains(t, beforeTables, "SET lc_monetary = 'POSIX';")

	psql(t, url, "DROP TABLE sales; ALTER DATABASE zoneproof SET array_nulls = off; ALTER DATABASE zoneproof SET default_transaction_isolation = serializable")
	require.NoError(t, move.Load{URL: url, Dump: strings.NewReader(script.String()), Progress: io.Discard}.Run(t.Context()))
	require.Equal(t, "20\n", psql(t, url, `SET default_transaction_isolation = 'read committed';
		SELECT count(*) FROM sales WHERE seats[1] IS NULL AND price::numeric = 1234.56`))

	psql(t, url, "ALTER DATABASE zoneproof RESET ALL")
	const stores = "ALTER DATABASE zoneproof SET work_mem = '5MB';\nCREATE TABLE shows (at timestamptz);\nALTER ROLE CURRENT_USER SET TIME ZONE 'Asia/Tokyo';\n"
	const rows = "COPY shows FROM stdin;\n2030-01-01 20:00\n\\.\nINSERT INTO shows VALUES ('2030-01-01 20:00');\n-- PostgreSQL database dump complete\n"
	load := func(script string) error {
		return move.Load{URL: url, Dump: strings.NewReader(script), Progress: io.Discard}.Run(t.Context())
	}
	require.ErrorContains(t, load(stores+rows), "the script has stored timezone")
	require.NoError(t, load(stores+"SET TimeZone = 'Europe/Lisbon';\n"+rows))
	require.Equal(t, "2\n", psql(t, url, "SELECT count(*) FROM shows WHERE at = '2030-01-01 20:00Z'"))
}
