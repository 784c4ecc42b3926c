-- refuse_unsharded_scans has taken its place.
DROP FUNCTION IF EXISTS zoneproof.require_no_stray();
