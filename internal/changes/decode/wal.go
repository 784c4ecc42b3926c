package decode

import (
	"context"

	"zoneproof/internal/wal"
)

// WAL is the seat's, as the primary of an epoch has it.
type WAL struct {
	Dir   wal.Dir
	Epoch wal.Epoch
}

// commit is a transaction's record.
type commit struct {
	start wal.LSN
	// xids are its own, and then those of its subtransactions.
	xids []uint32
}

// asCommit is nil for any other record.
func asCommit(record *wal.Record) *commit {
	var xids []uint32
	if record.Ending(func(xid uint32) { xids = append(xids, xid) }, func(wal.File) {}); xids == nil {
		return nil
	}
	return &commit{start: record.Start, xids: xids}
}

// walEndSQL gives how far a walsender can read, as a number.
const walEndSQL = "CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END - '0/0'"

func (w WAL) scan(ctx context.Context, from, to wal.LSN, visit func(*wal.Record) bool) error {
	return w.Dir.Visit(ctx, wal.Position{Epoch: w.Epoch, LSN: from}, to, visit)
}

func (w WAL) appendCommits(ctx context.Context, commits []*commit, from, to wal.LSN) ([]*commit, error) {
	err := w.scan(ctx, from, to, func(record *wal.Record) bool {
		if c := asCommit(record); c != nil {
			commits = append(commits, c)
		}
		return true
	})
	return commits, err
}
