package follow

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACutOverFillsViewsButWithNoHiddenRow(t *testing.T) {
	source, url := bothSides(t, `ALTER DATABASE postgres SET timezone = 'Asia/Tokyo'; SET timezone = 'Asia/Tokyo';
		CREATE ROLE shop; CREATE ROLE clerk; GRANT ALL ON SCHEMA public TO shop, clerk; SET ROLE shop;
		CREATE TABLE venues (id int PRIMARY KEY, opens timestamptz); INSERT INTO venues VALUES (1, '2030-01-01 20:00Z'), (2, NULL);
		ALTER TABLE venues ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON venues USING (id = 1); GRANT SELECT ON venues TO clerk;
		CREATE TABLE wages AS SELECT id FROM venues; ALTER TABLE wages ADD PRIMARY KEY (id), ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE MATERIALIZED VIEW z_days AS SELECT id, opens::date FROM venues; CREATE UNIQUE INDEX ON z_days (id);
		CREATE VIEW days AS TABLE z_days; CREATE MATERIALIZED VIEW a_days AS TABLE days;
		CREATE MATERIALIZED VIEW unfilled AS TABLE venues WITH NO DATA; CREATE MATERIALIZED VIEW paid AS TABLE wages;
		CREATE MATERIALIZED VIEW shares AS SELECT 1 / (id - 3) FROM venues;
		SET ROLE clerk; CREATE MATERIALIZED VIEW clerks AS TABLE venues; CREATE VIEW seen AS TABLE venues; GRANT SELECT ON seen TO shop;
		SET ROLE shop; CREATE MATERIALIZED VIEW through AS TABLE seen; INSERT INTO venues VALUES (3)`)
	var said strings.Builder
	f := newFollow(t, source, url, "venues")
	f.AcceptSettings, f.Progress = true, &said
	require.NoError(t, f.Check(t.Context()))
	require.Contains(t, said.String(), "public.clerks will stay empty")

	err := f.CutOver(t.Context())
	require.ErrorContains(t, err, "fill the materialized view public.shares")
	require.ErrorContains(t, err, "the source takes writes")
	psql(t, source, "DELETE FROM venues WHERE id = 3")
	require.NoError(t, f.CutOver(t.Context()))
	require.Equal(t, "1|2030-01-02\n2|\n", psql(t, url, "SELECT * FROM a_days ORDER BY id"))
	psql(t, url, "REFRESH MATERIALIZED VIEW CONCURRENTLY z_days")
	require.Equal(t, "clerks\npaid\nthrough\nunfilled\n", psql(t, url, "SELECT relname FROM pg_class WHERE NOT relispopulated ORDER BY 1"))
	for _, name := range []string{"clerks", "paid", "through"} {
		require.Contains(t, said.String(), "public."+name+" is empty")
	}
	require.NotContains(t, said.String(), "The move is complete.")
}
