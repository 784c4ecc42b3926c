-- It gains an argument, which has a default.
DROP FUNCTION IF EXISTS zoneproof.store_arrivals(regclass, text[]);

-- Row security is lifted for one statement at a time instead.
ALTER TABLE zoneproof.muted DROP forced;
