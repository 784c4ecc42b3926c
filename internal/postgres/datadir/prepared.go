package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

const preparedDir = "pg_twophase"

// dropFuturePrepared removes the files of the prepared transactions that began after
// the checkpoint from which recovery starts. Replay prepares those again. A rewind, a
// copy, or a crash in the middle of a checkpoint can leave some.
//
// PostgreSQL 18.6 means to remove them too, but gets their names wrong. It then skips
// the PREPARE in the WAL, since the file is there, and the transaction is lost.
func (d Dir) dropFuturePrepared() error {
	files, err := os.ReadDir(d.ws.Path(d.name, preparedDir))
	if err != nil || len(files) == 0 {
		return err
	}
	next, err := d.recoveryXID()
	if err != nil {
		return err
	}
	var future []string
	for _, file := range files {
		if xid, err := strconv.ParseUint(file.Name(), 16, 64); err == nil && relfile.XID(xid) >= next {
			future = append(future, filepath.Join(d.name, preparedDir, file.Name()))
		}
	}
	return d.ws.Remove(future...)
}

// dropTornPrepared removes each damaged file whose transaction replay will prepare again. A checkpoint
// writes those in place, so a power cut can tear one, and PostgreSQL would then refuse to start.
func (d Dir) dropTornPrepared() error {
	torn := map[uint32]string{}
	for _, path := range d.glob(preparedDir + "/*") {
		xid, misnamed := strconv.ParseUint(filepath.Base(path), 16, 64)
		if content, err := os.ReadFile(d.Path(path)); misnamed == nil && err == nil && !IsSealed(path, content) {
			torn[uint32(xid)] = filepath.Join(d.name, path)
		}
	}
	if len(torn) == 0 || d.HasBackupLabel() {
		return nil
	}
	from, _, unknown := d.ReplayStart()
	end, err := d.Position()
	if err = errors.Join(unknown, err); err != nil {
		return err
	}
	var again []string
	follower := wal.Dir(d.WALDir()).Follow(from)
	defer follower.Close()
	for err == nil && follower.Behind(end) { // PostgreSQL will tell of WAL that can't be read
		err = follower.Step(end, func(record *wal.Record, _ wal.Epoch) {
			const prepare = 0x10
			if manager, operation := record.Kind(); manager == wal.ManagerTransaction && operation == prepare && torn[record.XID()] != "" {
				again = append(again, torn[record.XID()])
			}
		})
	}
	return d.ws.Remove(again...)
}

// recoveryXID is the next transaction as of the checkpoint from which recovery starts.
func (d Dir) recoveryXID() (relfile.XID, error) {
	control, end, err := d.ControlAndEnd()
	if err != nil || !d.HasBackupLabel() {
		return control.nextXID, err
	}
	checkpoint, err := d.BackupCheckpoint()
	if err != nil {
		return 0, err
	}
	next, err := wal.Dir(d.WALDir()).NextXID(end.Epoch, checkpoint)
	return relfile.XID(next), err
}
