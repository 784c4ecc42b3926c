-- How every guard says no. Under a user's code it takes a condition that WHEN OTHERS
-- doesn't catch, or the statement would succeed without its write. Nodes report it as 0A000.
CREATE OR REPLACE FUNCTION zoneproof.refuse(message text, hint text) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    stack pg_catalog.text;
BEGIN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    IF stack OPERATOR(pg_catalog.~) E'\nPL/pgSQL function (?!zoneproof[.]|"zoneproof"[.])' THEN
        RAISE assert_failure USING MESSAGE = message, HINT = hint, SCHEMA = 'zoneproof';
    END IF;
    RAISE feature_not_supported USING MESSAGE = message, HINT = hint;
END $$;
