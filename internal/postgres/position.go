package postgres

import (
	"errors"
	"fmt"

	"zoneproof/internal/wal"
)

// ErrInconsistent says that the data files are ahead of the WAL, as they are
// after a Rewind until the primary has sent the rest. Such data has no position.
var ErrInconsistent = errors.New("the data is not consistent; it needs WAL from the primary")

// Position reads the end of the last whole record from the files. Nothing may be writing
// WAL: PostgreSQL is stopped, or is a standby whose last walreceiver has gone.
//
// Asking PostgreSQL would not do. A standby that starts while its WAL shows an
// open transaction with over 64 subtransactions refuses connections until a
// primary ends that transaction, so a client could prevent every election.
func (i *Instance) Position() (wal.Position, error) {
	control, end, err := i.readDisk()
	if err != nil {
		return wal.Position{}, fmt.Errorf("read the position: %w", err)
	}
	if !control.consistentAt(end) {
		return wal.Position{}, ErrInconsistent
	}
	return end, nil
}

func (i *Instance) readDisk() (control, wal.Position, error) { return i.readDiskIn(dataDir) }

func (i *Instance) readDiskIn(dir string) (control, wal.Position, error) {
	control, err := i.readControlIn(dir)
	if err != nil {
		return control, wal.Position{}, err
	}
	end, err := wal.Dir(i.ws.Path(dir, "pg_wal")).End()
	return control, end, err
}

// NeedsRestart reports whether a standby at a Position has heard of an epoch of
// which it holds no record. It then aims for that timeline until it restarts:
// it can't follow another, and promoting it could lose WAL.
func (i *Instance) NeedsRestart(at wal.Position) (bool, error) {
	files, err := i.filesAfter(at.Epoch)
	return len(files) > 0, err
}
