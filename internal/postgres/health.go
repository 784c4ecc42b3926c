package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// CheckFree fails if the file system says that PostgreSQL has less room than that. Like
// CheckWritable it may be called at any time, and fails only on proof.
func (i *Instance) CheckFree(bytes uint64) error {
	var fs unix.Statfs_t
	if unix.Statfs(i.ws.Path(), &fs) == nil && fs.Blocks > 0 && fs.Bavail*uint64(fs.Bsize) < bytes {
		return fmt.Errorf("its disk is full, with under %d MB free: make room", bytes>>20)
	}
	return nil
}

// CheckWritable makes a small file, and so finds what CheckFree cannot: a quota, a want
// of inodes, or a file system that has gone read-only.
func (i *Instance) CheckWritable() error {
	file, err := os.CreateTemp(i.ws.Path(runDir), "room")
	if err == nil {
		err = errors.Join(os.Remove(file.Name()), unix.Fallocate(int(file.Fd()), 0, 0, 64<<10), file.Close())
	}
	for _, refusal := range []unix.Errno{unix.ENOSPC, unix.EDQUOT, unix.EROFS, unix.EIO} {
		if errors.Is(err, refusal) {
			return fmt.Errorf("its disk is full or failing (%w): make room, or replace it", refusal)
		}
	}
	return nil
}

// Damaged reports whether a page has failed its checksum in this run, for a client or a
// vacuum. An error's code would not do, since a client can raise any.
func (s *Server) Damaged(ctx context.Context) (bool, error) {
	row, err := s.monitor.row(ctx, `SELECT greatest(
		pg_stat_get_db_checksum_last_failure(0),
		pg_stat_get_db_checksum_last_failure((SELECT oid FROM pg_database WHERE datname = current_database()))
	) > pg_postmaster_start_time()`)
	return err == nil && string(row[0]) == "t", err
}
