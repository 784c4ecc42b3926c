package vouch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
)

func TestNoKeyIsGivenAgainAfterAVouch(t *testing.T) {
	const sale = "INSERT INTO orders (who) VALUES ('someone')"
	c := startCluster(t, 2)
	c.await("CREATE TABLE IF NOT EXISTS orders (k bigserial, who text)")
	c.await("SELECT zoneproof.shard_table('orders', 'k')")
	sell := func(c *cluster) {
		for range 10 {
			c.await(sale)
		}
	}
	c.vouchPast("zoneproof.placements WHERE key IS NOT NULL AND relid = to_regclass('public.orders')", sell)
	sell(c)
	var doubled int
	require.NoError(t, c.Connect(0).QueryRow(t.Context(), "SELECT count(*) - count(DISTINCT k) FROM orders").Scan(&doubled))
	var err error
	if doubled > 0 {
		err = fmt.Errorf("%d keys were given twice", doubled)
	}
	knownbug.Expect(t, "bug-vouch-sets-sequences-back", err)
}
