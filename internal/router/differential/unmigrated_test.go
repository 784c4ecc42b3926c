package differential

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
)

func TestConstraintsAreNamedBeforeShardsMigrate(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Options{Shards: 2, Routers: 1}).Steady()
	n := numberedCluster{T: t, cluster: cluster, client: connect(t, cluster.URL(0)), keys: strings.NewReplacer()}
	n.must("CREATE TABLE orders (k int, id int PRIMARY KEY); CREATE TABLE tickets (k int, sale int)",
		"SELECT zoneproof.shard_table('orders', 'k')", "SELECT zoneproof.shard_table('tickets', 'k')",
		"ALTER TABLE tickets ADD CONSTRAINT paid FOREIGN KEY (sale) REFERENCES orders DEFERRABLE")
	for shard := range cluster.Shards() { // release 0.3.0 has no such function
		n.beneath(shard, "SET event_triggers = off; ALTER FUNCTION zoneproof.keys_named RENAME TO hidden; SELECT")
	}
	n.must("BEGIN", "SET CONSTRAINTS paid DEFERRED", "INSERT INTO tickets VALUES (1, 1)", "INSERT INTO orders VALUES (2, 1)", "COMMIT")
	n.must("BEGIN", "SET CONSTRAINTS public.paid DEFERRED", "INSERT INTO tickets VALUES (1, 2)")
	require.Equal(t, "23503", n.client.do(request{sql: "SET CONSTRAINTS paid IMMEDIATE"}).Code)
}
