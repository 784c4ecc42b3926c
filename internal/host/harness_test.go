package host_test

import (
	"context"
	"errors"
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
	"zoneproof/internal/creds"
	"zoneproof/internal/dev"
	"zoneproof/internal/dev/devtest"
	"zoneproof/internal/dev/proctree"
	"zoneproof/internal/host"
	"zoneproof/internal/link"
	"zoneproof/internal/onsale"
	"zoneproof/internal/provision"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/topology"
)

const (
	patience = 2 * time.Minute
	// crashingRelease passes a host's trial, and then won't start.
	crashingRelease = "#!/bin/sh\n[ \"$1\" = --help ]\n"
)

// The machines. Each of the first three holds its zone's seats and a router, and
// the last is a spare in zone a.
const a, b, c, spare = 0, 1, 2, 3

var services = []string{"registry", "metadata", "control"}

// fleet is a cluster as init writes it, run by real hosts, with a loopback
// address for each machine. It starts on the image v1.
type fleet struct {
	t        *testing.T
	dir      string
	binary   string
	ips      []string
	registry string
	v1       string
	first    *topology.Topology
	urls     []string
	endpoint *link.Endpoint
	started  map[string]proctree.ID
}

func startFleet(t *testing.T, shards int, withSpare bool) *fleet {
	f := &fleet{t: t, dir: t.TempDir(), started: map[string]proctree.ID{}}
	t.Cleanup(f.cleanUp)
	f.binary = f.release("installed", "")
	block := fmt.Sprintf("127.%d.%d.", 2+rand.N(250), 128+rand.N(120))
	f.ips = []string{block + "1", block + "2", block + "3"}
	zones := []string{"a=" + f.ips[a], "b=" + f.ips[b], "c=" + f.ips[c]}
	plan := provision.Fleet{
		Shards: shards, Nodes: zones, Routers: zones, Controls: []string{"b=" + block + "9"},
		NodePort: 7400, RouterPort: 6432, ControlPort: 7300,
	}
	if withSpare {
		f.ips = append(f.ips, block+"4")
		plan.Spares = []string{"a=" + f.ips[spare]}
	}
	f.registry = block + "9:5000"
	f.start("registry")
	f.v1 = f.push("v1", f.release("v1", "one"))

	var err error
	f.first, err = plan.Topology()
	require.NoError(t, err)
	for i := range f.first.Machines {
		f.first.Machines[i].Image = f.v1
	}
	owner, err := provision.NewOwner(provision.DefaultOwner)
	require.NoError(t, err)
	require.NoError(t, provision.Write(f.dir, f.first, owner, provision.OnMachine(f.dir)))
	identity, err := creds.Load(f.operator())
	require.NoError(t, err)
	f.urls, f.endpoint = owner.URLs(f.first), link.NewEndpoint(identity, nil)
	f.start("metadata", "control")
	f.start(f.ips...)
	f.awaitWhole()
	return f
}

// release writes the working tree's binary with a suffix, which gives it another digest.
func (f *fleet) release(name, suffix string) string {
	binary, err := os.ReadFile(devtest.Binary(f.t))
	require.NoError(f.t, err)
	return f.writeProgram(name, append(binary, suffix...))
}

func (f *fleet) writeProgram(name string, content []byte) string {
	// A fork while the file is open for writing would make it "busy" to run.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	path := filepath.Join(f.dir, "zoneproof-"+name)
	require.NoError(f.t, os.WriteFile(path, content, 0o755))
	return path
}

func (f *fleet) push(tag, binary string) (pinned string) {
	f.await("the registry to take "+tag, func() (err error) {
		pinned, err = f.command("image", "push", f.registry+"/zoneproof:"+tag, "--binary", binary)
		return err
	})
	return pinned
}

func (f *fleet) operator() string { return filepath.Join(f.dir, provision.OperatorDir) }

// path names a file in a machine's folder.
func (f *fleet) path(machine int, names ...string) string {
	return filepath.Join(f.dir, provision.MachinesDir, f.ips[machine], filepath.Join(names...))
}

func (f *fleet) hostFolders(machine int) []string {
	return []string{"--config", f.path(machine, "host", "config"), "--data", f.path(machine, "host", "data")}
}

func (f *fleet) command(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*patience)
	defer cancel()
	output, err := exec.CommandContext(ctx, f.binary, args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("zoneproof %s: %w\n%s", strings.Join(args, " "), err, output)
	}
	return strings.TrimSpace(string(output)), err
}

func (f *fleet) operate(args ...string) (string, error) {
	return f.command(append(args, "--config", f.operator())...)
}

