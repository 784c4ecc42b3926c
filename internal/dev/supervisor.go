package dev

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"zoneproof/internal/config"
	"zoneproof/internal/dev/network"
	"zoneproof/internal/topology"
)

// errRunning says that a supervisor holds the cluster's folder.
var errRunning = errors.New("the cluster is running already")

// Supervisor owns a running cluster's processes and the network between them.
// It restarts nothing by itself, so a crash stays in sight. If it is killed, its
// processes are too.
type Supervisor struct {
	*Cluster
	binary  string
	log     *slog.Logger
	lock    *os.File
	network *network.Network // nil if the cluster is direct

	ctx     context.Context // ends when the cluster is to stop
	stop    context.CancelFunc
	working sync.WaitGroup
	close   func() error

	mu       sync.Mutex // held while a fault is applied
	children []*child   // in the order of members
}

// Start takes over the cluster in dir, or creates one there. Boot then starts
// its processes from the given zoneproof binary.
func Start(dir, binary string, options Options, log *slog.Logger) (_ *Supervisor, err error) {
	if err := errors.Join(options.Validate(), checkOpenFiles(options)); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	s := &Supervisor{binary: binary, log: log}
	if s.lock, err = lockFolder(dir); err != nil {
		return nil, err
	}
	if s.Cluster, err = openForStart(dir, options); err != nil {
		return nil, errors.Join(err, s.lock.Close())
	}
	for i, m := range s.members {
		s.children = append(s.children, &child{member: m, host: i})
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.close = sync.OnceValue(s.shutDown)
	if err := errors.Join(s.startNetwork(), s.record(), s.serveControl()); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func lockFolder(dir string) (*os.File, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	err = unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = fmt.Errorf("%w: \"zoneproof dev down --dir %s\" stops it", errRunning, dir)
	}
	if err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	return folder, nil
}

func openForStart(dir string, options Options) (*Cluster, error) {
	c, err := Open(dir)
	switch {
	case errors.Is(err, ErrNoCluster):
		err = create(dir, options)
	case err == nil:
		err = errors.Join(c.prepare(options), c.forgetMarksOfLastBoot())
	}
	if err != nil {
		return nil, err
	}
	return Open(dir)
}

// forgetMarksOfLastBoot does for the run folders what a reboot does for /run.
func (c *Cluster) forgetMarksOfLastBoot() error {
	_, rebooted, err := c.readRoster()
	for _, m := range c.members {
		if rebooted && m.Kind == config.Node {
			err = errors.Join(err, empty(m.runDir()))
		}
	}
	return err
}

// checkOpenFiles refuses a cluster whose connections the proxy could not hold.
func checkOpenFiles(options Options) error {
	const perNode = 12 // its listener, its process, and both ends of its links to its peers
	need := uint64(options.Shards * topology.Zones * (2*options.Routers + perNode))
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil || options.Direct || need <= limit.Cur {
		return err
	}
	return fmt.Errorf("the proxy needs about %d open files, and the limit is %d: raise \"ulimit -n\", or use --direct or fewer routers", need, limit.Cur)
}

func (s *Supervisor) startNetwork() (err error) {
	if s.layout.Direct {
		return nil
	}
	hosts := make([]network.Host, len(s.members))
	for i, m := range s.members {
		hosts[i] = network.Host{Zone: int(m.Zone), Private: m.listen}
		if m.Kind == config.Node {
			hosts[i].Public = s.layout.address(i)
		}
	}
	s.network, err = network.Start(hosts, s.layout.RTT, s.log)
	return err
}

// record writes the roster. The caller holds mu.
func (s *Supervisor) record() error {
	records := map[string]record{}
	for _, c := range s.children {
		fault := s.faultOn(c)
		records[c.Name] = record{ID: c.id, Exit: c.exit, Cut: fault.Cut, Delay: fault.Delay}
	}
	return s.writeRoster(records)
}

func (s *Supervisor) faultOn(c *child) network.Fault {
	if s.network == nil {
		return network.Fault{}
	}
	return s.network.FaultOn(c.host)
}

// Stopping is closed once "dev down" has been given, or Close called.
func (s *Supervisor) Stopping() <-chan struct{} { return s.ctx.Done() }

// Close stops every process, and keeps the data. It may be called again.
func (s *Supervisor) Close() error { return s.close() }

func (s *Supervisor) shutDown() error {
	s.stop()
	s.mu.Lock()
	err := s.terminate(s.children)
	if s.network != nil {
		s.network.Close()
		s.network = nil
	}
	err = errors.Join(err, s.record())
	s.mu.Unlock()
	s.working.Wait()
	return errors.Join(err, s.lock.Close())
}
