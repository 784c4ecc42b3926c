package moves

import (
	"bytes"
	"io"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/move"
)

const dailyScans = `CREATE SCHEMA gate;
	CREATE TABLE gate.days (day int PRIMARY KEY);
	CREATE TABLE gate.scans (event int, day int, PRIMARY KEY (event, day)) PARTITION BY LIST (day);
	SELECT zoneproof.shard_table('gate.scans', 'event');
	CREATE MATERIALIZED VIEW gate.open AS TABLE gate.days;
	CREATE UNIQUE INDEX ON gate.open (day);
	CREATE MATERIALIZED VIEW gate.unfilled AS TABLE gate.open WITH NO DATA;
	CREATE FUNCTION gate.add_day(n int) RETURNS void LANGUAGE plpgsql SET search_path = gate AS $$ BEGIN
		EXECUTE 'CREATE TABLE scans_' || n || ' PARTITION OF scans FOR VALUES IN (' || n || ')'; INSERT INTO days VALUES (n); END $$`

func TestViewsAndTheDDLOfCodeOutlastChanges(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Shards: 2, Routers: 1}).Steady()
	s, days := stageOn(t, c.Shared, 0), 0
	nextDay := func(refresh string) {
		t.Helper()
		const count = "SELECT count(*) FROM gate.open"
		for range 3 { // a node may keep this answer
			require.Equal(t, strconv.Itoa(days), s.value(count))
		}
		days++
		s.exec("SELECT gate.add_day(%d)", days)
		s.exec("INSERT INTO gate.scans SELECT generate_series(1, 40), %d", days)
		s.exec("REFRESH MATERIALIZED VIEW %s gate.open", refresh)
		require.Equal(t, strconv.Itoa(days), s.value(count))
		require.Equal(t, strconv.Itoa(40*days), s.value("SELECT count(*) FROM gate.scans JOIN gate.open USING (day)"))
	}
	s.exec(dailyScans)
	nextDay("")
	nextDay("CONCURRENTLY")

	t.Log("a shard joins, and takes rows")
	c.StartShard()
	require.NoError(t, s.join(2))
	s.finish(s.start("split(0, 2, %s)", patient))
	s.requireEverywhere(3, "SELECT array_agg(concat(relname, relowner::regrole) ORDER BY relname) FROM pg_class WHERE relnamespace = 'gate'::regnamespace")
	nextDay("CONCURRENTLY")

	t.Log("shard 0 fails over")
	c.Unsteady()
	old := c.Primary(0)
	c.Kill(old.Name)
	c.PrimaryAfter(0, old.Epoch)
	c.Start(old.Name)
	c.WaitWhole()
	c.Steady()
	nextDay("")

	t.Log("a dump is loaded")
	var dump bytes.Buffer
	require.NoError(t, move.Dump{URL: c.URL(0), Progress: io.Discard}.Run(t.Context(), &dump))
	s.exec("DROP SCHEMA gate CASCADE")
	require.NoError(t, move.Load{URL: c.URL(0), Dump: &dump, Progress: io.Discard}.Run(t.Context()))
	require.Equal(t, "f", s.value("SELECT relispopulated FROM pg_class WHERE oid = 'gate.unfilled'::regclass"))
	nextDay("CONCURRENTLY")
}
