-- Whether every seat's decoder knows of exact columns. The primary keeps this true to its peers.
ALTER TABLE zoneproof.decoders ADD exact_keys boolean NOT NULL DEFAULT false;
