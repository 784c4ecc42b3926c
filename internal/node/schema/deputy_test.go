package schema_test

import "testing"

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
