-- Code gets the same start of a statement on all its shards, as checks do. See 02_built_ins.sql.
SELECT zoneproof.wrap('statement_timestamp()'::regprocedure, 'zoneproof.stand_in_statement(%s)');

-- And it gets its transaction's time on any shard. A wrapper that called shared_now would run that once more inside each check.
SELECT zoneproof.wrap(built_in, $$coalesce(CASE WHEN zoneproof.own_current_setting('zoneproof.now', true) <> '' THEN zoneproof.vouched_now() END, %s)$$)
FROM unnest('{now(),transaction_timestamp()}'::regprocedure[]) AS built_in;
