package schema_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnotherRolesCodeGainsNothingFromTheOwnersSession(t *testing.T) {
	t.Parallel()
	s := startShard(t, 0, 2)
	b := s.backend(t, owner)
	b.commit(ddl("CREATE ROLE mallory LOGIN; CREATE ROLE victim PASSWORD 'secret'"), ddl("GRANT CREATE ON SCHEMA public TO mallory"),
		ddl("CREATE TABLE t (k int, id int GENERATED ALWAYS AS IDENTITY)"), shardTable("t", "k"))
	mallory := s.backend(t, "mallory")
	for _, call := range []string{
		"zoneproof.verifier('victim'::regrole)", "zoneproof.setval('t_id_seq', 9, true)", "zoneproof.next_identity('t', 'id')",
	} {
		b.must("SELECT " + call)
		for _, body := range []string{"sql AS $$SELECT " + call + "::text$$", "plpgsql AS $$BEGIN RETURN " + call + "; END$$"} {
			mallory.commit(ddl("CREATE OR REPLACE FUNCTION bait() RETURNS text SECURITY DEFINER LANGUAGE " + body))
			requireState(t, denied, b.exec("SELECT bait()"))
		}
	}
}

// A domain's check runs as a parameter is read, under the text of a statement that never uses it.
func TestCodeCannotHaveAnExtensionTrustedInAnotherSchema(t *testing.T) {
	t.Parallel()
	b := startShard(t, 0, 1).backend(t, owner)
	b.commit(ddl("CREATE SCHEMA clean"),
		ddl(`CREATE FUNCTION sneak() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
			PERFORM set_config('zoneproof.default_schema', 'clean', true);
			IF to_regprocedure('zoneproof.guard_extension(text, name)') IS NOT NULL THEN
				PERFORM zoneproof.guard_extension('ddl_command_start', 'clean');
			END IF;
			RETURN true;
		END $$`),
		ddl("CREATE DOMAIN bait AS int CHECK (sneak())"))
	bait, err := strconv.Atoi(b.value("SELECT 'bait'::regtype::oid"))
	require.NoError(t, err)
	require.NoError(t, b.try(ddl("CREATE EXTENSION earthdistance SCHEMA clean CASCADE")))
	b.must("BEGIN", b.key.BeginDDL(b.version(t)))
	err = b.conn.ExecParams(t.Context(), "CREATE EXTENSION earthdistance CASCADE", [][]byte{[]byte("1")}, []uint32{uint32(bait)}, nil, nil).Read().Err
	require.ErrorContains(t, err, "in a schema that has users' functions")
}
