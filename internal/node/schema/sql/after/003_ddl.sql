SELECT zoneproof.harden_clocks(), zoneproof.wrap_checks();
SELECT zoneproof.weigh_catalog(NULL);
