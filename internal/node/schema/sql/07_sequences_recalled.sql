-- currval and lastval know only of one backend's draws. Once the session may have made a later one elsewhere, or the node
-- one of its own here, they refuse to give what the backend has so far. A setting has a mark for each of those values.

CREATE OR REPLACE FUNCTION zoneproof.own_currval(regclass) RETURNS bigint LANGUAGE internal STRICT AS 'currval_oid';
CREATE OR REPLACE FUNCTION zoneproof.own_lastval() RETURNS bigint LANGUAGE internal STRICT AS 'lastval';

-- Zero stands for lastval. It is null if there is no such value, and doesn't give away one that the role may not read.
CREATE OR REPLACE FUNCTION zoneproof.mark_of_draw(source oid) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN encode(sha256(convert_to(concat_ws(' ', secret, source, CASE source WHEN 0 THEN zoneproof.own_lastval() ELSE zoneproof.own_currval(source) END), 'UTF8')), 'hex')
    FROM zoneproof.installation;
EXCEPTION WHEN object_not_in_prerequisite_state THEN
    RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.marks_of_draws() RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET restrict_nonsystem_relation_kind = '' AS $$
BEGIN
    RETURN concat(zoneproof.mark_of_draw(0), ' ', string_agg(zoneproof.mark_of_draw(seqrelid), ' ' ORDER BY seqrelid))
    FROM pg_sequence WHERE seqrelid = ANY (ARRAY(SELECT relation FROM zoneproof.own_locks));
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.own_currval, zoneproof.own_lastval, zoneproof.mark_of_draw, zoneproof.marks_of_draws FROM PUBLIC;

CREATE OR REPLACE FUNCTION zoneproof.outdate_draws(secret bytea, leveled text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
BEGIN
    PERFORM zoneproof.require_node(secret);
    PERFORM zoneproof.set_config('zoneproof.outdated_draws', zoneproof.marks_of_draws(), true), zoneproof.set_config('zoneproof.leveled', leveled, true);
END $$;

-- Takes and gives a list of names in JSON. Only nodes of the previous release call it.
CREATE OR REPLACE FUNCTION zoneproof.undrawn(secret bytea, names text) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
BEGIN
    PERFORM zoneproof.require_node(secret);
    RETURN to_json(ARRAY(SELECT name FROM json_array_elements_text(names::json) AS name, to_regclass(name) AS source
        WHERE CASE WHEN source IS NOT NULL THEN zoneproof.mark_of_draw(source) IS NULL END));
END $$;

-- Two settings list the sequences of such draws. There * stands for any that is interleaved, and + for any other.
-- Returns its argument. Two sequences may give the same value, so that of lastval is new if any sequence's is.
CREATE OR REPLACE FUNCTION zoneproof.require_new_draw(source oid) RETURNS oid
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
DECLARE
    outdated constant text := zoneproof.own_current_setting('zoneproof.outdated_draws', true);
BEGIN
    IF zoneproof.mark_of_draw(source) IS NULL THEN -- a handler would take PostgreSQL's error to mean that the session never drew
        PERFORM zoneproof.refuse('currval and lastval are not supported unless this transaction has drawn the value on this shard',
            'Pass the result of nextval or of INSERT ... RETURNING as an argument.');
    END IF;
    IF outdated <> '' IS NOT TRUE OR strpos(outdated, zoneproof.mark_of_draw(source)) = 0 THEN
        RETURN source;
    END IF;
    IF (CASE WHEN source = 0 THEN outdated = zoneproof.marks_of_draws() ELSE EXISTS (
        SELECT FROM unnest('{zoneproof.leveled,zoneproof.drawn_elsewhere}'::text[]) AS list,
            json_array_elements_text(nullif(zoneproof.own_current_setting(list, true), '')::json) AS name
        WHERE name = CASE WHEN source IN (SELECT relid FROM zoneproof.interleaved) THEN '*' ELSE '+' END OR to_regclass(nullif(name, '')) = source) END)
    THEN
        PERFORM zoneproof.refuse('currval and lastval are not supported here, since the session may have drawn its last value on another shard',
            'Pass the result of nextval or of INSERT ... RETURNING as an argument.');
    END IF;
    RETURN source;
END $$;

SELECT zoneproof.wrap('currval(regclass)'::regprocedure, 'pg_catalog.currval(zoneproof.require_new_draw($1))'),
    zoneproof.wrap('lastval()'::regprocedure, 'CASE WHEN zoneproof.require_new_draw(0) = 0 THEN %s END');
