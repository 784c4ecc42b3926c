-- These served a rollback to release 0.2.0.
DROP FUNCTION IF EXISTS zoneproof.recall_locks, zoneproof.give_up_locks, zoneproof.take_back_locks, zoneproof.deal_by_hand, zoneproof.deal_receipt, zoneproof.is_rolled_back;
