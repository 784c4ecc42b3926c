package datadir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wal"
)

// Control is what matters here of pg_control.
type Control struct {
	// System identifies the founding from which the data descends.
	System uint64
	// CrashedAsPrimary says that a primary did not shut down, and that no standby has started on its data since.
	CrashedAsPrimary bool
	// StoppedAsPrimary says that the WAL ends with a shutdown checkpoint of this data.
	StoppedAsPrimary bool
	// Checkpoint is where the record of the last checkpoint or restartpoint starts.
	Checkpoint wal.Position
	// Redo is where replay starts.
	Redo wal.LSN
	// Began is when that checkpoint did, rounded down.
	Began time.Time
	// minRecovery is how far replay must get before the data is consistent.
	minRecovery wal.Position
	// nextXID and nextOID are as of that checkpoint.
	nextXID relfile.XID
	NextOID uint32
	ages    Ages
	Limits  Limits
}

// ConsistentAt says that a log which ends there has all that the data files are known to need.
func (c *Control) ConsistentAt(end wal.Position) bool {
	return !end.Before(c.minRecovery.Max(c.Checkpoint))
}

// ErrDamagedControl says that pg_control can't be understood.
var ErrDamagedControl = errors.New("damaged, or not from PostgreSQL " + workspace.MajorVersion)

// Ages count the ids that have been given out since the oldest one that no vacuum
// has frozen. PostgreSQL refuses writes when either nears 2^31.
type Ages struct{ Transactions, Multixacts uint32 }

// Ages are as of the last checkpoint.
func (d Dir) Ages() (Ages, error) {
	control, err := d.Control()
	return control.ages, err
}

// Control reads pg_control.
func (d Dir) Control() (Control, error) {
	return ReadControl(d.ws.Path(d.name, ControlFile), os.ReadFile)
}

// ReadControl outlasts a write. A running PostgreSQL rewrites the file in place, and a read on ext4 may see half of that.
func ReadControl(path string, read func(string) ([]byte, error)) (Control, error) {
	const tries, pause = 8, 10 * time.Millisecond
	for try := 1; ; try++ {
		data, err := read(path)
		if err != nil {
			return Control{}, err
		}
		if control, err := ParseControl(path, data); err == nil || try == tries {
			return control, err
		}
		time.Sleep(pause)
	}
}

// Where pg_control has the fields that a restore or a copy edits.
const (
	stateAt                              = 16
	checkpointTimelineAt                 = 48
	minRecoveryAt, minRecoveryTimelineAt = 136, 144
	checksumAt                           = 292
)

// ParseControl knows PostgreSQL 18's layout on 64-bit machines. The version and
// the checksum turn any other into an error.
func ParseControl(path string, data []byte) (Control, error) {
	const (
		version, versionAt                 = 1800, 8
		checkpointAt, redoAt               = 32, 40
		nextXIDAt, nextOIDAt               = 64, 72
		oldestXIDAt                        = 84
		nextMultixactAt, oldestMultixactAt = 76, 92
		timeAt                             = 104
		limitsAt                           = 180

		shutDown, shuttingDown, inCrashRecovery, inProduction = 1, 3, 4, 6
	)
	field := func(at int) uint32 { return binary.NativeEndian.Uint32(data[at:]) }
	lsn := func(at int) wal.LSN { return wal.LSN(binary.NativeEndian.Uint64(data[at:])) }
	if len(data) < checksumAt+4 || field(versionAt) != version ||
		field(checksumAt) != crc32.Checksum(data[:checksumAt], crc32.MakeTable(crc32.Castagnoli)) {
		return Control{}, fmt.Errorf("%s is %w", path, ErrDamagedControl)
	}
	var limits Limits
	for index := range limits {
		limits[index] = int(field(limitsAt + 4*index))
	}
	nextXID := relfile.XID(binary.NativeEndian.Uint64(data[nextXIDAt:]))
	state := field(stateAt)
	return Control{
		System:           binary.NativeEndian.Uint64(data),
		CrashedAsPrimary: state == shuttingDown || state == inCrashRecovery || state == inProduction,
		StoppedAsPrimary: state == shutDown,
		Checkpoint:       wal.Position{Epoch: wal.Epoch(field(checkpointTimelineAt)), LSN: lsn(checkpointAt)},
		Redo:             lsn(redoAt),
		Began:            time.Unix(int64(binary.NativeEndian.Uint64(data[timeAt:])), 0),
		minRecovery:      wal.Position{Epoch: wal.Epoch(field(minRecoveryTimelineAt)), LSN: lsn(minRecoveryAt)},
		nextXID:          nextXID,
		NextOID:          field(nextOIDAt),
		ages:             Ages{uint32(nextXID) - field(oldestXIDAt), field(nextMultixactAt) - field(oldestMultixactAt)},
		Limits:           limits,
	}, nil
}

