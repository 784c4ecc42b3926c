DROP FUNCTION IF EXISTS zoneproof.facts(oid); -- now the view table_facts
