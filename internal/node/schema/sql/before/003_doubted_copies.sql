-- A primary may have recorded a vouch before it migrated.
SELECT zoneproof.define_constant('doubted_copies', '{}'::jsonb) WHERE to_regprocedure('zoneproof.doubted_copies()') IS NULL;
SELECT zoneproof.define_constant('compared_copies', '{}'::jsonb);
