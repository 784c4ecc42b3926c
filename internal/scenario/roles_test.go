package scenario

import (
	"net/url"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

func TestASessionStaysWithItsRole(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2})
	owner := s.near(s.p)
	urlOf := func(role string) string {
		login, err := url.Parse(s.URL(routerIn(s.p.Zone)))
		require.NoError(t, err)
		login.User = url.UserPassword(role, "secret")
		return login.String()
	}
	logIn := func(role string) *client {
		conn, err := pgconn.Connect(t.Context(), urlOf(role))
		require.NoError(t, err)
		t.Cleanup(func() { hangUp(conn) })
		return &client{t, conn}
	}
	const consume, operate, denied = "SELECT * FROM zoneproof.changes(0, NULL)", "SELECT zoneproof.status()", "42501"
	create := func(role string) string { return "CREATE ROLE " + role + " LOGIN PASSWORD 'secret';" }
	empower := func(role string) string {
		return "GRANT zoneproof_consumer, zoneproof_operator TO " + role + "; GRANT ALL ON t TO " + role + ";"
	}

	owner.must(create("ann") + create("bob") + create("cat") + create("dan") + create("eve"))
	dropped, renamed, swapped := logIn("ann"), logIn("bob"), logIn("cat")
	owner.must("DROP ROLE ann")
	owner.must(create("ann") + empower("ann"))
	for _, sql := range []string{readSQL(1), "TABLE t", consume, operate} {
		require.Equal(t, "28000", dropped.do(sql).code(), sql)
		logIn("ann").must(sql)
	}

	owner.must("ALTER ROLE bob RENAME TO robert;" + create("bob") + empower("bob"))
	require.Equal(t, "robert", renamed.must("SELECT current_user"))
	for _, sql := range []string{readSQL(1), consume, operate} {
		require.Equal(t, denied, renamed.do(sql).code(), sql)
	}
	owner.must("ALTER ROLE cat RENAME TO spare; ALTER ROLE robert RENAME TO cat; ALTER ROLE spare RENAME TO robert;" + empower("robert"))
	require.Equal(t, "cat", renamed.must("SELECT current_user"))
	require.Equal(t, "robert", swapped.must("SELECT current_user"))
	swapped.must(operate)

	member := logIn("dan")
	for options, code := range map[string]string{
		"INHERIT FALSE, SET FALSE": denied, "ADMIN TRUE, INHERIT FALSE, SET FALSE": denied,
		"INHERIT TRUE, SET FALSE": succeeded, "INHERIT FALSE, SET TRUE": succeeded,
	} {
		owner.must("GRANT zoneproof_consumer, zoneproof_operator TO dan WITH " + options)
		require.Equal(t, code, member.do(consume).code(), options)
		require.Equal(t, code, member.do(operate).code(), options)
	}

	owner.must(empower("eve"))
	barred := logIn("eve")
	owner.must("REVOKE CONNECT ON DATABASE zoneproof FROM PUBLIC")
	require.Equal(t, denied, barred.do(consume).code())
	require.Equal(t, denied, barred.do(operate).code())
	_, err := pgconn.Connect(t.Context(), urlOf("eve"))
	require.Equal(t, denied, answer{err: err}.code())
}