// start starts services by their names, and hosts by their addresses.
func (f *fleet) start(names ...string) {
	for _, name := range names {
		cmd := f.commandFor(name)
		log, err := os.OpenFile(filepath.Join(f.dir, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		require.NoError(f.t, err)
		cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		_, err = proctree.Start(cmd, nil)
		require.NoError(f.t, errors.Join(err, log.Close()))
		f.started[name] = proctree.Identify(cmd.Process.Pid)
	}
}

func (f *fleet) commandFor(name string) *exec.Cmd {
	if name == "registry" {
		return exec.Command(f.binary, "dev", "registry", "--listen", f.registry, "--data", filepath.Join(f.dir, name))
	}
	control := f.first.Controls[0]
	home := provision.OnMachine(f.dir)(provision.Process{Name: name + ":0", Address: control.Address})
	switch name {
	case "control":
		return exec.Command(f.binary, name, "--config", home.Config(), "--data", home.Data(), "--listen", control.Address, "--drills", "0")
	case "metadata":
		etcd, err := dev.FindEtcd()
		require.NoError(f.t, err)
		cmd := exec.Command(etcd)
		cmd.Env = provision.EtcdEnvironment(f.first.Cluster, f.first.Controls, 0, home)
		return cmd
	}
	machine := slices.Index(f.ips, name)
	return exec.Command(f.binary, slices.Concat([]string{"host"}, f.hostFolders(machine),
		[]string{"--listen", f.first.Machine(name).Address, "--node-flag=--run=" + f.path(machine, "run")})...)
}

// signal reaches those that start started, and not their children.
func (f *fleet) signal(signal syscall.Signal, names ...string) {
	for _, name := range names {
		id := f.started[name]
		require.NoError(f.t, syscall.Kill(id.PID, signal))
		if signal != syscall.SIGSTOP {
			f.await(name+" to end", func() error { return unless(id.State() == proctree.Gone, "it runs") })
		}
	}
}

// within lists the processes that have a folder in their arguments, or work in it.
func within(dir string) ([]proctree.ID, error) {
	return proctree.Find(func(args []string, folder string) bool {
		return slices.ContainsFunc(append(args, folder), func(s string) bool { return strings.HasPrefix(s, dir+"/") })
	})
}

// powerOff ends all that a machine runs, and loses its memory.
func (f *fleet) powerOff(machine int) {
	running, err := within(f.path(machine))
	require.NoError(f.t, errors.Join(err, proctree.Kill(running), os.RemoveAll(f.path(machine, "run"))))
}

func (f *fleet) cleanUp() {
	running, err := within(f.dir)
	for _, id := range f.started {
		running = append(running, id)
	}
	require.NoError(f.t, errors.Join(err, proctree.Kill(running)))
	if f.t.Failed() {
		own, _ := filepath.Glob(filepath.Join(f.dir, "*.log"))
		hosted, _ := filepath.Glob(filepath.Join(f.dir, provision.MachinesDir, "*", "*", "log"))
		for _, log := range append(own, hosted...) {
			f.t.Logf("the end of %s:\n%s", log, dev.LogTail(log, 25))
		}
	}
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
		require.Less(f.t, time.Since(start), patience, "waiting for %s: %v", what, err)
	}
}

func (f *fleet) awaitStatus(machine int, what string, holds func(*host.Status) bool) (status *host.Status) {
	f.t.Helper()
	f.await(what, func() (err error) {
		if status, err = host.Ask(f.t.Context(), f.endpoint, *f.first.Machine(f.ips[machine])); err != nil {
			return err
		}
		return unless(holds(status), "%+v", status)
	})
	return status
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
	for _, url := range f.urls {
		f.await("every shard to be whole", func() error {
			cluster, err := admin.Remote(url).Status(f.t.Context())
			if err != nil {
				return err
			}
			return unless(!slices.ContainsFunc(cluster.Shards, func(s admin.Shard) bool { return s.State != admin.Whole }), "%+v", cluster.Shards)
		})
	}
}

// offer edits the newest topology, and gives it to one host only.
func (f *fleet) offer(machine int, edit func(*topology.Topology)) uint64 {
	current, err := topology.Read(f.path(machine, "host", "data", topology.File))
	require.NoError(f.t, err)
	next := current.Next()
	edit(next)
	sender := config.Process{Endpoint: f.endpoint, Log: slog.Default()}
	_, err = sender.SwapTopology(f.t.Context(), next, f.first.Machine(f.ips[machine]).Address, topology.HostName(f.ips[machine]))
	require.NoError(f.t, err)
	return next.Version
}

// sell starts a sale, and returns what ends it and checks its history.
func (f *fleet) sell() (finish func() *onsale.Report) {
	var (
		report               *onsale.Report
		err                  error
		started, stop, ended = make(chan struct{}), make(chan struct{}), make(chan struct{})
	)
	go func() {
		defer close(ended)
		report, err = onsale.Run(f.t.Context(), onsale.Config{
			URLs: f.urls, Rate: 60, Duration: 10 * time.Minute, Events: 8, Connections: 8, RouterTimeout: 3 * time.Second,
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
