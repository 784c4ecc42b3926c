package host_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/config"
	"zoneproof/internal/control/controltest"
	"zoneproof/internal/health"
	"zoneproof/internal/host"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/dev/proctree"
	"zoneproof/internal/lab/onsale"
	"zoneproof/internal/link"
	"zoneproof/internal/provision"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/topology"
)

// crashingRelease passes a host's trial, and then won't start.
const crashingRelease = "#!/bin/sh\n[ \"$1\" = --help ]\n"

// The machines. Each of the first three holds its zone's seats and a router, and
// the last is a spare in zone a.
const a, b, c, spare = 0, 1, 2, 3

var (
	machines = []int{a, b, c}
	services = []string{"metadata:0", "control:0"}
)

// fleet is a small site with a registry, which starts on the image v1.
type fleet struct {
	*controltest.Site
	t        *testing.T
	binary   string
	registry proctree.ID
	// repository is where images are pushed.
	repository, v1 string
	first          *topology.Topology
	names          []string // of the machines
	endpoint       *link.Endpoint
}

func startFleet(t *testing.T, shards int) *fleet { return startFleetOn(t, shards, "one") }

// startFleetOn runs an image of a release, or with none the hosts' own binary.
func startFleetOn(t *testing.T, shards int, release string) *fleet {
	address := fmt.Sprintf("127.%d.249.%d:5000", 2+rand.N(250), 1+rand.N(250))
	f := &fleet{t: t, binary: devtest.Binary(t), repository: address + "/zoneproof"}
	registry := exec.Command(f.binary, "dev", "registry", "--listen", address, "--data", t.TempDir())
	registry.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	f.registry = f.run(registry)
	if release != "" {
		f.v1 = f.push("v1", f.release(release))
	}

	f.Site = controltest.StartSmall(t, controltest.Options{Shards: shards, ControlFlags: []string{"--drills", "0"}}, f.v1)
	t.Cleanup(f.showLogs)
	for zone := range topology.Zone(topology.Zones) {
		f.names = append(f.names, f.Machine(zone, controltest.NodeMachine))
	}
	f.names = append(f.names, f.Machine(0, controltest.SpareMachine))
	var err error
	f.first, err = topology.Read(filepath.Join(f.Dir, topology.File))
	require.NoError(t, err)
	f.endpoint = link.NewEndpoint(f.Client.Identity, nil)
	f.awaitWhole()
	return f
}

// run starts a command that is killed when the test ends.
func (f *fleet) run(cmd *exec.Cmd) proctree.ID {
	_, err := proctree.Start(cmd, nil)
	require.NoError(f.t, err)
	id := proctree.Identify(cmd.Process.Pid)
	f.t.Cleanup(func() { require.NoError(f.t, proctree.Kill([]proctree.ID{id})) })
	return id
}

func (f *fleet) showLogs() {
	if f.t.Failed() {
		logs, _ := filepath.Glob(filepath.Join(f.Dir, provision.MachinesDir, "*", "[nr]*", "log"))
		for _, log := range logs {
			f.t.Logf("the end of %s:\n%s", log, dev.LogTail(log, 20))
		}
	}
}

// release is the working tree's binary with a suffix, which gives it another digest.
func (f *fleet) release(suffix string) string {
	binary, err := os.ReadFile(f.binary)
	require.NoError(f.t, err)
	return string(binary) + suffix
}

func (f *fleet) push(tag, binary string) (pinned string) {
	path := filepath.Join(f.t.TempDir(), "zoneproof")
	require.NoError(f.t, os.WriteFile(path, []byte(binary), 0o600))
	f.await("the registry to take "+tag, func() error {
		var said strings.Builder // a slow push shows its progress there
		push := exec.Command(f.binary, "image", "push", f.repository+":"+tag, "--binary", path)
		push.Stderr = &said
		output, err := push.Output()
		pinned = strings.TrimSpace(string(output))
		return unless(err == nil, "%s", &said)
	})
	return pinned
}

// path names a file in a machine's folder.
func (f *fleet) path(machine int, names ...string) string {
	return filepath.Join(f.Folder(f.names[machine]), filepath.Join(names...))
}

// hosts returns the names of some machines' hosts.
func (f *fleet) hosts(machines ...int) (names []string) {
	for _, machine := range machines {
		names = append(names, topology.HostName(f.names[machine]))
	}
	return names
}

