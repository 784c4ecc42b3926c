package postgres

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"syscall"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/postgres/copier"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/verify"
	"zoneproof/internal/wal"
)

// Copy takes the primary's data, with the WAL that makes it consistent and the primary's slots, and verifies it. Unless judge
// objects, it keeps that beside the current data until Adopt or the next Open. PostgreSQL may be running.
// If it is cut short, the next Copy goes on with what it has, even in another process.
func (i *Instance) Copy(ctx context.Context, source Source, options copier.Options, judge func(verify.Verdict) error) error {
	if err := i.finishSwap(); err != nil {
		return err
	}
	if err := i.ws.Remove(copyDir); err != nil {
		return err
	}
	err := i.copy(ctx, source, copier.New(i.ws, buildingDir, options), judge)
	if err == nil {
		return nil
	}
	suspect := errors.Is(err, verify.ErrDamagedSource) || options.Suspect != nil && options.Suspect()
	if !i.HasUnfinishedCopy() || suspect || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		err = errors.Join(err, i.AbandonCopy())
	}
	return fmt.Errorf("copy from the primary: %w", err)
}

func (i *Instance) copy(ctx context.Context, source Source, work *copier.Copy, judge func(verify.Verdict) error) error {
	built := rebuild{ws: i.ws, source: source, dir: buildingDir}
	if err := built.withSlots(ctx, func() error { return work.Fill(ctx, source) }); err != nil {
		return err
	}
	dir := built.data()
	verdict, err := i.verifier.Copy(ctx, source, dir, work.Sound())
	if err == nil {
		err = makeOwn(ctx, source, dir)
	}
	if err != nil {
		return err
	}
	if err := errors.Join(copier.Forget(dir), judge(verdict)); err != nil {
		return err
	}
	return i.ws.Publish(buildingDir, copyDir)
}

// makeOwn rids copied or rewound data of what is only the other seat's, and checks the small files that are left.
func makeOwn(ctx context.Context, source Source, dir datadir.Dir) error {
	return errors.Join(dir.ForgetLastUsed(), dir.RenewConstants(), verify.SmallFiles(ctx, source, dir))
}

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

// AbandonCopy frees the room of one that was cut short.
func (i *Instance) AbandonCopy() error {
	return errors.Join(copier.Forget(datadir.In(i.ws, buildingDir)), i.ws.Remove(buildingDir))
}

// PassCheckpoint returns once the files have every change before one that the primary has just ended. It may be called at any time.
func (i *Instance) PassCheckpoint(ctx context.Context, redo wal.LSN) error {
	const attempts, pause = 25, 200 * time.Millisecond // a standby may have yet to replay it
	for attempt := 1; ; attempt++ {
		if _, err := i.ResumeBase(ctx, redo); err == nil || attempt == attempts || !chans.Sleep(ctx, pause) {
			return err
		}
	}
}

// DataBytes is about how much a Copy takes.
func (s Source) DataBytes(ctx context.Context) (int64, error) {
	results, err := query(ctx, s, Database, "SELECT pg_database_size(current_database())")
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(string(results[0].Rows[0][0]), 10, 64)
}

// HasUnfinishedCopy says that the next Copy may go on with the last.
func (i *Instance) HasUnfinishedCopy() bool { return copier.IsResumable(datadir.In(i.ws, buildingDir)) }
