-- The columns that take their values from a sequence.

CREATE OR REPLACE VIEW zoneproof.sequence_uses (sequence, relid, attnum) AS
SELECT objid, refobjid, refobjsubid FROM pg_depend -- an identity
WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype = 'i' AND objid IN (SELECT seqrelid FROM pg_sequence)
UNION ALL
SELECT refobjid, adrelid, adnum FROM pg_attrdef a -- a default
JOIN pg_depend ON classid = a.tableoid AND objid = a.oid AND refclassid = 'pg_class'::regclass
WHERE refobjid IN (SELECT seqrelid FROM pg_sequence);
