-- Shapes now have the numbers of fields, and the names that a regclass and the like stand for.
-- This also prunes a first definition that has outlasted the record of its table's drop.
SELECT zoneproof.record_definitions_now() WHERE EXISTS (SELECT FROM zoneproof.definitions);
