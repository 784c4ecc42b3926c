package postgres

import "context"

// ShortenReplay has a primary take a checkpoint at full speed, if a restart would replay over twice max_wal_size. PostgreSQL
// paces a checkpoint from its own start, and a failover abandons it. So none ends while failovers come faster than that.
func (i *Instance) ShortenReplay(ctx context.Context) error {
	results, err := query(ctx, i.Dial, Database, `SELECT pg_catalog.pg_current_wal_lsn() - redo_lsn >
		2 * pg_catalog.pg_size_bytes(pg_catalog.current_setting('max_wal_size')) FROM pg_catalog.pg_control_checkpoint()`)
	if err != nil || string(results[0].Rows[0][0]) != "t" {
		return err
	}
	return execute(ctx, i.Dial, Database, atFullSpeed)
}
