package txn

// checkGrowth fails a transaction that has begun on a lone shard, once there is a second.
// Its earlier statements ran with none of the guards that several need (rule 36).
func (tx *transaction) checkGrowth(at *Place) error {
	if at.Basis.Map == nil {
		return nil
	}
	alone := at.Basis.Map.Shards() == 1
	if tx.alone && tx.started && !alone {
		return ErrSchemaChanged
	}
	tx.alone = alone
	return nil
}
