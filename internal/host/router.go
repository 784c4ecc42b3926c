package host

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"zoneproof/internal/topology"
)

// maxFormer bounds the replaced routers that linger. An upgrade and its rollback leave two.
const maxFormer = 3

var errLastRouter = errors.New("the topology no longer assigns it here, but it keeps running until a router that the topology lists is ready")

// stepRouter replaces a router as nginx does its workers. The new one starts on
// the same port, and only once it is ready does the old one stop accepting. That
// one serves the clients that it has until they leave.
func (s *slot) stepRouter(ctx context.Context, t *topology.Topology) error {
	if s.index >= len(t.Routers) || t.Routers[s.index].Machine != s.host.machine || t.Retired(s.index) {
		return s.dropRouter(ctx, t)
	}
	unsaved := s.assign(t.Routers[s.index].Address, 0)
	if s.outdated() {
		if err := s.host.images.check(s.image); err != nil {
			return err
		}
		if _, err := s.host.images.program(ctx, s.image); err != nil {
			return err
		}
		s.former, s.current = append(s.former, s.current), nil
	}
	if s.current == nil {
		return errors.Join(unsaved, s.start(ctx, t))
	}
	if s.current.ready {
		s.retireFormer()
	}
	return unsaved
}

// retireFormer repeats its signal, which is harmless, so a host that dies halfway
// leaves nothing for the next to remember.
func (s *slot) retireFormer() {
	for i, p := range s.former {
		p.signal(unix.SIGUSR1)
		if len(s.former)-i > maxFormer {
			p.signal(unix.SIGTERM)
		}
	}
}

// dropRouter lets a router that is no longer assigned linger like a replaced one.
func (s *slot) dropRouter(ctx context.Context, t *topology.Topology) error {
	if s.current != nil {
		others := t.RoutersInService()
		if s.index < len(t.Routers) && t.Retired(s.index) { // its zone's seats need a notary
			others = slices.DeleteFunc(others, func(p topology.Process) bool { return p.Zone != t.Routers[s.index].Zone })
		}
		if !slices.ContainsFunc(others, func(p topology.Process) bool { return s.host.routerReady(ctx, t, p) }) {
			return errLastRouter
		}
		s.log.Info("retiring a router that is no longer assigned", "pid", s.current.pid)
		s.former, s.current = append(s.former, s.current), nil
	}
	s.held.Address = ""
	s.retireFormer()
	return nil
}

func (h *Host) routerReady(ctx context.Context, t *topology.Topology, p topology.Process) bool {
	m := t.Machine(p.Machine)
	if m == nil {
		return false
	}
	status, err := Ask(ctx, h.process.Endpoint, *m)
	return err == nil && status.Process(p.Name) != nil && status.Process(p.Name).Ready
}
