package follow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
)

func TestACutOverFillsAViewOnlyAsItsOwnerWould(t *testing.T) {
	t.Parallel()
	source := startStock(t).URL
	psql(t, source, `CREATE ROLE shop; GRANT ALL ON SCHEMA public TO shop; SET ROLE shop;
		CREATE TABLE notes (body text PRIMARY KEY); INSERT INTO notes VALUES ('open'), ('secret');
		ALTER TABLE notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY open ON notes USING (body <> 'secret');
		RESET ROLE; CREATE VIEW invoker WITH (security_invoker) AS TABLE notes; GRANT SELECT ON invoker TO shop; SET ROLE shop;
		CREATE MATERIALIZED VIEW by_invoker AS TABLE invoker;
		CREATE MATERIALIZED VIEW by_built_in AS SELECT query_to_xml('TABLE public.notes', true, true, '')::text;
		RESET ROLE; CREATE MATERIALIZED VIEW regional AS SELECT current_setting('app.region', true);
		CREATE MATERIALIZED VIEW z_inner AS TABLE regional;
		CREATE FUNCTION regions() RETURNS SETOF text LANGUAGE sql AS 'TABLE public.z_inner'; CREATE MATERIALIZED VIEW a_outer AS SELECT regions();
		ALTER ROLE CURRENT_USER SET app.region = 'eu'`)
	url := devtest.Start(t, dev.Options{Routers: 1}).Steady().URL(0)
	f := newFollow(t, source, url)
	f.AcceptSettings = true
	require.NoError(t, f.CutOver(t.Context()))
	require.Equal(t, "a_outer\nregional\nz_inner\neu\n", psql(t, url, "SELECT matviewname FROM pg_matviews WHERE ispopulated ORDER BY 1; TABLE a_outer"))
}
