package postgres

import (
	"os"
	"path/filepath"
	"strconv"

	"zoneproof/internal/wal"
)

const preparedDir = dataDir + "/pg_twophase"

// dropFuturePrepared removes the files of the prepared transactions that began after
// the checkpoint from which recovery starts. Replay prepares those again. A rewind, a
// copy, or a crash in the middle of a checkpoint can leave some.
//
// PostgreSQL 18.6 means to remove them too, but gets their names wrong. It then skips
// the PREPARE in the WAL, since the file is there, and the transaction is lost.
func (i *Instance) dropFuturePrepared() error {
	files, err := os.ReadDir(i.ws.Path(preparedDir))
	if err != nil || len(files) == 0 {
		return err
	}
	next, err := i.recoveryXID()
	if err != nil {
		return err
	}
	var future []string
	for _, file := range files {
		if xid, err := strconv.ParseUint(file.Name(), 16, 64); err == nil && XID(xid) >= next {
			future = append(future, filepath.Join(preparedDir, file.Name()))
		}
	}
	return i.remove(future...)
}

// recoveryXID is the next transaction as of the checkpoint from which recovery starts.
func (i *Instance) recoveryXID() (XID, error) {
	control, end, err := i.readDisk()
	if err != nil || !i.exists(filepath.Join(dataDir, backupLabel)) {
		return control.nextXID, err
	}
	checkpoint, err := i.backupCheckpoint(dataDir)
	if err != nil {
		return 0, err
	}
	next, err := wal.Dir(i.WALDir()).NextXID(end.Epoch, checkpoint)
	return XID(next), err
}
