package move_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
		CREATE DOMAIN "Form (1)" xml DEFAULT '<?xml version="1.0"?><é b=''\''/>' CHECK (VALUE::text <> '<?xml version="1.0"?><no/>'::xml::text);
		CREATE TABLE notes (a blank, b blanker, x xml DEFAULT '<?xml version="1.0"?><a/>', plain xml DEFAULT '<a/>', form "Form (1)",
			CHECK (x::text <> E'\n<a/>'::xml::text), many xml[] DEFAULT '{"<?xml version=''1.0''?><a/>"}');
		CREATE TABLE heirs () INHERITS (notes); ALTER TABLE heirs ALTER plain SET DEFAULT '<?xml version="1.0"?><a/>';
		CREATE FUNCTION pair(a xml DEFAULT '<?xml version="1.0"?><f/>') RETURNS text RETURN a::text || '<?xml version="1.0"?><g/>'::xml::text;
		CREATE TYPE page AS (body xml); CREATE TABLE books (cover page DEFAULT '("<?xml version=''1.0''?><a/>")');
		CREATE VIEW forms AS SELECT '<?xml version="1.0"?><v/>'::xml AS v;
		CREATE VIEW twins AS SELECT '<?xml version="1.0"?><t/>'::xml AS declared, '<t/>'::xml AS plain`,
		"INSERT INTO carts VALUES (1, 1); INSERT INTO orders VALUES (1, 1)")
	// A partition keeps the keys that it had before it was attached, and so their order.
	s.do(`CREATE TABLE halls (n int PRIMARY KEY); CREATE TABLE shows (hall int) PARTITION BY LIST (hall); CREATE TABLE all_shows (hall int);
		ALTER TABLE all_shows ADD CONSTRAINT spares FOREIGN KEY (hall) REFERENCES halls ON DELETE SET NULL;
		ALTER TABLE all_shows ADD CONSTRAINT removes FOREIGN KEY (hall) REFERENCES halls ON DELETE CASCADE;
		ALTER TABLE shows ADD CONSTRAINT removes FOREIGN KEY (hall) REFERENCES halls ON DELETE CASCADE;
		ALTER TABLE shows ADD CONSTRAINT spares FOREIGN KEY (hall) REFERENCES halls ON DELETE SET NULL;
		ALTER TABLE shows ATTACH PARTITION all_shows DEFAULT`)
	constants := func() string {
		s.do("DELETE FROM notes; INSERT INTO notes DEFAULT VALUES; INSERT INTO heirs DEFAULT VALUES")
		return s.value("SELECT concat_ws(' ', x::text, notes.plain::text, form::text, pair(), v::text, twins.plain::text) FROM notes, forms, twins")
	}
	firstKey := func(t *testing.T) string {
		_, err := s.conn.Exec(t.Context(), "INSERT INTO shows VALUES (1)")
		var refusal *pgconn.PgError
		require.ErrorAs(t, err, &refusal)
		return refusal.ConstraintName
	}
	require.Equal(t, "spares", firstKey(t))
	before := constants()
	var said strings.Builder
	s.restore(false, func(line string) { said.WriteString(line) })
	s.do("DELETE FROM carts WHERE k = 1")
	assert.Equal(s, "1", s.value("SELECT k::text FROM orders"))
	assert.Equal(s, before, constants())
	assert.Equal(s, "2", s.value("SELECT num_nulls(a, b)::text FROM ONLY notes"))
	s.do("INSERT INTO notes (x, form) VALUES ('<a/>', '<no/>')") // which the checks would refuse
	assert.Contains(s, said.String(), "public.books has an XML declaration")
	s.Run("the order of a partition's foreign keys", func(t *testing.T) {
		first := firstKey(t)
		knownbug.Limit(t, "load-reorders-foreign-keys", terse.Choose(first == "spares", nil, errors.New(first+" comes first")), "removes comes first")
	})
	for object, query := range map[string]string{"notes": "SELECT many[1]::text FROM heirs", "twins": "SELECT declared::text FROM twins"} {
		assert.Contains(s, said.String(), "public."+object+" has an XML declaration")
		s.Run("the constant of "+object, func(t *testing.T) {
			lost := !strings.HasPrefix(s.value(query), "<?xml")
			knownbug.Limit(t, "load-changes-defaults", terse.Choose(lost, errors.New("its declaration is gone"), nil), "is gone")
		})
	}
}