// Redo is where replay would start after a crash.
func (d Dir) Redo() (wal.LSN, error) {
	control, err := d.Control()
	return control.Redo, err
}

// ReplayStart is where replay would start after a crash, and whether that is a crash of a primary.
func (d Dir) ReplayStart() (_ wal.Position, ofPrimary bool, _ error) {
	control, err := d.Control()
	if err != nil {
		return wal.Position{}, false, err
	}
	history, err := wal.Dir(d.WALDir()).History(control.Checkpoint.Epoch)
	return wal.Position{Epoch: history.EpochAt(control.Redo, control.Checkpoint.Epoch), LSN: control.Redo}, control.CrashedAsPrimary, err
}

// System identifies the founding from which the data descends. It is zero if there is no data,
// or none that can be read.
func (d Dir) System() uint64 {
	control, _ := d.Control()
	return control.System
}

func (d Dir) editControl(edit func([]byte)) error {
	name := filepath.Join(d.name, ControlFile)
	data, err := os.ReadFile(d.ws.Path(name))
	if err == nil {
		_, err = ParseControl(name, data)
	}
	if err != nil {
		return err
	}
	edit(data)
	binary.NativeEndian.PutUint32(data[checksumAt:], crc32.Checksum(data[:checksumAt], crc32.MakeTable(crc32.Castagnoli)))
	return workspace.Overwrite(d.ws.Path(name), 0, data[:checksumAt+4]) // one sector, so no crash tears it
}

// RequireOwnWAL has a crashed primary replay all its log before it counts as consistent, since its files may owe to any of that.
// Until its first checkpoint ends, pg_control asks only for the WAL up to its promotion. Replay would then panic
// at a later record whose file has since been dropped.
func (d Dir) RequireOwnWAL() error {
	control, end, err := d.ControlAndEnd()
	if err != nil || !control.CrashedAsPrimary || d.HasBackupLabel() || !control.ConsistentAt(end) {
		return err
	}
	return d.RequireWAL(end)
}

// RequireWAL keeps the data from counting as consistent until replay has reached a position.
func (d Dir) RequireWAL(at wal.Position) error {
	return d.editControl(func(control []byte) {
		binary.NativeEndian.PutUint64(control[minRecoveryAt:], uint64(at.LSN))
		binary.NativeEndian.PutUint32(control[minRecoveryTimelineAt:], uint32(at.Epoch))
	})
}

// Label makes files that were read from running seats a base backup. Its replay starts at a checkpoint, and must reach end. The caller syncs.
// It passes for a standby's, whose end pg_control gives. A primary's would need a record from a session that had lasted throughout.
func (d Dir) Label(start wal.Position, checkpoint wal.LSN, end wal.Position) error {
	const inArchiveRecovery = 5
	label := fmt.Sprintf("START WAL LOCATION: %s (file %s)\nCHECKPOINT LOCATION: %s\nBACKUP METHOD: streamed\nBACKUP FROM: standby\n",
		start.LSN, wal.SegmentName(start.Epoch, start.LSN), checkpoint)
	return errors.Join(
		d.editControl(func(control []byte) { binary.NativeEndian.PutUint32(control[stateAt:], inArchiveRecovery) }),
		d.RequireWAL(end), d.ws.WriteFile(filepath.Join(d.name, backupLabel), label),
	)
}

// ResetTimeline takes pg_control back to wal.FoundingEpoch, and gives it a new System if asked.
func (d Dir) ResetTimeline(newSystem bool) error {
	const previousTimelineAt = checkpointTimelineAt + 4
	return d.editControl(func(control []byte) {
		binary.NativeEndian.PutUint32(control[checkpointTimelineAt:], uint32(wal.FoundingEpoch))
		binary.NativeEndian.PutUint32(control[previousTimelineAt:], uint32(wal.FoundingEpoch))
		if newSystem { // like initdb's, it begins with the time
			binary.NativeEndian.PutUint64(control, uint64(time.Now().Unix())<<32|uint64(rand.Uint32()))
		}
	})
}

// ControlFile is where a data directory has pg_control.
const ControlFile = "global/pg_control"
