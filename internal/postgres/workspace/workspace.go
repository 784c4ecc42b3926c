// Package workspace is the private folder in which PostgreSQL's programs run: their processes,
// and durable changes to its files. It knows nothing of what those files mean.
package workspace

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"zoneproof/internal/disk"
)

// RunDir holds what lasts only for one run, such as sockets and configuration.
const RunDir = "run"

// Workspace is a private folder in which PostgreSQL's programs run, as nobody
// if this process is root.
//
// Programs inherit the folder as an open file and reach it through /proc. So
// its parents need not let them in, and a socket's path is always short.
type Workspace struct {
	bin   string
	path  string
	dir   *os.File            // holds the lock
	owner *syscall.Credential // nil unless this process is root
	label string              // on the command line of each long-lived process
	log   *slog.Logger
	// condemned is the last program that was, until the next one is spawned.
	condemned atomic.Pointer[Process]
}

// Open creates the folder if need be, locks it, and ends the processes
// that an earlier user of the same path left behind. An empty bin means FindBin.
func Open(bin, dir string, log *slog.Logger) (_ *Workspace, err error) {
	if log == nil {
		log = slog.Default()
	}
	w := &Workspace{bin: bin, log: log}
	if bin == "" {
		if w.bin, err = FindBin(); err != nil {
			return nil, err
		}
	}
	if w.owner, err = unprivilegedUser(); err != nil {
		return nil, err
	}
	if w.path, err = makeRealDir(dir); err != nil {
		return nil, err
	}
	w.label = fmt.Sprintf("zoneproof-%.8x", sha256.Sum256([]byte(w.path)))
	if w.dir, err = lockDir(w.path); err != nil {
		return nil, err
	}
	if err = errors.Join(w.dir.Chmod(0o700), w.HandOver("."), w.endProcesses()); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

func unprivilegedUser() (*syscall.Credential, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	nobody, err := user.Lookup("nobody")
	if err != nil {
		return nil, fmt.Errorf("PostgreSQL can't run as root; add the user nobody, or run as another user: %w", err)
	}
	uid, uidErr := strconv.ParseUint(nobody.Uid, 10, 32)
	gid, gidErr := strconv.ParseUint(nobody.Gid, 10, 32)
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}, errors.Join(uidErr, gidErr)
}

func makeRealDir(dir string) (string, error) {
	if dir == "" {
		return "", errors.New("no folder was named for PostgreSQL")
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(dir)
}

// lockDir takes its lock on a file description of its own. Programs get
// another, or a leftover process would keep the lock.
func lockDir(path string) (*os.File, error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := disk.Lock(dir, unix.LOCK_EX); err != nil {
		_ = dir.Close()
		return nil, fmt.Errorf("lock %s: %w; stop the node that is using it", path, err)
	}
	return dir, nil
}

// Close unlocks the folder. It ends no process.
func (w *Workspace) Close() error {
	// A child between fork and exec shares the lock, so closing is not enough.
	return errors.Join(unix.Flock(int(w.dir.Fd()), unix.LOCK_UN), w.dir.Close())
}

// Bin holds the programs.
func (w *Workspace) Bin() string { return w.bin }

// Label must be on the command line of each long-lived process, so that the next Open can end it.
func (w *Workspace) Label() string { return w.label }

// Log also gets the programs' output.
func (w *Workspace) Log() *slog.Logger { return w.log }

// Path is where this process finds a file of the workspace.
func (w *Workspace) Path(name ...string) string {
	return filepath.Join(w.path, filepath.Join(name...))
}

// ShortPath is like Path, but short enough for a socket. It holds until Close, and is empty after that,
// when a connection's last cancel request may still ask for it.
func (w *Workspace) ShortPath(name ...string) (path string) {
	if dir, err := w.dir.SyscallConn(); err == nil {
		_ = dir.Control(func(fd uintptr) { path = throughFD(fd, name) }) // it fails only once that is closed
	}
	return path
}

// ProgramPath is where a program finds a file of the workspace.
func (*Workspace) ProgramPath(name ...string) string {
	const firstExtraFile = 3
	return throughFD(firstExtraFile, name)
}

func throughFD(fd uintptr, name []string) string {
	return filepath.Join(fmt.Sprint("/proc/self/fd/", fd), filepath.Join(name...))
}

// WriteFile writes a file that programs can read and change. It doesn't sync.
func (w *Workspace) WriteFile(name, content string) error {
	file, err := os.OpenFile(w.Path(name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return err
	}
	// Not by name: PostgreSQL may already have seen a signal file, and removed it.
	if _, err = file.WriteString(content); err == nil && w.owner != nil {
		err = file.Chown(int(w.owner.Uid), int(w.owner.Gid))
	}
	return errors.Join(err, file.Close())
}

// HandOver gives a file to the user that runs the programs.
func (w *Workspace) HandOver(name string) error {
	if w.owner == nil {
		return nil
	}
	return os.Lchown(w.Path(name), int(w.owner.Uid), int(w.owner.Gid))
}

// Run runs a program to its end, and returns the last part of its output, even
// with an error. If ctx ends first, the program is killed.
func (w *Workspace) Run(ctx context.Context, program string, args ...string) (string, error) {
	if err := ctx.Err(); err != nil {
		return "", err
	}
	process, err := w.Spawn(program, args...)
	if err != nil {
		return "", err
	}
	err = process.Wait(ctx)
	return process.output.String(), err
}
