-- Earlier releases recorded a primary key whose index was not valid yet.
SELECT zoneproof.record_definitions_now() WHERE EXISTS (SELECT FROM pg_index WHERE indisprimary AND NOT indisvalid);
