-- The version of the catalog at which a table was last sharded or copied.
SELECT zoneproof.define_constant('last_placement', 0::bigint);
