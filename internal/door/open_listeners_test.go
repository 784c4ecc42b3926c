package door_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/door/protocol"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/mover"
)

// The parts take turns on a cluster that begins with one shard.
func TestMovedListenersAndConsumers(t *testing.T) {
	t.Parallel()
	r := newRig(t, devtest.Start(t, dev.Options{Shards: 1, Routers: 1}).Steady()) // so the door has one link, also after the topology has changed
	t.Run("a channel's past", func(t *testing.T) { testMovedListenerSkipsThePast(t, r) })
	t.Run("a consumer's snapshot", func(t *testing.T) { testSnapshotStaysOnItsRouter(t, r) })
	testMovedListenerHearsANewShard(t, r)
	testListenKeepsItsTimeout(t, r)
}

// hears sends a query, and compares the payloads that come from then on, up to the last that is wanted.
func (c client) hears(sql string, want ...string) error {
	c.send(simple(sql))
	require.NoError(c.t, c.Conn().SetReadDeadline(time.Now().Add(time.Minute)))
	var heard []string
	for !slices.Contains(heard, want[len(want)-1]) {
		message, err := c.Frontend().Receive()
		if err != nil {
			return err
		}
		if notification, ok := message.(*pgproto3.NotificationResponse); ok {
			heard = append(heard, notification.Payload)
		}
	}
	if !slices.Equal(heard, want) {
		return fmt.Errorf("it heard %v", heard)
	}
	return nil
}

func testMovedListenerSkipsThePast(t *testing.T, r *rig) {
	listener, speaker := r.connect(t, r.url), r.connect(t, r.URL(0))
	require.Equal(t, "LISTEN [I]", listener.ask("LISTEN seats"))
	require.Equal(t, "BEGIN [T]", listener.ask("BEGIN")) // from here on the door learns no later position
	require.Equal(t, "NOTIFY [I]", speaker.ask("NOTIFY prices, 'before'"))
	require.Equal(t, "LISTEN COMMIT [T]", listener.ask("LISTEN prices; COMMIT AND CHAIN"))
	r.move()
	require.Equal(t, "NOTIFY [I]", speaker.ask("NOTIFY prices, 'after'"))
	require.NoError(t, listener.hears("ROLLBACK", "after"))
}

// A door moves a session whose bookmark is free whenever it balances its routers.
func testSnapshotStaysOnItsRouter(t *testing.T, r *rig) {
	c := r.connect(t, r.url)
	c.ask("CREATE TABLE wide (k int PRIMARY KEY, v text); INSERT INTO wide SELECT generate_series(1, 10000), repeat('x', 1000)")
	var free atomic.Bool
	r.loseWhen(func(out *protocol.Output) bool {
		free.Store(out.Cost == protocol.Free)
		return false
	})
	defer r.trap.Store(nil)
	fetch := func(position string) *pgconn.Result {
		return c.ExecParams(t.Context(), "SELECT * FROM zoneproof.changes(0, $1, 'moves')", [][]byte{[]byte(position)}, nil, nil, nil).Read()
	}
	first := fetch("snapshot")
	require.NoError(t, first.Err)
	require.Eventually(t, free.Load, time.Minute, time.Millisecond, "if its bookmark now has a cost, make this an ordinary test")
	r.move()
	knownbug.Expect(t, "doors-balancing-breaks-a-snapshot", fetch(string(first.Rows[0][0])).Err, "55000")
}

func testMovedListenerHearsANewShard(t *testing.T, r *rig) {
	listener, speaker, router := r.connect(t, r.url), r.connect(t, r.URL(0)), admin.Remote(r.URL(0))
	speaker.ask(`CREATE TABLE orders (k bigint, note text); SELECT zoneproof.shard_table('orders', 'k');
		CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('orders', NEW.note); RETURN NULL; END $$;
		CREATE TRIGGER tell AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION tell()`)
	require.Equal(t, "LISTEN [I]", listener.ask("LISTEN orders"))
	require.Equal(t, "BEGIN [T]", listener.ask("BEGIN"))

	r.StartShard()
	require.NoError(t, router.Join(t.Context(), 1, admin.Joining{MaxHold: "5s"}))
	report, err := router.Move(t.Context(), "isolate('orders', 42, 1, max_hold => '5s')")
	require.NoError(t, err)
	move, err := router.Follow(t.Context(), report.Moves[0], func(mover.Status) {})
	require.NoError(t, err)
	require.True(t, move.Complete(), "%s", move)

	witness := r.connect(t, r.URL(0))
	require.Equal(t, "LISTEN [I]", witness.ask("LISTEN orders"))
	require.NoError(t, witness.hears("INSERT INTO orders VALUES (42, 'first')", "first"))
	for _, node := range []string{"node:1a", "node:1b", "node:1c"} { // whichever the router asks has restarted
		r.WaitWhole()
		r.Kill(node)
		r.Start(node)
	}
	r.WaitWhole()
	r.Steady()
	r.AwaitWritable(0, 1)
	r.move()
	require.Equal(t, "INSERT 0 1 [I]", speaker.ask("INSERT INTO orders VALUES (42, 'second')"))
	require.NoError(t, listener.hears("ROLLBACK", "first", "second"))
}

func testListenKeepsItsTimeout(t *testing.T, r *rig) {
	c := r.connect(t, r.URL(0))
	require.Equal(t, "SET [I]", c.ask("SET statement_timeout = '500ms'"))
	r.Kill("node:1a", "node:1b", "node:1c")
	require.Equal(t, "57014 [I]", c.ask("LISTEN sold"))
}
