package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"zoneproof/internal/postgres/copier"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/quarantine"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/stop"
	"zoneproof/internal/wal"
)

// rewind is one run of Rewind.
type rewind struct {
	rebuild
	instance *Instance
	// openSegment is the one that the primary was writing when this began.
	openSegment string
}

// Rewind undoes, in place, what this PostgreSQL has and the primary lacks.
// PostgreSQL must be stopped. After any error, Copy instead: the data is
// then either as it was, or set aside (see Data.Exists).
func (i *Instance) Rewind(ctx context.Context, source Source) error {
	r := &rewind{rebuild: rebuild{ws: i.ws, source: source, dir: rewindingDir}, instance: i}
	if err := r.run(ctx); err != nil {
		return fmt.Errorf("rewind: %w", err)
	}
	return nil
}

// refuseIfCopyIsCheaper is there because a rewind fetches all of the primary's WAL but for some
// bytes that this seat has. That may be far more than its data.
const refuseIfCopyIsCheaper = `DO $$ BEGIN
	IF (SELECT sum(size) FROM pg_ls_waldir()) - %d > pg_database_size(current_database()) + 64 * 1024 * 1024 THEN
		RAISE 'the primary keeps more WAL than data, so a copy is quicker';
	END IF;
END $$`

func (r *rewind) run(ctx context.Context) error {
	if r.instance.Quarantine.Standing() == quarantine.Disputed {
		return errDisputed
	}
	// Until its first checkpoint, a new primary's pg_control names the old timeline.
	results, err := query(ctx, r.source, Database, "CHECKPOINT",
		"SELECT pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_flush_lsn())")
	if err != nil {
		return err
	}
	r.openSegment = string(results[0].Rows[0][0])
	if err := r.instance.ensureCleanStop(ctx); err != nil {
		return err
	}
	own, err := r.instance.Data.Log()
	if err != nil {
		return err
	}
	theirs, err := historyOf(ctx, r.source, r.openSegment)
	if err != nil {
		return err
	}
	shared := r.sharedSegments(theirs, own.End)
	slot := r.neededSlot(ctx, own.History.Shared(theirs))
	if slot == nil { // a copy would lose it
		if err := execute(ctx, r.source, Database, fmt.Sprintf(refuseIfCopyIsCheaper, len(shared)*wal.SegmentBytes)); err != nil {
			return err
		}
	}
	unconfirmed, err := copier.FindUnconfirmed(ctx, r.source, r.instance.Data, own.History.Shared(theirs))
	if err != nil {
		return err
	}
	written, err := r.instance.Data.Pages().WriteTimes()
	if err != nil {
		return err
	}
	var fetched fetchedPages
	err = r.withSlots(ctx, func() error {
		return r.keeping(shared, fetched.from(r.source), func(source Source) error { return r.runRewind(ctx, source) })
	})
	if err == nil {
		stop.At(stop.MidRewind)
		err = r.requireReplayFrom(own.Checkpoint.LSN)
	}
	if err == nil {
		err = r.completePages(ctx, unconfirmed, written, fetched.wait())
	}
	if err == nil {
		err = r.dropLaterSegments()
	}
	if err == nil {
		err = r.completeWAL(ctx)
	}
	if err == nil {
		r.keepOwnSlot(ctx, slot)
		err = r.ws.Publish(rewindingDir, dataDir)
	}
	return errors.Join(err, r.instance.abandonRewind())
}

// runRewind leaves its result in rewindingDir, or else puts back data that is untouched.
func (r *rewind) runRewind(ctx context.Context, source Source) error {
	if err := r.instance.renameData(rewindingDir); err != nil && r.instance.Data.Exists() {
		return err
	} else if err != nil {
		return errors.Join(err, r.ws.Rename(rewindingDir, dataDir))
	}
	output, err := r.runAgainst(ctx, r.trickle(source), "pg_rewind", "--source-server", conninfo(r.ws, sourcePort),
		"--target-pgdata", r.ws.ProgramPath(rewindingDir), "--no-ensure-shutdown", "--no-sync", "--progress")
	if leftUntouched(output, err) {
		// That includes "no rewind required", which pg_rewind decides from the
		// data files, although the WAL may have diverged.
		return errors.Join(fmt.Errorf("pg_rewind changed nothing: %s", strings.TrimSpace(output)), r.ws.Rename(rewindingDir, dataDir))
	}
	return err
}

// requireReplayFrom checks that the rewound data replays from no later than the last
// checkpoint that its pages hold. PostgreSQL may skip a restartpoint.
func (r *rewind) requireReplayFrom(flushed wal.LSN) error {
	chosen, err := r.data().BackupCheckpoint()
	if err == nil && chosen > flushed {
		err = fmt.Errorf("pg_rewind chose the checkpoint at %s, but the data holds only that at %s", chosen, flushed)
	}
	return err
}

