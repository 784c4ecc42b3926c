package move_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/terse"
)

func TestADumpKeepsWhatItsTextLeavesOut(t *testing.T) {
	t.Parallel()
	url := devtest.Start(t, dev.Options{Shards: 2, Routers: 1}).Steady().URL(0)
	s := site{t, url, open(t, url)}
	s.do(`CREATE TABLE carts (k int, id int, PRIMARY KEY (k, id)); CREATE TABLE orders (k int, cart int);
		SELECT zoneproof.shard_table('carts', 'k'); SELECT zoneproof.shard_table('orders', 'k');
		ALTER TABLE orders ADD CONSTRAINT spares FOREIGN KEY (k, cart) REFERENCES carts ON DELETE SET NULL (cart);
		ALTER TABLE orders ADD CONSTRAINT removes FOREIGN KEY (k, cart) REFERENCES carts ON DELETE CASCADE; COMMENT ON CONSTRAINT removes ON orders IS 'late';
		CREATE DOMAIN seven int DEFAULT 7; CREATE DOMAIN blank seven; ALTER DOMAIN blank DROP DEFAULT; CREATE DOMAIN blanker blank;
		CREATE TABLE notes (a blank, b blanker, x xml DEFAULT '<?xml version="1.0"?><a/>')`,
		"INSERT INTO carts VALUES (1, 1); INSERT INTO orders VALUES (1, 1)")
	var said strings.Builder
	s.restore(false, func(line string) { said.WriteString(line) })
	s.do("DELETE FROM carts WHERE k = 1", "INSERT INTO notes DEFAULT VALUES")
	assert.Equal(s, "1", s.value("SELECT k::text FROM orders"))
	assert.Equal(s, "2", s.value("SELECT num_nulls(a, b)::text FROM notes"))
	assert.Contains(s, said.String(), "for public.notes.x has an XML declaration")
	s.Run("an XML constant", func(t *testing.T) {
		lost := s.value("SELECT x::text FROM notes") == "<a/>"
		knownbug.Expect(t, "load-changes-defaults", terse.Choose(lost, errors.New("its declaration is gone"), nil), "is gone")
	})
}
