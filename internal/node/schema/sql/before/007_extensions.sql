DROP FUNCTION IF EXISTS zoneproof.guard_extension(text, name);
