ALTER FUNCTION zoneproof.may_have_strayed() RENAME TO may_have_scanned_unsharded;
