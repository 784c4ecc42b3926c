package access

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/router/activity"
)

func TestOnlyAMemberActsAsARole(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Shards: 1, FrontDoor: true}).Steady()
	setUp := connect(t, c.URL(0))
	ownersName := setUp.must(who)
	setUp.must(`CREATE ROLE on_call IN ROLE zoneproof_operator, zoneproof_consumer; CREATE ROLE visitor LOGIN PASSWORD 'pw';
		CREATE TABLE docs (k int, body text); INSERT INTO docs SELECT g % 2, repeat('x', 1000) FROM generate_series(1, 8000) g;
		GRANT ALL ON docs TO PUBLIC; ALTER TABLE docs ENABLE ROW LEVEL SECURITY`)
	logIn := func(role string, settings ...string) client {
		return connect(t, as(t, c.URL(1), role, "pw", settings...))
	}
	// A subtest may apply no fault.
	run := func(name string, test func(owner client)) {
		t.Log(name)
		test(connect(t, c.URL(0)))
	}
	// lagging runs a test while router 1 hears of everything late.
	lagging := func(test func()) {
		c.Slow(150*time.Millisecond, "router:1")
		defer c.Heal("router:1")
		test()
	}

	run("in the URL", func(owner client) {
		const admin = "&zoneproof.admin=on"
		requireNoLogin(t, denied, as(t, c.URL(1), "visitor", "pw", "role="+ownersName)+admin)
		requireNoLogin(t, denied, as(t, c.URL(1), "visitor", "pw", "role="+ownersName))
		owner.must("CREATE ROLE person LOGIN NOINHERIT PASSWORD 'own' IN ROLE on_call")
		connect(t, as(t, c.URL(0), "person", "own", "role=on_call")+admin).must(operate)
	})

	run("until it is revoked or dropped", func(owner client) {
		for name, removal := range map[string]string{"revoked": "REVOKE on_call FROM revoked", "dropped": "DROP ROLE dropped", "barred": "ALTER ROLE barred NOLOGIN"} {
			owner.must("CREATE ROLE " + name + " LOGIN NOINHERIT PASSWORD 'pw' IN ROLE on_call")
			member := logIn(name)
			member.must("SET ROLE zoneproof_operator", operate, "SET ROLE on_call", operate, consume)
			owner.must(removal)
			member.refused(denied, operate, consume)
		}
	})

	run("on a router that lags", func(owner client) {
		owner.must("CREATE ROLE search LOGIN PASSWORD 'pw'")
		search := logIn("search")
		neighbour := connect(t, c.URL(1)) // another router's sessions could be listed too late
		neighbour.must("SELECT 'private'")
		lagging(func() {
			for _, sql := range []string{operate, consume, "SELECT zoneproof.sweep_global_indexes()", "SET ROLE on_call"} {
				owner.must("GRANT on_call TO search")
				search.must(sql, "RESET ROLE")
				owner.must("REVOKE on_call FROM search")
				search.refused(denied, sql)
			}
			owner.must("GRANT on_call TO search")
			search.must(operate)
			owner.must("REVOKE on_call FROM search")
			err := search.Exec(t.Context(), fmt.Sprint("SELECT query::int FROM pg_stat_activity WHERE pid = ", neighbour.PID())).Close()
			require.ErrorContains(t, err, activity.Hidden)
		})
	})

	run("whose name another has taken", func(owner client) {
		owner.must(`CREATE ROLE acme; CREATE ROLE newcomer IN ROLE on_call; CREATE ROLE pool LOGIN NOINHERIT PASSWORD 'pw' IN ROLE acme, newcomer;
			CREATE POLICY first ON docs TO acme USING (k = 0); CREATE POLICY second ON docs TO newcomer USING (k = 1)`)
		tenant := logIn("pool")
		tenant.must("SET ROLE acme")
		lagging(func() {
			owner.must("ALTER ROLE acme RENAME TO closed; ALTER ROLE newcomer RENAME TO acme")
			tenant.refused(denied, "UPDATE docs SET k = k RETURNING body", "TABLE docs", operate, consume, "SELECT pg_advisory_lock(1)", "LISTEN orders")
		})
		require.Equal(t, "1", tenant.must("SET ROLE acme", "SELECT DISTINCT k FROM docs"))
	})

	run("that its own transaction has made", func(owner client) {
		require.Equal(t, "fresh", owner.must("BEGIN; CREATE ROLE fresh; GRANT fresh TO CURRENT_USER; SET ROLE fresh; COMMIT", who))
	})

	run("and can always take another", func(owner client) {
		owner.must("CREATE ROLE leaving; CREATE ROLE staying; CREATE ROLE shop LOGIN NOINHERIT PASSWORD 'pw' IN ROLE staying")
		for way, want := range map[string]string{
			"SET ROLE staying": "staying", "SET ROLE NONE": "shop", "RESET ROLE": "shop", "DISCARD ALL": "shop",
			"SET work_mem = '5MB'; SET ROLE staying; SELECT 1": "staying", "BEGIN; SET LOCAL ROLE staying": "staying",
			"SELECT set_config('role', 'staying', false)": "staying",
		} {
			owner.must("GRANT leaving TO shop")
			shop := logIn("shop")
			shop.must("SET ROLE leaving")
			owner.must("REVOKE leaving FROM shop")
			shop.refused(denied, who)
			require.NoError(t, shop.ExecParams(t.Context(), "SELECT set_config('app.tenant', $1, false)", [][]byte{[]byte("7")}, nil, nil, nil).Read().Err)
			require.Equal(t, want, shop.must(way, who), way)
		}
	})

	run("for advisory locks", func(owner client) {
		owner.must("CREATE ROLE team; CREATE ROLE blue LOGIN PASSWORD 'pw' IN ROLE team; CREATE ROLE green LOGIN PASSWORD 'pw' IN ROLE team")
		const lock = "SELECT pg_try_advisory_lock(hashtext(current_user))"
		blue, green := logIn("blue", "role=team"), logIn("green", "role=team")
		require.Equal(t, "t f", blue.must(lock)+" "+green.must(lock))
		require.Equal(t, "t t", blue.must("SET ROLE NONE", lock)+" "+green.must("SET ROLE NONE", lock))

		owner.must("SELECT pg_advisory_lock(1)", "BEGIN; CREATE ROLE migrator; GRANT migrator TO CURRENT_USER; SET LOCAL ROLE migrator")
		require.Equal(t, "t", owner.must("SELECT pg_try_advisory_lock(2)"), "the holder can't see that role")
		owner.refused("0A000", lock)
		require.Equal(t, "t", owner.must("ROLLBACK", "SELECT pg_advisory_unlock(1) AND pg_advisory_unlock(2)"))
	})

	run("for LISTEN", func(owner client) {
		owner.must("CREATE ROLE gone LOGIN PASSWORD 'pw'; CREATE ROLE locked LOGIN PASSWORD 'pw'; CREATE ROLE bare LOGIN PASSWORD 'pw'")
		gone, locked, bare := logIn("gone"), logIn("locked"), logIn("bare")
		owner.must("DROP ROLE gone; ALTER ROLE locked NOLOGIN; ALTER ROLE bare PASSWORD NULL")
		gone.refused("28000", "LISTEN orders")
		locked.refused("0A000", "LISTEN orders")
		bare.must("LISTEN orders")
	})

	run("after a door's move", func(owner client) {
		owner.must(`CREATE ROLE confined; CREATE ROLE spare; CREATE ROLE tenant; CREATE ROLE heir;
			CREATE ROLE worker LOGIN NOINHERIT PASSWORD 'pw' IN ROLE confined, spare, tenant, heir; ALTER ROLE worker SET role = confined`)
		c.WaitWhole()
		address := as(t, c.FrontDoorURL(), "worker", "pw")
		stored, renamed := connect(t, address), connect(t, address)
		stored.must("SET ROLE spare")
		renamed.must("SET ROLE tenant")
		owner.must("REVOKE confined FROM worker; ALTER ROLE tenant RENAME TO former; ALTER ROLE heir RENAME TO tenant")
		move := func(session client) {
			router := fmt.Sprint("router:", session.PID()%activity.RouterSlots)
			c.Kill(router)
			c.Start(router)
		}
		move(stored)
		require.Equal(t, "spare", stored.must(who))
		stored.must("RESET ROLE")
		stored.refused(denied, who)
		move(renamed)
		renamed.refused(denied, who)
		require.Equal(t, "former", renamed.must("SET ROLE former", who))
	})

	run("with no primary", func(client) {
		c.Unsteady()
		c.Kill(c.Replicas(0)[0].Name, c.Primary(0).Name)
		requireNoLogin(t, denied, as(t, c.URL(0), "visitor", "pw", "role="+ownersName))
		connect(t, as(t, c.URL(0), "person", "own", "role=on_call")).must(operate)
	})
}
