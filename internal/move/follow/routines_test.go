package follow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
)

func TestNoRoutineGainsCallersOrLendsThemMore(t *testing.T) {
	t.Parallel()
	source := startStock(t).URL
	psql(t, source, `CREATE ROLE clerk; CREATE TABLE wages (id int PRIMARY KEY, pay int);
		CREATE FUNCTION plain() RETURNS int RETURN 1;
		CREATE FUNCTION total() RETURNS bigint SECURITY DEFINER RETURN (SELECT sum(pay) FROM wages);
		CREATE FUNCTION total(wages) RETURNS int SECURITY DEFINER RETURN (SELECT pay FROM wages WHERE id = $1.id);
		CREATE FUNCTION late() RETURNS int RETURN (SELECT pay FROM wages GROUP BY id);
		CREATE PROCEDURE "Raise"(by int, OUT done bool) LANGUAGE sql SECURITY DEFINER AS 'UPDATE wages SET pay = pay + by RETURNING true';
		CREATE FUNCTION clerks() RETURNS name SECURITY DEFINER RETURN current_user;
		ALTER FUNCTION clerks OWNER TO clerk; REVOKE ALL ON ROUTINE total(wages), late, "Raise" FROM PUBLIC`)
	url := devtest.Start(t, dev.Options{Routers: 1}).Steady().URL(0)
	require.NoError(t, newFollow(t, source, url).CutOver(t.Context()))
	require.Equal(t, "plain()\ntotal()\n", psql(t, url, `SELECT oid::regprocedure::text FROM pg_proc
		WHERE proowner = current_user::regrole AND has_function_privilege('public', oid, 'EXECUTE') ORDER BY 1`))
}
