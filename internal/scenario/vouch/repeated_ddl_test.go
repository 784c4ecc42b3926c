package vouch

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/terse"
)

func TestRepeatedDDLStoresWhatTheOtherShardsHave(t *testing.T) {
	t.Parallel()
	const (
		convert = "ALTER TABLE public.shows ALTER starts TYPE timestamptz"
		expire  = "ALTER ROLE leaver VALID UNTIL '2020-01-01 00:00+00'"
		store   = "ALTER ROLE leaver SET work_mem = '7MB'"
		notify  = "CREATE FUNCTION public.placed() RETURNS void LANGUAGE plpgsql AS $$ BEGIN -- tell them\n NOTIFY orders; END $$"
		stamp   = "ALTER TABLE public.shows ADD listed timestamptz DEFAULT now()"
		comment = "COMMENT ON TABLE public.shows IS 'lost'"
	)
	c := startCluster(t, 2)
	c.await("ALTER DATABASE zoneproof SET TimeZone = 'Europe/Paris'")
	c.await("CREATE ROLE leaver; CREATE TABLE shows (k bigint, starts timestamp); SELECT zoneproof.shard_table('shows', 'k')")
	c.await("INSERT INTO shows SELECT generate_series(1, 20), '2030-07-01 20:00'")
	c.shard = 1
	c.vouchPast("public.shows", func(c *cluster) {
		for _, ddl := range []string{convert, expire, store, notify, stamp, comment} {
			c.await(ddl)
		}
	})
	onShard0 := func(sql string) string {
		conn, err := devtest.ConnectBeneath(t.Context(), c.Primary(0))
		require.NoError(t, err)
		defer func() { _ = conn.Close(t.Context()) }()
		result := conn.ExecParams(t.Context(), sql, nil, nil, nil, nil).Read()
		require.NoError(t, result.Err)
		return string(result.Rows[0][0])
	}

	c.mend(convert)
	require.NoError(t, c.tryDDL(expire))
	require.NoError(t, c.tryDDL(store))
	require.ErrorContains(t, c.tryDDL(notify), "would reach no listener")
	require.NoError(t, c.tryDDL(onShard0("SELECT pg_get_functiondef('public.placed'::regproc)")))
	require.ErrorContains(t, c.tryDDL(stamp), "would give old rows another value")
	listed := onShard0("SELECT quote_literal(min(listed)) FROM public.shows")
	require.NoError(t, c.tryDDL("ALTER TABLE public.shows ADD listed timestamptz DEFAULT "+listed+"; ALTER TABLE public.shows ALTER listed SET DEFAULT now()"))

	wrong := c.tryDDL("COMMENT ON TABLE public.shows IS 'another'")
	t.Run("with other DDL than was lost", func(t *testing.T) {
		knownbug.Expect(t, "repeated-ddl-passes-no-router", terse.Choose(wrong == nil, errors.New("the shard took other DDL"), nil), "took other DDL")
	})
	if wrong != nil {
		c.repeatDDL(comment)
	}
	c.await("SELECT count(*) FROM shows")
	require.NoError(t, c.verdict("SELECT 1 / (count(*) / 20) FROM shows WHERE starts = '2030-07-01 20:00' AND listed = "+listed))
}
