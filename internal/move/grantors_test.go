package move_test

import (
	"io"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/move"
)

func loginAs(t *testing.T, router, role, password string) string {
	login, err := url.Parse(router)
	require.NoError(t, err)
	login.User = url.UserPassword(role, password)
	return login.String()
}

// grantsSQL leaves out the loader's own memberships, which it has of every role that it creates.
const grantsSQL = `
	SELECT replace(concat(name, acl), current_user, 'owner') FROM (
		SELECT relname, relacl FROM pg_class WHERE relnamespace = 'back'::regnamespace
		UNION ALL SELECT attname, attacl FROM pg_attribute WHERE attrelid = 'back.own'::regclass AND attacl IS NOT NULL
		UNION ALL SELECT proname, proacl FROM pg_proc WHERE pronamespace = 'back'::regnamespace
		UNION ALL SELECT nspname, nspacl FROM pg_namespace WHERE nspname = 'back') AS objects (name, acl)
	UNION ALL SELECT replace(concat_ws(' ', roleid::regrole, member::regrole, grantor::regrole, admin_option, inherit_option, set_option), current_user, 'owner')
	FROM pg_auth_members WHERE roleid = 'crew'::regrole AND pg_get_userbyid(member) <> current_user`

func (s site) passedOnGrants() {
	const databaseSQL = "SELECT item::text FROM pg_database, unnest(datacl) item"
	// Each grantor sorts after its grantee. The agent is an owner too, and older than the keeper, whose table it may grant.
	const roles = `agent, keeper, "zoe's", crew, guest`
	s.do(`CREATE ROLE agent LOGIN PASSWORD 'p'; CREATE ROLE keeper; CREATE ROLE "zoe's" LOGIN PASSWORD 'p'; CREATE ROLE crew; CREATE ROLE guest`,
		`GRANT agent, keeper TO CURRENT_USER; CREATE SCHEMA back; GRANT ALL ON SCHEMA back TO agent, keeper`,
		`CREATE TABLE back.own (k int, v int); SELECT zoneproof.shard_table('back.own', 'k'); CREATE FUNCTION back.f() RETURNS int RETURN 1`,
		`CREATE TABLE back.agents (); ALTER TABLE back.agents OWNER TO agent; CREATE TABLE back.kept (); ALTER TABLE back.kept OWNER TO keeper`,
		`GRANT SELECT ON back.kept TO agent WITH GRANT OPTION; REVOKE agent FROM CURRENT_USER; GRANT SELECT ON back.kept TO guest; GRANT agent TO CURRENT_USER`,
		`GRANT SELECT, UPDATE (v) ON back.own TO "zoe's" WITH GRANT OPTION; GRANT EXECUTE ON FUNCTION back.f TO "zoe's" WITH GRANT OPTION`,
		`GRANT USAGE ON SCHEMA back TO "zoe's" WITH GRANT OPTION; GRANT CREATE ON DATABASE zoneproof TO "zoe's" WITH GRANT OPTION`,
		`GRANT crew TO "zoe's" WITH ADMIN OPTION`)
	pass := func(from, to string) {
		psql(s, loginAs(s.T, s.url, from, "p"), strings.ReplaceAll(`
			GRANT SELECT, UPDATE (v) ON back.own TO them WITH GRANT OPTION; GRANT EXECUTE ON FUNCTION back.f TO them WITH GRANT OPTION;
			GRANT USAGE ON SCHEMA back TO them WITH GRANT OPTION; GRANT CREATE ON DATABASE zoneproof TO them WITH GRANT OPTION;
			GRANT crew TO them WITH ADMIN OPTION, SET false`, "them", to))
	}
	pass("zoe's", "agent")
	pass("agent", "guest")
	grants, database := texts(s.T, s.conn, grantsSQL), s.value(databaseSQL)
	require.Contains(s, strings.Join(grants, " "), "guest=r*/agent")
	require.Contains(s, strings.Join(grants, " "), "guest=r/keeper")

	dump := dumped(s.T, move.Dump{URL: s.url})
	forget := func() {
		s.do(`DROP SCHEMA back CASCADE; REVOKE CREATE ON DATABASE zoneproof FROM "zoe's" CASCADE`, `REVOKE crew FROM "zoe's" CASCADE`, "DROP ROLE "+roles)
	}
	forget()
	if s.do("DROP SCHEMA public"); !strings.Contains(dump, "CREATE SCHEMA public") {
		s.do("CREATE SCHEMA public")
	}
	require.NoError(s, move.Load{URL: s.url, Dump: strings.NewReader(dump), Progress: io.Discard}.Run(s.Context()))
	require.Equal(s, grants, texts(s.T, s.conn, grantsSQL))
	require.Equal(s, database, s.value(databaseSQL))

	// The block lends nobody a role that it isn't a member of.
	_, err := open(s.T, loginAs(s.T, s.url, "agent", "p")).Exec(s.Context(),
		"DO 'BEGIN SET LOCAL ROLE keeper; GRANT ALL ON back.kept TO agent; SET LOCAL ROLE NONE; END'")
	require.ErrorContains(s, err, "42501")
	forget()

	stock := single(s, "DROP SCHEMA public")
	if !strings.Contains(dump, "CREATE SCHEMA public") {
		psql(s, stock, "CREATE SCHEMA public")
	}
	psql(s, stock, dump)
	require.Equal(s, grants, texts(s.T, open(s.T, stock), grantsSQL))
}
