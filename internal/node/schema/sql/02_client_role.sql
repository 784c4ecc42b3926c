-- The role whose rights a client has now, which SECURITY DEFINER doesn't hide. The node's own sessions take roles only to lend their names.
CREATE OR REPLACE FUNCTION zoneproof.client_role() RETURNS name STABLE PARALLEL SAFE
RETURN CASE WHEN session_user = 'zoneproof_node' THEN session_user ELSE coalesce(nullif(zoneproof.own_current_setting('role', false), 'none')::name, session_user) END;
