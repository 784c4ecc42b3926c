-- A router passes text through this on its way to a time type, where the shard's clock is not the transaction's.
CREATE DOMAIN zoneproof.timeless AS text CHECK (VALUE COLLATE "C" !~* '(^|[^a-z])(now|today|tomorrow|yesterday)($|[^a-z])');
