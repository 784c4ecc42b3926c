package differential

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// hearing is a session that keeps its notifications.
type hearing struct {
	client
	heard []*pgconn.Notification
}

func hear(t *testing.T, url string) *hearing {
	h := new(hearing)
	config, err := pgconn.ParseConfig(url)
	require.NoError(t, err)
	config.OnNotification = func(_ *pgconn.PgConn, n *pgconn.Notification) { h.heard = append(h.heard, n) }
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	h.client = client{t, conn}
	return h
}

// until returns what came before a notification from each of two shards. They are sorted by channel, since each here keeps to one shard.
func (h *hearing) until(speaker client, keys *strings.Replacer) (heard []string) {
	h.must("LISTEN fence")
	speaker.must(keys.Replace("INSERT INTO said VALUES (KA, 'fence', 'a'), (KB, 'fence', 'b')"))
	ctx, cancel := context.WithTimeout(h.t.Context(), time.Minute)
	defer cancel()
	isFence := func(n *pgconn.Notification) bool { return n.Channel == "fence" }
	for len(h.heard)-len(slices.DeleteFunc(slices.Clone(h.heard), isFence)) < 2 {
		require.NoError(h.t, h.conn.WaitForNotification(ctx))
	}
	slices.SortStableFunc(h.heard, func(a, b *pgconn.Notification) int { return strings.Compare(a.Channel, b.Channel) })
	from := map[uint32]string{h.conn.PID(): "itself", speaker.conn.PID(): "the speaker"}
	for _, n := range h.heard {
		heard = append(heard, fmt.Sprintf("%s: %q from %s", n.Channel, n.Payload, from[n.PID]))
	}
	h.heard = nil
	return slices.DeleteFunc(heard, func(line string) bool { return strings.HasPrefix(line, "fence") && strings.HasSuffix(line, "speaker") })
}

// Each script has statements of the listener, after an L, and of another session.
var notificationScripts = []string{
	`NOTIFY a, 'early' | L LISTEN a | NOTIFY a | NOTIFY a, 'it''s' | NOTIFY other | L NOTIFY a, 'own' | SELECT pg_notify('a', NULL)`,
	`L LISTEN "A b" | NOTIFY "A b", E'é\n"\\' | SELECT pg_notify('A b', repeat('x', 7999)) | SELECT pg_notify('a b', '')`,
	`SELECT pg_notify('', '') | SELECT pg_notify(NULL, '') | SELECT pg_notify(repeat('x', 64), '') | SELECT pg_notify('a', repeat('x', 8000))`,
	`L LISTEN a | BEGIN | NOTIFY a, '1' | NOTIFY a, '2' | NOTIFY a, '1' | SAVEPOINT s | NOTIFY a, '3' | ROLLBACK TO s | COMMIT | NOTIFY a, '1'`,
	`L LISTEN a | BEGIN | NOTIFY a, '1' | ROLLBACK | NOTIFY a, '2'; SELECT 1 / 0 | BEGIN ISOLATION LEVEL SERIALIZABLE; NOTIFY a, '3'; COMMIT`,
	`L BEGIN | L LISTEN a | L ROLLBACK | L LISTEN b; SELECT 1 / 0 | L BEGIN; LISTEN c; SAVEPOINT s; LISTEN d; UNLISTEN c; ROLLBACK TO s; COMMIT |
		NOTIFY a; NOTIFY b; NOTIFY c; NOTIFY d`,
	`L LISTEN a; LISTEN b; LISTEN b | L UNLISTEN a | L BEGIN; UNLISTEN *; ROLLBACK | NOTIFY a; NOTIFY b`,
	`L LISTEN a | L DISCARD ALL | NOTIFY a | L LISTEN c | NOTIFY b, 'early' | L LISTEN b; NOTIFY b, 'same transaction'`,
	`L LISTEN a; LISTEN b | BEGIN | INSERT INTO said VALUES (KB, 'b', '1') | NOTIFY a, '1' | INSERT INTO said VALUES (KA, 'a', '2') | COMMIT`,
	`L LISTEN b | BEGIN | INSERT INTO said VALUES (KB, 'b', 'open') | L LISTEN a | INSERT INTO said VALUES (KB, 'a', 'open') | COMMIT`,
	`L LISTEN b | SELECT pg_notify('b', k::text) FROM said WHERE k = KB LIMIT 1 | SELECT pg_advisory_lock(1) |
		INSERT INTO said VALUES (KB, 'b', 'locked') | SELECT pg_advisory_unlock(1)`,
	`L LISTEN a | SELECT ring() | DO $$ BEGIN PERFORM pg_notify('a', 'block'); EXECUTE 'SELECT pg_' || 'notify(''a'', ''dynamic'')'; END $$`,
	`L LISTEN a | DO $$ BEGIN CREATE TABLE made (); PERFORM pg_notify('a', 'made'), ring(); DROP TABLE made; END $$ | TRUNCATE said`,
	`L LISTEN a; LISTEN b | BEGIN | TRUNCATE said | INSERT INTO said VALUES (KB, 'b', 'after DDL') | COMMIT`,
	`L LISTEN a | L BEGIN | SELECT count(pg_notify('a', g || repeat('x', 500))) FROM generate_series(1, 6000) g | L SELECT pg_sleep(0.5) | L COMMIT`,
}