// operate runs an operator's command that may fail.
func (f *fleet) operate(args ...string) (string, error) {
	output, err := controltest.Operate(f.binary, filepath.Join(f.Dir, provision.OperatorDir), args...)
	return output, unless(err == nil, "%s", output)
}

func (f *fleet) signalServices(signal syscall.Signal) {
	require.NoError(f.t, syscall.Kill(f.registry.PID, signal))
	f.Signal(signal, services...)
}

// powerOff ends all that a machine runs, and loses its memory.
func (f *fleet) powerOff(machine int) {
	f.Lose(f.names[machine])
	require.NoError(f.t, os.RemoveAll(filepath.Join(f.Dir, "run", f.names[machine])))
}

func unless(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

func (f *fleet) await(what string, check func() error) {
	f.t.Helper()
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		require.Less(f.t, time.Since(start), controltest.Patience, "waiting for %s: %v", what, err)
	}
}

func (f *fleet) awaitStatus(machine int, what string, holds func(*host.Status) bool) (status *host.Status) {
	f.t.Helper()
	f.await(what, func() (err error) {
		if status, err = host.Ask(f.t.Context(), f.endpoint, *f.first.Machine(f.names[machine])); err != nil {
			return err
		}
		return unless(holds(status), "%+v", status)
	})
	return status
}

func (f *fleet) status(machine int) *host.Status {
	f.t.Helper()
	return f.awaitStatus(machine, "the host to answer", func(*host.Status) bool { return true })
}

// awaitImage waits until all of a machine's processes are ready on an image, and
// returns their ids.
func (f *fleet) awaitImage(machine int, image string) map[string]int {
	f.t.Helper()
	status := f.awaitStatus(machine, "processes on "+image, func(s *host.Status) bool {
		return !slices.ContainsFunc(s.Processes, func(p host.Process) bool { return !p.Ready || p.Image != image })
	})
	pids := map[string]int{}
	for _, p := range status.Processes {
		pids[p.Name] = p.PID
	}
	return pids
}

func (f *fleet) awaitWhole() {
	f.t.Helper()
	for _, url := range f.URLs {
		f.await("every shard to be whole", func() error {
			cluster, err := admin.Remote(url).Status(f.t.Context())
			if err != nil {
				return err
			}
			return unless(!slices.ContainsFunc(cluster.Shards, func(s health.Shard) bool { return s.State != health.Whole }), "%+v", cluster.Shards)
		})
	}
}

// offer edits the newest topology, and gives it to the host of machine a only.
func (f *fleet) offer(edit func(*topology.Topology)) uint64 {
	store, err := topology.OpenStore(f.path(a, "host", "data"), f.t.TempDir(), slog.Default())
	require.NoError(f.t, err)
	current, _ := store.Current()
	next := current.Next()
	edit(next)
	sender := config.Process{Topology: store, Endpoint: f.endpoint, Log: slog.Default()}
	_, err = sender.SwapTopology(f.t.Context(), next, f.first.Machine(f.names[a]).Address, f.hosts(a)[0])
	require.NoError(f.t, err)
	return next.Version
}

// sell starts a sale, and returns what ends it and checks its history. Its buyers
// don't leave a router that is merely slow, so any error is the cluster's.
func (f *fleet) sell() (finish func() *onsale.Report) {
	var (
		report               *onsale.Report
		err                  error
		started, stop, ended = make(chan struct{}), make(chan struct{}), make(chan struct{})
	)
	go func() {
		defer close(ended)
		report, err = onsale.Run(f.t.Context(), onsale.Config{
			URLs: f.URLs, Rate: 60, Duration: 10 * time.Minute, Events: 8, Connections: 8, RouterTimeout: 3 * time.Second,
			Started: func(onsale.Sale) { close(started) }, Stop: stop,
		})
	}()
	select {
	case <-started:
	case <-ended:
		require.NoError(f.t, err)
	}
	return func() *onsale.Report {
		f.t.Helper()
		close(stop)
		<-ended
		require.NoError(f.t, err)
		require.NoError(f.t, report.Err())
		f.t.Logf("served %d requests, with errors %v; the longest took %s", report.All.Served, report.Errors, report.All.Max)
		return report
	}
}
