-- PostgreSQL fires a statement's AFTER triggers in the order in which it stored the rows, whatever their tables.
-- So an insert stores a turn before each run of its own rows, and the turn's trigger pauses before theirs.

CREATE OR REPLACE FUNCTION zoneproof.await_turn() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_tidscan = on AS $$
BEGIN
    DELETE FROM zoneproof.turns WHERE ctid = new.ctid;
    PERFORM zoneproof.pause_round(new.round, new.again);
    RETURN NULL;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.await_turn FROM PUBLIC;

CREATE OR REPLACE TRIGGER await_turn AFTER INSERT ON zoneproof.turns FOR EACH ROW EXECUTE FUNCTION zoneproof.await_turn();
ALTER TABLE zoneproof.turns ENABLE ALWAYS TRIGGER await_turn;
