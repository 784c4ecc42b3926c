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
		CREATE AGGREGATE payroll(int) (sfunc = int4pl, stype = int); CREATE AGGREGATE heads(*) (sfunc = int8inc, stype = bigint, initcond = 0);
		ALTER FUNCTION clerks OWNER TO clerk; REVOKE ALL ON ROUTINE payroll, heads, total(wages), late, "Raise" FROM PUBLIC`)
	url := devtest.Start(t, dev.Options{Routers: 1}).Steady().URL(0)
	f := newFollow(t, source, url)

	// A lesser role's code runs with the move's rights only if the operator accepts that.
	psql(t, source, `ALTER TABLE wages ADD CHECK (plain() > 0);
		CREATE TABLE notes (id int PRIMARY KEY CHECK (id > 0), at timestamp CHECK (at < now())); ALTER TABLE notes OWNER TO clerk`)
	require.NoError(t, f.Check(t.Context()))
	psql(t, source, "CREATE INDEX ON notes (abs(id)); CREATE DOMAIN odd AS int CHECK (VALUE > plain()); ALTER DOMAIN odd OWNER TO clerk; ALTER TABLE notes ADD CHECK (id > plain())")
	require.ErrorContains(t, f.CutOver(t.Context()), "sides:\n  public.notes of clerk\n  public.odd of clerk\nReview")
	f.AcceptCode = true
	require.NoError(t, f.CutOver(t.Context()))
	require.Equal(t, "plain()\ntotal()\n", psql(t, url, `SELECT oid::regprocedure::text FROM pg_proc
		WHERE proowner = current_user::regrole AND has_function_privilege('public', oid, 'EXECUTE') ORDER BY 1`))
}
