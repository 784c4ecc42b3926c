package access

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
)

func TestALoginIsJudgedByTheLatestCatalog(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Shards: 1, FrontDoor: true}).Steady()
	owner := connect(t, c.URL(0))
	owner.must("CREATE ROLE shop LOGIN PASSWORD 'first'; CREATE ROLE clerk LOGIN PASSWORD 'old' IN ROLE zoneproof_operator; CREATE TABLE orders (id int); GRANT ALL ON orders TO PUBLIC")

	t.Log("on a router that hears of everything late")
	c.Slow(150*time.Millisecond, "router:1")
	owner.must("ALTER ROLE shop PASSWORD 'second'")
	requireNoLogin(t, "28P01", as(t, c.URL(1), "shop", "first"))
	owner.must("ALTER ROLE shop PASSWORD 'pw'")
	connect(t, as(t, c.URL(1), "shop", "pw"))
	owner.must("ALTER ROLE shop SET default_transaction_read_only = on")
	connect(t, as(t, c.URL(1), "shop", "pw")).refused("25006", "INSERT INTO orders VALUES (1)")
	c.Heal("router:1")

	t.Log("on one that has missed a change, and returns while there is no primary")
	c.Kill("router:1", "router:2")
	owner.must("ALTER ROLE clerk PASSWORD 'new'", "ALTER ROLE shop RESET ALL", "ALTER ROLE shop SET work_mem = '5MB'")
	c.Unsteady()
	c.Kill("router:0", "node:0a", "node:0b", "node:0c")
	c.Start("router:1", "node:0a")
	await := func(address string) (admitted client) {
		require.Eventually(t, func() bool {
			admitted, _ = try(t, address)
			return admitted.PgConn != nil
		}, time.Minute, 50*time.Millisecond)
		return admitted
	}
	const admin = "&zoneproof.admin=on"
	command, clerk := await(as(t, c.URL(1), "clerk", "old")+admin), await(as(t, c.URL(1), "clerk", "old"))
	shop, invalid := await(as(t, c.URL(1), "shop", "pw", "row_security=false")), await(as(t, c.URL(1), "shop", "pw", "work_mem=much"))
	moved := await(as(t, c.FrontDoorURL(), "shop", "pw"))
	command.must(operate)
	clerk.must(operate)
	shop.must("SET zoneproof.idle_lock_timeout = '7s'")
	requireNoLogin(t, "57P03", as(t, c.URL(1), "clerk", "new"))

	c.Start("node:0b", "node:0c", "router:0", "router:2")
	for router := range 3 {
		c.AwaitWritable(router, 0)
	}
	command.refused("28000", operate)
	clerk.refused("28000", "TABLE orders")
	invalid.refused("22023", "TABLE orders")
	require.Equal(t, "5MB off", shop.must("INSERT INTO orders VALUES (1)", "SELECT unnest(ARRAY[current_setting('work_mem'), current_setting('row_security')])"))
	require.Equal(t, "7s", shop.must("SHOW zoneproof.idle_lock_timeout"))
	c.Kill("router:1")
	require.Equal(t, "5MB", moved.must("INSERT INTO orders VALUES (2)", "RESET ALL", "SHOW work_mem"))
}
