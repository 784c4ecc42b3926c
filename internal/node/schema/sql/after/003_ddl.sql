SELECT zoneproof.harden_clocks();
SELECT zoneproof.weigh_catalog(NULL);
