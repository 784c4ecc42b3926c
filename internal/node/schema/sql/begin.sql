-- Runs first in every migration, founding included.

-- The files of before/ and after/ that have run, but for those of founding.
CREATE TABLE IF NOT EXISTS zoneproof.steps (name text PRIMARY KEY);

-- Each revision that the shard has had, with a digest of its files.
CREATE TABLE IF NOT EXISTS zoneproof.revisions (number integer PRIMARY KEY, digest text NOT NULL);

-- What every request needs is kept in functions that return a constant. The
-- planner folds them away, they ignore the snapshot, and replacing one
-- invalidates every plan that used it, on standbys too.
--
-- That holds only for one that is inlined: a plan keeps no record of an IMMUTABLE function that
-- it reached through another. So all are STABLE, but those that never change.

CREATE OR REPLACE FUNCTION zoneproof.define_constant(name text, value anyelement) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE format('CREATE OR REPLACE FUNCTION zoneproof.%1$I() RETURNS %2$s'
        ' %4$s PARALLEL SAFE RETURN %3$L::%2$s', name, pg_typeof(value), value,
        CASE WHEN name IN ('this_shard', 'shard_count', 'range_starts', 'own_range', 'tag_prefix') THEN 'IMMUTABLE' ELSE 'STABLE' END);
END $$;