// completePages replaces those that pg_rewind should not have kept, and verifies all that have come.
func (r *rewind) completePages(ctx context.Context, unconfirmed copier.Unconfirmed, before map[relfile.File]time.Time, fetched map[string][]uint32) error {
	rewound := r.data()
	if err := unconfirmed.Fetch(ctx, r.trickle(r.source), rewound, fetched); err != nil {
		return err
	}
	if err := r.instance.verifier.Rewound(ctx, r.source, rewound, before, fetched); err != nil {
		return err
	}
	return makeOwn(ctx, r.source, rewound)
}

// dropLaterSegments removes the segments that the primary began while pg_rewind
// was fetching them. They may follow a gap, and would then raise the Position
// past what can be replayed.
func (r *rewind) dropLaterSegments() error {
	dir := filepath.Join(rewindingDir, "pg_wal")
	entries, err := os.ReadDir(r.ws.Path(dir))
	for _, entry := range entries {
		if name := entry.Name(); len(name) == len(r.openSegment) && name > r.openSegment {
			err = errors.Join(err, r.ws.Remove(filepath.Join(dir, name)))
		}
	}
	return err
}

// completeWAL fetches the primary's WAL from openSegment on, since the data is consistent only past its insert position of
// just now. PostgreSQL would ask for that only after its replay, and to lose the primary before then would cost a copy.
func (r *rewind) completeWAL(ctx context.Context) error {
	conn, err := r.source.Connect(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	ended := conn.ExecParams(ctx, "SELECT pg_logical_emit_message(false, 'zoneproof.segment', ''), pg_walfile_name(pg_switch_wal() - 1)", nil, nil, nil, nil).Read()
	if ended.Err != nil {
		return ended.Err
	}
	needed, err := wal.ParseLSN(string(ended.Rows[0][0]))
	if err != nil {
		return err
	}
	at, _ := wal.ParseSegmentName(r.openSegment)
	for ; wal.SegmentName(at.Epoch, at.LSN) <= string(ended.Rows[0][1]); at.LSN += wal.SegmentBytes {
		if err := r.fetchSegment(ctx, conn, wal.SegmentName(at.Epoch, at.LSN)); err != nil {
			return err
		}
	}
	return r.data().RequireWAL(wal.Position{Epoch: at.Epoch, LSN: needed})
}

// leftUntouched reports whether pg_rewind ended by its own choice before it
// announced its plan, which it does before its first write.
func leftUntouched(output string, err error) bool {
	var exit *exec.ExitError
	chose := err == nil || errors.As(err, &exit) && exit.Exited()
	return chose && len(output) < workspace.OutputBytes && !strings.Contains(output, "need to copy")
}

// ensureCleanStop replays all the WAL as a standby. pg_rewind would recover crashed
// data as a primary, and so write WAL in an epoch that isn't this node's.
//
// A standby's clean stop proves nothing, since it may have come in the middle of
// replay. pg_rewind trusts that no page is newer than the minimum recovery point,
// and none older than the last shared checkpoint. Both hold only after a full replay.
func (i *Instance) ensureCleanStop(ctx context.Context) error {
	if err := i.requireStopped(); err != nil {
		return err
	}
	control, end, err := i.Data.ControlAndEnd()
	if err != nil || control.StoppedAsPrimary {
		return err
	}
	// Data that lacks WAL never becomes consistent. But giving up costs a whole
	// copy, so a long replay gets as long as it would take on a slow disk.
	const slowReplay = 4 << 20 // bytes a second
	replay := time.Duration((end.LSN-min(control.Redo, end.LSN))/slowReplay) * time.Second
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second+replay)
	defer cancel()
	server, err := i.startStandby(ctx, "--primary-conninfo=", "--wal-retrieve-retry-interval=1s")
	if err != nil {
		return err
	}
	return errors.Join(server.AwaitReplay(ctx, end.LSN), server.Stop(ctx))
}

// abandonRewind keeps the data of a Rewind that didn't finish, marked so that no page is taken from it.
func (i *Instance) abandonRewind() error {
	if !i.ws.Exists(rewindingDir) {
		return nil
	}
	err := datadir.In(i.ws, rewindingDir).Doubt()
	if err == nil {
		err = i.Quarantine.AddData(rewindingDir)
	}
	if err != nil { // both other seats held its writes, and this one may need the room
		i.ws.Log().Warn("cannot set half-rewound data aside", "err", err)
	}
	return i.ws.Remove(rewindingDir)
}

var errDisputed = errors.New("its data may be the only right one, and so is not changed in place")
