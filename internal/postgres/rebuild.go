package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"zoneproof/internal/link"
	"zoneproof/internal/postgres/copier"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/quarantine"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/stop"
	"zoneproof/internal/wal"
)

// Source opens a raw connection to the primary's PostgreSQL.
type Source func(context.Context) (net.Conn, error)

// Adopt puts the finished Copy in the place of the data, if any, and sets that aside. PostgreSQL
// must be stopped. After a crash or an error, Open or Survey finds either the old data or the new.
func (i *Instance) Adopt() error {
	if err := i.requireStopped(); err != nil {
		return err
	}
	if !i.ws.Exists(copyDir) {
		return errors.New("there is no finished copy to adopt")
	}
	if err := i.verifier.NoteCorrupt(); err != nil {
		return err
	}
	if !i.Data.Exists() {
		return i.ws.Rename(copyDir, dataDir)
	}
	if err := i.ws.Rename(dataDir, replacedDir); err != nil {
		return err
	}
	return i.finishSwap()
}

// Rewind undoes, in place, what this PostgreSQL has and the primary lacks.
// PostgreSQL must be stopped. After any error, Copy instead: the data is
// then either as it was, or set aside (see Data.Exists).
func (i *Instance) Rewind(ctx context.Context, source Source) error {
	if err := i.rewind(ctx, source); err != nil {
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

func (i *Instance) rewind(ctx context.Context, source Source) error {
	if i.Quarantine.Standing() == quarantine.Disputed {
		return errDisputed
	}
	// Until its first checkpoint, a new primary's pg_control names the old timeline.
	results, err := query(ctx, source, Database, "CHECKPOINT",
		"SELECT pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_flush_lsn())")
	if err != nil {
		return err
	}
	openSegment := string(results[0].Rows[0][0])
	if err := i.ensureCleanStop(ctx); err != nil {
		return err
	}
	own, err := i.Data.Log()
	if err != nil {
		return err
	}
	theirs, err := historyOf(ctx, source, openSegment)
	if err != nil {
		return err
	}
	shared := i.sharedSegments(theirs, own.End)
	slot := i.neededSlot(ctx, own.History.Shared(theirs))
	if slot == nil { // a copy would lose it
		if err := execute(ctx, source, Database, fmt.Sprintf(refuseIfCopyIsCheaper, len(shared)*wal.SegmentBytes)); err != nil {
			return err
		}
	}
	unconfirmed, err := copier.FindUnconfirmed(ctx, source, i.Data, own.History.Shared(theirs))
	if err != nil {
		return err
	}
	written, err := i.Data.Pages().WriteTimes()
	if err != nil {
		return err
	}
	var fetched fetchedPages
	err = i.withSlots(ctx, source, rewindingDir, func() error {
		return i.keeping(shared, fetched.from(source), func(source Source) error { return i.runRewind(ctx, source) })
	})
	if err == nil {
		stop.At(stop.MidRewind)
		err = i.requireReplayFrom(own.Checkpoint.LSN)
	}
	if err == nil {
		err = i.completePages(ctx, source, unconfirmed, written, fetched.wait())
	}
	if err == nil {
		err = i.dropSegmentsAfter(openSegment)
	}
	if err == nil {
		err = i.completeWAL(ctx, source, openSegment)
	}
	if err == nil {
		i.keepOwnSlot(ctx, source, slot, openSegment)
		err = i.ws.Publish(rewindingDir, dataDir)
	}
	return errors.Join(err, i.abandonRewind())
}

// runRewind leaves its result in rewindingDir, or else puts back data that is untouched.
func (i *Instance) runRewind(ctx context.Context, source Source) error {
	if err := i.renameData(rewindingDir); err != nil && i.Data.Exists() {
		return err
	} else if err != nil {
		return errors.Join(err, i.ws.Rename(rewindingDir, dataDir))
	}
	output, err := i.runAgainst(ctx, i.trickle(source, rewindingDir), "pg_rewind", "--source-server", conninfo(i.ws, sourcePort),
		"--target-pgdata", i.ws.ProgramPath(rewindingDir), "--no-ensure-shutdown", "--no-sync", "--progress")
	if leftUntouched(output, err) {
		// That includes "no rewind required", which pg_rewind decides from the
		// data files, although the WAL may have diverged.
		return errors.Join(fmt.Errorf("pg_rewind changed nothing: %s", strings.TrimSpace(output)), i.ws.Rename(rewindingDir, dataDir))
	}
	return err
}

// requireReplayFrom checks that the rewound data replays from no later than the last
// checkpoint that its pages hold. PostgreSQL may skip a restartpoint.
func (i *Instance) requireReplayFrom(flushed wal.LSN) error {
	chosen, err := datadir.In(i.ws, rewindingDir).BackupCheckpoint()
	if err == nil && chosen > flushed {
		err = fmt.Errorf("pg_rewind chose the checkpoint at %s, but the data holds only that at %s", chosen, flushed)
	}
	return err
}

// completePages replaces those that pg_rewind should not have kept, and verifies all that have come.
func (i *Instance) completePages(ctx context.Context, source Source, unconfirmed copier.Unconfirmed, before map[relfile.File]time.Time, fetched map[string][]uint32) error {
	rewound := datadir.In(i.ws, rewindingDir)
	if err := unconfirmed.Fetch(ctx, i.trickle(source, rewindingDir), rewound, fetched); err != nil {
		return err
	}
	if err := i.verifier.Rewound(ctx, source, rewound, before, fetched); err != nil {
		return err
	}
	return makeOwn(ctx, source, rewound)
}

// dropSegmentsAfter removes the segments that the primary began while pg_rewind
// was fetching them. They may follow a gap, and would then raise the Position
// past what can be replayed.
func (i *Instance) dropSegmentsAfter(last string) error {
	dir := filepath.Join(rewindingDir, "pg_wal")
	entries, err := os.ReadDir(i.ws.Path(dir))
	for _, entry := range entries {
		if name := entry.Name(); len(name) == len(last) && name > last {
			err = errors.Join(err, i.ws.Remove(filepath.Join(dir, name)))
		}
	}
	return err
}

// completeWAL fetches the primary's WAL from a segment on, since the data is consistent only past its insert position of
// just now. PostgreSQL would ask for that only after its replay, and to lose the primary before then would cost a copy.
func (i *Instance) completeWAL(ctx context.Context, source Source, first string) error {
	conn, err := source.Connect(ctx)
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
	at, _ := wal.ParseSegmentName(first)
	for ; wal.SegmentName(at.Epoch, at.LSN) <= string(ended.Rows[0][1]); at.LSN += wal.SegmentBytes {
		if err := i.fetchSegment(ctx, conn, rewindingDir, wal.SegmentName(at.Epoch, at.LSN)); err != nil {
			return err
		}
	}
	return datadir.In(i.ws, rewindingDir).RequireWAL(wal.Position{Epoch: at.Epoch, LSN: needed})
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

// runAgainst runs a program while the socket of sourcePort leads to source.
func (i *Instance) runAgainst(ctx context.Context, source Source, program string, args ...string) (string, error) {
	listener, err := i.listen(sourcePort)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var tunnels sync.WaitGroup
	tunnels.Go(func() {
		for {
			local, err := listener.Accept()
			if err != nil {
				return
			}
			tunnels.Go(func() {
				if err := tunnel(ctx, local, source); err != nil {
					cancel(err)
				}
			})
		}
	})
	output, err := i.ws.Run(ctx, program, args...)
	if errors.Is(err, context.Canceled) {
		err = context.Cause(ctx)
	}
	cancel(nil)
	_ = listener.Close()
	tunnels.Wait()
	return output, err
}

// tunnel joins local to a new connection from source, until either or ctx ends.
func tunnel(ctx context.Context, local net.Conn, source Source) error {
	remote, err := source(ctx)
	if err != nil {
		return errors.Join(err, local.Close())
	}
	link.Splice(ctx, local, remote)
	return nil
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

// finishSwap completes an Adopt that a crash or an error has cut short.
func (i *Instance) finishSwap() error {
	if !i.ws.Exists(replacedDir) {
		return nil
	}
	if !i.Data.Exists() && i.ws.Exists(copyDir) {
		if err := i.ws.Rename(copyDir, dataDir); err != nil {
			return err
		}
	}
	return i.Quarantine.AddData(replacedDir)
}

var errDisputed = errors.New("its data may be the only right one, and so is not changed in place")
