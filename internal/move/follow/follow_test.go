package follow

import (
	"io"
	"regexp"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/move"
)

var advice = regexp.MustCompile(`(?m)Run (.*)\.$`)

func TestTheClusterEndsUpAsTheSource(t *testing.T) {
	t.Parallel()
	server := startStock(t)
	psql(t, server.URL, `CREATE ROLE shop LOGIN; CREATE DATABASE back; CREATE DATABASE shop OWNER shop ENCODING LATIN1 LOCALE_PROVIDER libc LOCALE 'C' TEMPLATE template0;
		ALTER DATABASE shop SET TimeZone = 'Asia/Kathmandu'; ALTER DATABASE shop SET DateStyle = 'SQL, DMY'; ALTER DATABASE shop SET extra_float_digits = -5;
		ALTER DATABASE shop SET IntervalStyle = sql_standard; ALTER DATABASE shop SET default_transaction_isolation = serializable`)
	asSuperuser := strings.Replace(server.URL, "/postgres?", "/shop?", 1)
	source := strings.Replace(asSuperuser, "postgres@", "shop@", 1)
	psql(t, source, file(t, "../testdata/shop.sql")+file(t, "testdata/odd.sql")+"ALTER TABLE secrets SET UNLOGGED; SELECT lo_create(7)")
	url := devtest.Start(t, dev.Options{Shards: 2, Routers: 1}).Steady().URL(0)
	f := newFollow(t, source, url, "venues", "gates", "events=id", "seats=event_id", "orders=event_id", `billing."Payments"=customer`, "documents=owner",
		"drafts=owner", "visits=who", "ranks=league", `"Odd ""name"""=a b`, "animals=id", "hashed=id", "secrets=id", "notes=event_id")
	f.AcceptSettings = true

	// It changes nothing while the source lacks something, and its advice works.
	err := f.Run(t.Context())
	for _, lack := range []string{"can't replicate", "Row security", "unlogged", "large objects", "public.visits", "public.ranks", "billing.late"} {
		require.ErrorContains(t, err, lack)
	}
	require.Empty(t, psql(t, url, `\dn zoneproof_*`)+psql(t, source, `\dn zoneproof_*`))
	for _, sql := range advice.FindAllStringSubmatch(err.Error()+"\nRun SELECT lo_unlink(7).", -1) {
		psql(t, asSuperuser, sql[1])
	}

	ended, applying := make(chan error, 1), make(chan error, 1)
	go func() {
		ended <- f.at(tableRead, func() { applying <- execute(t.Context(), source, "UPDATE seats SET price = 1 WHERE id = 2") }).
			at(batchWritten, func() { close(applying) }).Run(t.Context())
	}()
	for range 2 {
		select {
		case err := <-applying:
			require.NoError(t, err)
		case err := <-ended:
			require.FailNow(t, "it has ended", "%v", err)
		}
	}
	require.Equal(t, readOnly, refusal(t, url, "DELETE FROM documents WHERE owner = 1"))
	require.Equal(t, readOnly, refusal(t, url, "INSERT INTO animals VALUES (1, 4) ON CONFLICT DO NOTHING"))
	psql(t, url, "SELECT zoneproof.global_index('orders', 'note')")
	psql(t, source, file(t, "testdata/changes.sql"))

	f.Keys = nil
	require.NoError(t, f.at(compared, func() { psql(t, source, "INSERT INTO orders (event_id, seat_id) VALUES (7, 2)") }).CutOver(t.Context()))
	require.NoError(t, <-ended)
	require.Equal(t, readOnly, refusal(t, asSuperuser, "SET LOCAL session_replication_role = replica; TRUNCATE hashed_1 CASCADE"))
	require.Empty(t, psql(t, source, "SELECT slot_name FROM pg_replication_slots; SELECT pubname FROM pg_publication"))

	var dump strings.Builder
	back := strings.Replace(server.URL, "/postgres?", "/back?", 1)
	require.NoError(t, move.Dump{URL: url, NoRoles: true, Progress: io.Discard}.Run(t.Context(), &dump))
	psql(t, back, dump.String())
	psql(t, source, dropOwnSQL+`; SELECT format('ALTER TABLE %s REPLICA IDENTITY DEFAULT', oid::regclass) FROM pg_class WHERE relreplident IN ('f', 'i') \gexec`)
	require.Empty(t, cmp.Diff(dumped(t, source), dumped(t, back)))

	require.Equal(t, "39\nt\nsold\n", psql(t, url, `SELECT count(*) FROM orders WHERE note = 'new';
		INSERT INTO orders (event_id, seat_id) VALUES (7, 8) RETURNING id > 2921; SELECT state FROM seats WHERE event_id = 7 AND id = 8`))
}
