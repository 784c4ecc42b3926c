-- A row here queues the check that follows a transaction's deferred triggers. None is ever committed.
CREATE TABLE zoneproof.last_checks (command bigint, awaits_entries boolean);
