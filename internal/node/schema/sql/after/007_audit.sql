-- read_since has taken its place.
DROP FUNCTION IF EXISTS zoneproof.sharded_reads;
