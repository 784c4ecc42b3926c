// Package config opens what every process starts from: a folder of
// configuration, which init writes, and a folder of data, which is its own.
package config

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"zoneproof/internal/creds"
	"zoneproof/internal/disk"
	"zoneproof/internal/link"
	"zoneproof/internal/socket"
	"zoneproof/internal/topology"
)

// Paths are the flags that all kinds of process share.
type Paths struct {
	// Config holds the process's credentials, which name it, and a topology.
	Config string
	// Data holds all that the process keeps on disk.
	Data string
	// Listen is the address to listen on. By default that is the port that the
	// topology gives the process, on every interface. A process dials from the
	// address that it listens on.
	Listen string
	// Shared lets a successor open the same folder and address while this process runs.
	Shared bool
	// Metrics is where to serve metrics and health.
	Metrics SidePort
	// FrontDoors are those that a router believes about a client's address.
	FrontDoors Networks
}

// Process is an opened configuration.
type Process struct {
	Paths
	Identity *creds.Identity
	Topology *topology.Store
	Listener net.Listener
	Endpoint *link.Endpoint
	Log      *slog.Logger

	// Zone is the process's zone, and Index is as in topology.Process.
	Zone  topology.Zone
	Index int

	// port is the process's in the topology.
	port       int
	lock       *os.File
	exchanging atomic.Bool
	exchanges  sync.WaitGroup
}

// Kind is the sort of process that credentials are for.
type Kind = topology.Kind

// The kinds of process.
const (
	Node    = topology.NodeKind
	Router  = topology.RouterKind
	Host    = topology.HostKind
	Control = topology.ControlKind
)

// Open locks the data folder, loads the configuration, and starts to listen.
func Open(kind Kind, paths Paths, log *slog.Logger) (_ *Process, err error) {
	p := &Process{Paths: paths}
	if p.Identity, err = creds.Load(paths.Config); err != nil {
		return nil, err
	}
	p.Log = log.With("process", p.Identity.Name())
	if p.lock, err = lockDir(paths.Data, paths.Shared); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, p.lock.Close())
		}
	}()
	if p.Topology, err = topology.OpenStore(paths.Config, paths.Data, p.Log); err != nil {
		return nil, err
	}
	address, err := p.locate(kind)
	if err != nil {
		return nil, err
	}
	_, port, _ := net.SplitHostPort(address) // the topology is valid
	p.port, _ = strconv.Atoi(port)
	if p.Listen == "" {
		p.Listen = ":" + port
	}
	local, err := net.ResolveTCPAddr("tcp", p.Listen)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	if p.Listener, err = socket.Listen(local.String(), paths.Shared); err != nil {
		return nil, err
	}
	p.Endpoint = link.NewEndpoint(p.Identity, local.IP)
	return p, nil
}

// locate finds the process in the topology, and returns its address there.
func (p *Process) locate(kind Kind) (string, error) {
	t, _ := p.Topology.Current()
	name, known := p.Identity.Name(), t.Processes()
	// A host that a wrong version drops must still run its machine, and hear of the next.
	if first, err := topology.Read(filepath.Join(p.Config, topology.File)); err == nil && kind == Host {
		known = append(known, first.Processes()...)
	}
	for _, listed := range known {
		if listed.Kind == kind && listed.Name == name {
			p.Index, p.Zone = listed.Index, listed.Zone
			return listed.Address, nil
		}
	}
	return "", fmt.Errorf("the credentials in %s are for %s, which is not a %s of the topology", p.Config, name, kind)
}

func lockDir(path string, shared bool) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	how := unix.LOCK_EX
	if shared {
		how = unix.LOCK_SH
	}
	if err := disk.Lock(dir, how); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is in use by another process: %w", path, err), dir.Close())
	}
	return dir, nil
}

// Close stops listening and unlocks the data folder.
func (p *Process) Close() error {
	_ = p.Listener.Close() // whoever served it has usually closed it
	p.exchanges.Wait()
	return p.lock.Close()
}
