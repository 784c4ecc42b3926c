-- Each name that an existing role has had, from one catalog version until another.
CREATE TABLE zoneproof.role_names (
    role oid NOT NULL,
    name name NOT NULL,
    since bigint NOT NULL,
    until bigint
);
ALTER TABLE zoneproof.role_names REPLICA IDENTITY FULL;
CREATE INDEX ON zoneproof.role_names (name);
