package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wal"
)

// Server is one run of PostgreSQL. Its methods may be called concurrently.
type Server struct {
	instance *Instance
	process  *workspace.Process
	pidFile  string
	limits   datadir.Limits
	monitor  monitor
	done     chan struct{}
	logged   atomic.Int64 // see NoteLogged
	promoted atomic.Bool
	// condemned says that its processes will never run again, though they may still exist.
	condemned atomic.Bool
	// adopted is the start of a record. This run has begun the restartpoint of the last checkpoint up to there, or of a later one.
	adopted atomic.Uint64
	// checks counts the calls of Damaged, and refusals its logins in a row that have met a fault.
	checks, refusals atomic.Int32
}

// Start starts PostgreSQL, always as a standby (rule 8), and returns at once.
// It first sets aside what follows the last whole record, and forgets every timeline that has none.
func (i *Instance) Start(ctx context.Context) (*Server, error) { return i.start(ctx) }

// StartOnSlowDisk is Start for a disk whose syncs may be slow. If they are, a start after a kill syncs the whole file system once, and not each file.
// That waits for other programs' writes too, so it is no gain otherwise.
func (i *Instance) StartOnSlowDisk(ctx context.Context) (*Server, error) {
	if !isAlwaysSlow(func() error { return workspace.Sync(i.Data.Path(datadir.ControlFile)) }) {
		return i.start(ctx)
	}
	return i.start(ctx, "--recovery-init-sync-method=syncfs")
}

// isAlwaysSlow reports whether a thousand such syncs would outlast a winner's second try. It tries a few, since one may only have waited for a core.
func isAlwaysSlow(sync func() error) bool {
	const tries, slow = 4, 5 * time.Millisecond
	for range tries {
		if began := time.Now(); sync() == nil && time.Since(began) < slow {
			return false
		}
	}
	return true
}

func (i *Instance) start(ctx context.Context, args ...string) (*Server, error) {
	server, err := i.startStandby(ctx, args...)
	if err != nil {
		return nil, fmt.Errorf("start PostgreSQL: %w", err)
	}
	return server, nil
}

const standbyFile = dataDir + "/standby.signal"

func (i *Instance) startStandby(ctx context.Context, args ...string) (*Server, error) {
	if err := i.prepareRecovery(ctx); err != nil {
		return nil, err
	}
	// A condemned run was in the middle of no write, and a shard may be waiting.
	if !i.wasCondemned() || i.Data.HasBackupLabel() {
		if err := i.Data.ClearTornMaps(ctx); err != nil {
			i.ws.Log().Warn("cannot clear the torn pages of maps", "err", err)
		}
	}
	required, err := i.Data.RequiredLimits()
	if err = errors.Join(err, i.Data.RequireOwnWAL(), i.ws.WriteFile(standbyFile, "")); err != nil {
		return nil, err
	}
	if i.Data.Doubted() {
		args = slices.Concat(args, withoutVacuum)
	}
	return i.launch(dataDir, i.wanted.Max(required).Max(i.roomForLocks()), args...)
}

func (i *Instance) prepareRecovery(ctx context.Context) error {
	if err := errors.Join(ctx.Err(), i.requireStopped()); err != nil {
		return err
	}
	if err := i.Data.PrepareRecovery(ctx); err != nil {
		return err
	}
	return i.ws.Remove(promoteFile, recoveryFile, countersFile)
}

func (i *Instance) launch(dir string, limits datadir.Limits, args ...string) (*Server, error) {
	// No earlier run is alive, but PostgreSQL would refuse to start if its id had been reused.
	pidFile := filepath.Join(dir, "postmaster.pid")
	if err := errors.Join(i.ws.Remove(pidFile, socketName(serverPort)+".lock"), i.writeConfig()); err != nil {
		return nil, err
	}
	process, err := i.ws.Spawn("postgres", slices.Concat([]string{
		"-D", i.ws.ProgramPath(dir), "--config-file=" + i.ws.ProgramPath(configFile), "--cluster-name=" + i.ws.Label(),
	}, limits.Assignments("--"), args)...)
	if err != nil {
		return nil, err
	}
	i.Deferral = nil
	i.misread.Store(false)
	i.overrun.Clear()
	i.server = &Server{
		instance: i, process: process, pidFile: i.ws.Path(pidFile), limits: limits, monitor: newMonitor(i), done: make(chan struct{}),
	}
	go i.server.watch()
	return i.server, nil
}

