package follow

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
)

func TestAMoveKeepsTheOrderOfForeignKeysAndChangesNoConstant(t *testing.T) {
	t.Parallel()
	source := startStock(t).URL
	psql(t, source, `CREATE TABLE carts (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY, cart int, x xml DEFAULT '<?xml version="1.0"?><a/>');
		ALTER TABLE orders ADD CONSTRAINT spares FOREIGN KEY (cart) REFERENCES carts ON DELETE SET NULL;
		ALTER TABLE orders ADD CONSTRAINT removes FOREIGN KEY (cart) REFERENCES carts ON DELETE CASCADE;
		INSERT INTO carts VALUES (1); INSERT INTO orders VALUES (1, 1)`)
	url := devtest.Start(t, dev.Options{Routers: 1}).Steady().URL(0)
	f := newFollow(t, source, url)
	assert.ErrorContains(t, f.Check(t.Context()), "only on the source, the default value for public.orders.x has an XML declaration")
	psql(t, source, `ALTER TABLE orders ALTER x SET DEFAULT '<?xml version="1.0"?><a/>'::text::xml`)
	require.NoError(t, f.CutOver(t.Context()))
	psql(t, url, "DELETE FROM carts; INSERT INTO orders VALUES (2)")
	require.Equal(t, "2\n", psql(t, url, "SELECT count(*) FROM orders WHERE x::text LIKE '<?xml%'"))
}