func TestNotifications(t *testing.T) {
	t.Parallel()
	s := startServers(t, 2)
	w := s.twins(t, "public")
	keys := keysApart(w.cluster)
	w.create(`CREATE TABLE said (k int, channel text, payload text);
		CREATE FUNCTION say() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify(NEW.channel, NEW.payload); RETURN NULL; END $$;
		CREATE FUNCTION ring() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN NOTIFY A; IF true THEN notify "a", 'it''s'; END IF; RETURN FOUND; END $$;
		CREATE FUNCTION mourn() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NOTIFY a, 'emptied'; RETURN NULL; END $$;
		CREATE TRIGGER mourn AFTER TRUNCATE ON said EXECUTE FUNCTION mourn();
		CREATE TRIGGER say AFTER INSERT ON said FOR EACH ROW EXECUTE FUNCTION say()`, "said")
	for _, script := range notificationScripts {
		for _, extended := range slices.Compact([]bool{false, !strings.Contains(script, "BEGIN")}) { // a block would keep each request's portal
			run := func(url string, speaker client) (answers []answer, heard []string) {
				listener := hear(t, url)
				defer func() { _ = listener.conn.Close(t.Context()) }()
				for step := range strings.SplitSeq(keys.Replace(script), " |") {
					sql, listens := strings.CutPrefix(strings.TrimSpace(step), "L ")
					a := map[bool]client{true: listener.client, false: speaker}[listens].do(request{sql: sql, extended: extended && !strings.Contains(sql, "; ")})
					a.err, a.Messages = nil, slices.DeleteFunc(a.Messages, func(m string) bool { return strings.Contains(m, "Notification") })
					answers = append(answers, a)
				}
				return answers, listener.until(speaker, keys)
			}
			wantAnswers, want := run(s.stockURL, w.stock)
			answers, heard := run(s.URL(0), w.cluster)
			assert.Equal(t, wantAnswers, answers, script)
			assert.Equal(t, want, heard, script)
		}
	}
	testIdleListeners(t, s.stockURL)
	testIdleListeners(t, s.URL(0))
	w.cluster.refused("ALTER TABLE said ADD rung bool DEFAULT ring()", "DO 'BEGIN ALTER TABLE said ADD rung bool DEFAULT ring(); END'")
	w.cluster.refused("DO 'BEGIN NOTIFY a; END'", "DO 'BEGIN LISTEN a; END'", "DO $$ BEGIN EXECUTE 'NOTI' || 'FY a'; END $$",
		"BEGIN READ ONLY; NOTIFY a", "SELECT pg_notify(channel, payload) FROM said")
	w.cluster.must("ROLLBACK; LISTEN a")
	w.cluster.must(`CREATE EXTENSION tcn; CREATE TABLE noted (id int PRIMARY KEY);
		CREATE TRIGGER note AFTER INSERT ON noted FOR EACH ROW EXECUTE FUNCTION triggered_change_notification()`)
	w.cluster.refused("INSERT INTO noted VALUES (1)", "COPY noted FROM STDIN", "DO $$ BEGIN EXECUTE 'INSERT INTO no' || 'ted VALUES (1)'; END $$")
	w.cluster.refused("SELECT pg_listening_channels()")
}