func (s *Server) watch() {
	defer close(s.done)
	// The one System V segment would outlive a kill, and a machine has only
	// 4096. Marked for removal now, it goes with the last process.
	ctx := context.Background()
	_ = s.process.Poll(ctx, func() (bool, error) { return s.releaseSegment(), nil })
	<-s.process.Done()
	s.releaseSegment()
	s.monitor.close(ctx)
}

// releaseSegment reports whether the segment's id is known yet.
func (s *Server) releaseSegment() bool {
	var key, id int
	if _, err := fmt.Sscan(s.pidFileLine(segmentLine), &key, &id); err != nil {
		return false
	}
	var segment unix.SysvShmDesc
	if _, err := unix.SysvShmCtl(id, unix.IPC_STAT, &segment); err == nil && int(segment.Cpid) == s.process.Pid() {
		_, _ = unix.SysvShmCtl(id, unix.IPC_RMID, nil)
	}
	return true
}

// Lines of postmaster.pid, counted from zero.
const (
	segmentLine = 6
	statusLine  = 7
)

func (s *Server) pidFileLine(index int) string {
	text, _ := os.ReadFile(s.pidFile)
	if lines := strings.Split(string(text), "\n"); index < len(lines)-1 {
		return strings.TrimSpace(lines[index])
	}
	return ""
}

// Ready waits until PostgreSQL accepts connections. That may take WAL from
// upstream (see datadir.Dir.Position), and doesn't mean that local WAL is replayed.
func (s *Server) Ready(ctx context.Context) error {
	return s.process.Poll(ctx, func() (bool, error) { return s.Accepting(), nil })
}

// Accepting reports whether PostgreSQL accepts connections now.
func (s *Server) Accepting() bool { return s.pidFileLine(statusLine) == "ready" && s.Err() == nil }

// Done is closed once every process of this run is gone.
func (s *Server) Done() <-chan struct{} { return s.done }

// Err says why the run ended, with the end of its log. It is nil while
// PostgreSQL runs, and after a clean stop.
func (s *Server) Err() error { return s.process.Err() }

// Stop shuts PostgreSQL down cleanly, or kills it if ctx ends first. A primary
// waits until each connected replica has flushed all its WAL, so close the
// connection of one that is silent.
func (s *Server) Stop(ctx context.Context) error {
	err := errors.Join(s.process.Signal(syscall.SIGINT), s.process.Wait(ctx))
	<-s.done
	return err
}

// Kill ends every process of this run at once, and returns when they are gone.
func (s *Server) Kill() {
	s.process.Kill()
	<-s.done
}

// Condemn is Kill for a primary that has handed over, on a machine that is short of CPU. It returns once no process can run again, and leaves their exits
// until after a respite. The run counts as stopped meanwhile, but the next one is held until they are gone.
// If ctx ends first, it is Kill.
func (s *Server) Condemn(ctx context.Context, respite time.Duration) {
	if s.instance.ws.Condemn(ctx, s.process, respite) {
		s.condemned.Store(true)
	} else {
		s.Kill()
	}
}

// Hurry ends such a hold on this run as soon as it can. It doesn't wait.
func (s *Server) Hurry() { s.process.Hurry() }

// Freeze stops every process of this run, until they are thawed or killed.
func (s *Server) Freeze() (thaw func()) { return s.process.Freeze() }

// Checkpoint runs a checkpoint, or on a standby a restartpoint.
func (s *Server) Checkpoint(ctx context.Context) error {
	return execute(ctx, s.instance.Dial, Database, "CHECKPOINT")
}

// ForgetEpochs removes the history files from long before an epoch that this standby
// is replaying. The next Start makes those that it needs again, so it must not overlap one.
func (s *Server) ForgetEpochs(ctx context.Context, replaying wal.Epoch) error {
	return s.instance.Data.RemoveHistories(ctx, datadir.OldestKept(replaying))
}

// Redo is where this run's replay would start after a crash.
func (s *Server) Redo() (wal.LSN, error) { return s.instance.Data.Redo() }
