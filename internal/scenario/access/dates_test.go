package access

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
)

func TestSetRoleMeansTheRoleThatHasTheNameThen(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Shards: 1}).Steady()
	owner, tenant := connect(t, c.URL(0)), connect(t, c.URL(0))
	owner.must("CREATE ROLE acme; CREATE ROLE newcomer; CREATE ROLE shop; GRANT acme, newcomer, shop TO CURRENT_USER")
	tenant.refused("22023", "SET ROLE ''")

	t.Log("DDL that is undone makes no version")
	tenant.must("BEGIN", "SAVEPOINT s", "CREATE TABLE undone ()", "ROLLBACK TO s", "SET ROLE acme", "COMMIT")
	owner.must("ALTER ROLE acme RENAME TO closed; ALTER ROLE newcomer RENAME TO acme")
	tenant.refused(denied, who)

	t.Log("DDL that is kept does")
	const remake = "DROP ROLE shop; CREATE ROLE shop; GRANT shop TO CURRENT_USER"
	require.Equal(t, "shop", tenant.must("RESET ROLE", "BEGIN", remake, "SAVEPOINT s", "CREATE TABLE undone ()", "ROLLBACK TO s", "SET ROLE shop", "COMMIT", who))

	late := connect(t, c.URL(1))
	c.Slow(150*time.Millisecond, "router:1")
	defer c.Heal("router:1")
	t.Run("on a router that lags", func(t *testing.T) {
		var err error
		for try := 0; try < 30 && err == nil; try++ { // the news of the DDL may still come first
			owner.must(remake)
			late.must("BEGIN; SET LOCAL ROLE shop")
			err = late.Exec(t.Context(), who).Close()
			late.must("ROLLBACK")
		}
		knownbug.Expect(t, "router-believes-a-role", err, denied)
	})
}
