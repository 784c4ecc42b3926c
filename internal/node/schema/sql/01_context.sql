-- A request's context is what its router knows and this shard can't, such as the client's address. It is a line of JSON,
-- and then the client's statement. See package builtin.
--
-- It is kept in a setting that only a superuser can read or change, and that PostgreSQL reads only as a session starts.
-- RESET ALL empties it, and whatever needs it is then refused.

CREATE OR REPLACE FUNCTION zoneproof.give_context(secret bytea, context text) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    RETURN zoneproof.require_node(secret) AND zoneproof.set_config('session_preload_libraries', context, true) IS NOT NULL;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.context_text() RETURNS text
LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER AS $$
DECLARE
    kept pg_catalog.text := pg_catalog.current_setting('session_preload_libraries');
BEGIN
    RETURN CASE WHEN pg_catalog.starts_with(kept, '{') THEN kept END;
END $$;

-- The line of JSON, or null.
CREATE OR REPLACE FUNCTION zoneproof.context() RETURNS jsonb STABLE PARALLEL SAFE
RETURN split_part(zoneproof.context_text(), E'\n', 1)::jsonb;

-- Whether built-ins are to be PostgreSQL's own. They are for the node and for our functions that run as it,
-- and in a PostgreSQL that no node runs, since only a node sets event_source.
CREATE OR REPLACE FUNCTION zoneproof.is_unwrapped() RETURNS boolean STABLE PARALLEL SAFE
RETURN CURRENT_USER = 'zoneproof_node' OR current_setting('event_source') <> 'zoneproof';

CREATE OR REPLACE FUNCTION zoneproof.refuse_built_in(name text) RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
    RETURN zoneproof.refuse(pg_catalog.concat(name, ', which would describe one shard alone here, is not supported'),
        'Ask each shard, by adding zoneproof.shards() to FROM. Sizes and the counters of tables and indexes are the cluster''s in a statement''s own text.');
END $$;

-- One value of the context, for the built-in with that name.
CREATE OR REPLACE FUNCTION zoneproof.fact(key text, name text) RETURNS text
LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
    facts pg_catalog.jsonb := zoneproof.context();
BEGIN
    RETURN CASE WHEN pg_catalog.jsonb_exists(facts, key) OR zoneproof.refuse_built_in(name) THEN pg_catalog.jsonb_object_field_text(facts, key) END;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.is_outside_code() RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
    stack pg_catalog.text;
BEGIN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    RETURN pg_catalog.strpos(stack, E'\n') OPERATOR(pg_catalog.=) 0;
END $$;

-- Whether the request may have this shard's own answers of a kind. The views that a router has overlaid may read counters, but not the code beside them.
CREATE OR REPLACE FUNCTION zoneproof.tells_own(kind text) RETURNS boolean STABLE PARALLEL SAFE
RETURN zoneproof.is_unwrapped() OR zoneproof.context() -> 'own' ? kind IS TRUE
    OR kind = 'counters' AND zoneproof.context() -> 'own' ? 'views' IS TRUE AND zoneproof.is_outside_code();
