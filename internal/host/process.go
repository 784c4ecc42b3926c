package host

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"zoneproof/internal/topology"
)

const (
	// imageVariable tells the next host which image a process runs.
	imageVariable = "ZONEPROOF_IMAGE"
	stopGrace     = 30 * time.Second
)

// process is a running node or router, whichever host started it. It is held by a
// pidfd, so a signal can't reach a later process with the same id.
type process struct {
	pid    int
	image  string
	listen string
	since  time.Time // when this host started or found it
	ready  bool

	pidfd  *os.File
	exited chan struct{}
	exit   string // is set before exited is closed
}

// arguments begins every command line. By these words, a process is found again.
func arguments(kind topology.Kind, at home) []string {
	return []string{string(kind), "--config", at.Config(), "--data", at.Data(), "--listen"}
}

// spawn starts a process that will outlive the host.
func spawn(program, image string, kind topology.Kind, at home, listen string, flags []string) (*process, error) {
	log, err := at.openLog()
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }() // the process has its own copy
	pidfd := -1
	cmd := exec.Command(program, slices.Concat(arguments(kind, at), []string{listen}, flags)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = string(at.Home), log, log
	cmd.Env = append(os.Environ(), imageVariable+"="+image)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, PidFD: &pidfd}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &process{pid: cmd.Process.Pid, image: image, listen: listen}
	p.watch(pidfd, func() string {
		_ = cmd.Wait() // ProcessState says how it ended
		return cmd.ProcessState.String()
	})
	return p, nil
}

// watch closes exited when the process ends, without holding a thread until then.
func (p *process) watch(pidfd int, reap func() string) {
	_ = unix.SetNonblock(pidfd, true) // it fails only on a closed file
	p.pidfd, p.exited, p.since = os.NewFile(uintptr(pidfd), "pidfd"), make(chan struct{}), time.Now()
	raw, _ := p.pidfd.SyscallConn() // it fails only on no file
	go func() {
		err := raw.Read(func(fd uintptr) bool {
			for {
				if ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); !errors.Is(err, unix.EINTR) {
					return ready > 0
				}
			}
		})
		if err == nil {
			p.exit = reap()
			close(p.exited)
		}
		p.release()
	}()
}

// release stops watching, and leaves the process running.
func (p *process) release() { _ = p.pidfd.Close() }

func (p *process) ended() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// signal does nothing to a process that has ended.
func (p *process) signal(signal unix.Signal) {
	raw, _ := p.pidfd.SyscallConn() // it fails only on no file
	_ = raw.Control(func(fd uintptr) { _ = unix.PidfdSendSignal(int(fd), signal, nil, 0) })
}

// stop returns once the process has ended, or ctx has.
func (p *process) stop(ctx context.Context) error {
	p.signal(unix.SIGTERM)
	p.signal(unix.SIGCONT)
	defer time.AfterFunc(stopGrace, func() { p.signal(unix.SIGKILL) }).Stop()
	select {
	case <-p.exited:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// listening asks the kernel, since a connection to a port that two routers share
// may reach either.
func (p *process) listening() bool {
	proc, err := procfs.NewProc(p.pid)
	if err != nil {
		return false
	}
	open, _ := proc.FileDescriptorTargets() // none if it has ended
	return slices.ContainsFunc(slices.Concat(listeners("tcp", p.listen), listeners("tcp6", p.listen)), func(socket string) bool {
		return slices.Contains(open, socket)
	})
}

// listeners names the sockets that listen at an address's port. They come first
// in the kernel's table, so it needn't list a busy router's connections.
func listeners(table, address string) (sockets []string) {
	const localField, stateField, inodeField, listenState = 1, 3, 9, "0A"
	file, err := os.Open("/proc/net/" + table)
	if err != nil {
		return nil // a machine may have no IPv6
	}
	defer func() { _ = file.Close() }() // it is only read
	port, _ := strconv.Atoi(address[strings.LastIndexByte(address, ':')+1:])
	lines := bufio.NewScanner(file)
	for lines.Scan(); lines.Scan(); { // past the heading
		fields := strings.Fields(lines.Text())
		if len(fields) <= inodeField || fields[stateField] != listenState {
			break
		}
		if strings.HasSuffix(fields[localField], fmt.Sprintf(":%04X", port)) {
			sockets = append(sockets, "socket:["+fields[inodeField]+"]")
		}
	}
	return sockets
}

// findProcesses returns what earlier hosts started in a machine's folder, oldest
// first. The kernel is the only record, so none can be stale or missing.
func findProcesses(machineDir string) (map[home][]*process, error) {
	all, err := procfs.AllProcs()
	if err != nil {
		return nil, fmt.Errorf("list processes: %w", err)
	}
	found, started := map[home][]*process{}, map[*process]uint64{}
	for _, proc := range all {
		if p, _, _ := recognize(proc, machineDir); p == nil {
			continue
		}
		pidfd, err := unix.PidfdOpen(proc.PID, 0)
		if errors.Is(err, unix.ESRCH) {
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("watch process %d, which needs Linux 5.4 or later: %w", proc.PID, err)
		}
		// The id may have been reused since the first look; the pidfd can't be.
		p, at, ticks := recognize(proc, machineDir)
		if p == nil {
			_ = unix.Close(pidfd)
			continue
		}
		p.watch(pidfd, func() string { return "a status that only its parent sees" })
		found[at], started[p] = append(found[at], p), ticks
	}
	for _, list := range found {
		slices.SortFunc(list, func(a, b *process) int { return cmp.Compare(started[a], started[b]) })
	}
	return found, nil
}

// recognize returns nil unless a host started the process: it is this user's, leads
// its own session, and has the folder, arguments and environment that spawn gives.
func recognize(proc procfs.Proc, machineDir string) (_ *process, at home, startTicks uint64) {
	args, _ := proc.CmdLine() // empty if it has ended
	if len(args) < 8 {
		return nil, at, 0
	}
	at = homeOf(machineDir, filepath.Base(filepath.Dir(args[3])))
	if !slices.Equal(args[1:7], arguments(topology.Kind(args[1]), at)) {
		return nil, at, 0
	}
	stat, statErr := proc.Stat()
	status, statusErr := proc.NewStatus()
	if statErr != nil || statusErr != nil || stat.Session != proc.PID || status.UIDs[0] != uint64(os.Getuid()) {
		return nil, at, 0
	}
	// A container may have the same path for another folder.
	working, _ := os.Stat(fmt.Sprintf("/proc/%d/cwd", proc.PID))
	folder, _ := os.Stat(string(at.Home))
	environment, _ := proc.Environ()
	for _, variable := range environment {
		if image, found := strings.CutPrefix(variable, imageVariable+"="); found && os.SameFile(working, folder) {
			return &process{pid: proc.PID, image: image, listen: args[7]}, at, stat.Starttime
		}
	}
	return nil, at, 0
}

// StopAll ends the processes that hosts have started on a machine, routers first,
// and counts them. The caller holds the host's data folder, so none restarts them.
func StopAll(ctx context.Context, hostConfig string) (stopped int, _ error) {
	dir, err := machineFolder(hostConfig)
	if err != nil {
		return 0, err
	}
	found, err := findProcesses(dir)
	for _, kind := range []topology.Kind{topology.RouterKind, topology.NodeKind} {
		var stopping errgroup.Group
		for at, processes := range found {
			for _, p := range processes {
				if strings.HasPrefix(filepath.Base(string(at.Home)), string(kind)) {
					stopped++
					stopping.Go(func() error { return p.stop(ctx) })
				}
			}
		}
		err = errors.Join(err, stopping.Wait())
	}
	return stopped, err
}
