CREATE CONSTRAINT TRIGGER last_check AFTER INSERT ON zoneproof.last_checks INITIALLY DEFERRED
FOR EACH ROW WHEN (new.command IS NOT NULL) EXECUTE FUNCTION zoneproof.check_after_triggers();

-- What code that ran after the seal may have left under an earlier release.
SELECT zoneproof.undo_strays();
