package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

// startShop adds the tables of an ordinary application.
func startShop(t *testing.T, maxBackends int) *node {
	n := startNode(t, maxBackends)
	n.ddl("CREATE TABLE stock (k int PRIMARY KEY, n bigint, day date)",
		"CREATE TABLE orders (id serial UNIQUE, receipt int GENERATED ALWAYS AS IDENTITY, ticket uuid DEFAULT gen_random_uuid(), k int REFERENCES stock)",
		"CREATE TABLE lines (id int REFERENCES orders (id) ON UPDATE CASCADE)",
		"CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.day := date '01/02/2030'; RETURN NEW; END$$",
		"CREATE TRIGGER touch BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION touch()")
	n.awaitJudge()
	n.must(write("INSERT INTO stock VALUES (1, 0)"))
	return n
}

func order() []wire.Step { return flagged(wire.Draws, write("INSERT INTO orders (k) VALUES (1)")) }

func sell() []wire.Step { return write("UPDATE stock SET n = n - 1 RETURNING extract(month FROM day)") }

func TestAnOrdinaryCheckoutNeedsNoReset(t *testing.T) {
	n := startShop(t, 3)
	since, x := n.must(query("SELECT 1")).Durable, n.begin(block)
	x.do(wire.Stay, order())
	x.do(wire.Stay, sell())
	pid := n.value("SELECT pid FROM pg_stat_activity WHERE state = 'idle in transaction' AND usename = 'app'")
	x.do(wire.Commit)
	require.Equal(t, "COMMIT", n.value("SELECT query FROM pg_stat_activity WHERE pid = "+pid))
	require.Equal(t, wire.Applied, n.call(wire.Call{Resolve: &wire.Resolve{Tag: x.tag, Since: since}}).Fate)
}

func TestATameDrawIsHiddenFromTheNextClient(t *testing.T) {
	n := startShop(t, 1)
	for _, end := range []wire.End{wire.Commit, wire.Rollback} {
		n.begin().do(end, order())
		n.begin().send(wire.Commit, query("SELECT lastval()")).expectError("0A000")

		x := n.begin(block)
		x.do(wire.Stay, write("INSERT INTO orders (id) VALUES (-1) ON CONFLICT DO NOTHING"))
		x.do(wire.Stay, query("SELECT receipt FROM orders")) // it passes the gate
		x.do(end)
		n.begin().send(wire.Commit, query("SELECT currval('orders_receipt_seq')")).expectError("0A000")
	}
	x := n.begin(block)
	drawn := x.do(wire.Stay, write("INSERT INTO orders DEFAULT VALUES RETURNING id")).rows
	require.Equal(t, drawn, x.do(wire.Commit, query("SELECT currval('orders_id_seq')")).rows, "its own transaction keeps it")
}

func TestATameTriggerReadsItsLiteralsUnderEachClientsSettings(t *testing.T) {
	n := startShop(t, 1)
	for range 2 {
		require.Equal(t, []string{"1"}, n.begin().do(wire.Commit, sell()).rows)
		require.Equal(t, []string{"2"}, n.begin(settings("datestyle", "ISO, DMY")).do(wire.Commit, sell()).rows)
	}
}

func TestOnlyWhatCanShowADrawWaitsForIt(t *testing.T) {
	n := startShop(t, 3)
	n.must(order(), write("INSERT INTO lines SELECT id FROM orders"))
	for name, c := range map[string]struct{ moves, shows []wire.Step }{
		"its table":    {nil, query("SELECT id FROM orders")},
		"its sequence": {nil, query("SELECT last_value FROM orders_id_seq")},
		"a catalog":    {nil, query("SELECT last_value FROM pg_sequences")},
		"a copy":       {write("UPDATE t SET n = (SELECT max(id) FROM orders)"), increment(1)},
		"a cascade":    {write("UPDATE orders SET id = DEFAULT"), query("SELECT id FROM lines")},
		"a setting":    {write("UPDATE t SET n = length(set_config('a.b', lastval()::text, true))"), query("SELECT current_setting('a.b')")},
		"a portal":     {[]wire.Step{{Op: wire.Bind, Portal: "p", SQL: "SELECT id FROM orders", Values: make([]byte, 6)}}, []wire.Step{{Op: wire.Execute, Portal: "p"}}},
	} {
		n.must(query("SELECT setval('orders_id_seq', nextval('orders_id_seq'))")) // so the next value is not yet logged
		n.seat.shutGate()
		x := n.begin(block)
		x.do(wire.Stay, order())
		require.NotEmpty(t, x.do(wire.Stay, sell()).rows, name)
		if c.moves != nil {
			x.do(wire.Stay, c.moves)
		}
		x.send(wire.Stay, c.shows)
		requireSilence(t, x.inbox)
		n.seat.openGate()
		require.NotEmpty(t, x.expect(wire.Done).rows, name)
		x.do(wire.Rollback)
	}
}
