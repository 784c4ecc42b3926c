SELECT zoneproof.harden_clocks(), zoneproof.rewrite_checks(share => true);
SELECT zoneproof.weigh_catalog(NULL);
