-- A table whose primary key has an array or a row gets the trigger that checks it.
SELECT zoneproof.bound_rows(relid) FROM zoneproof.placements WHERE EXISTS (SELECT FROM zoneproof.nested_key_of(relid));
