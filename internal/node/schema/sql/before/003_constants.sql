-- Earlier revisions made every constant IMMUTABLE. A primary may have recorded a vouch before it migrated.
DO $$
DECLARE
    changing regprocedure;
BEGIN
    FOR changing IN SELECT oid FROM pg_proc
        WHERE pronamespace = 'zoneproof'::regnamespace AND proname IN ('catalog_version', 'recent_ddl', 'doubted_copies')
    LOOP
        EXECUTE format('ALTER FUNCTION %s STABLE', changing);
    END LOOP;
END $$;
