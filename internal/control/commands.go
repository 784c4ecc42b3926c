package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/control/api"
	"zoneproof/internal/control/decide"
	"zoneproof/internal/host"
	"zoneproof/internal/topology"
)

func ownCommands() map[string]Command {
	return map[string]Command{
		api.StatusCommand:        Typed(status),
		api.PauseCommand:         editing(pause),
		api.DrainCommand:         editing(drain),
		api.AddMachineCommand:    editing(decide.AddMachine),
		api.AddRouterCommand:     Typed(addRouter),
		api.PlaceControlCommand:  Typed(placeControl),
		api.SpreadCommand:        Typed(spread),
		api.AddShardCommand:      Typed(addShard),
		api.RetireMachineCommand: Typed(retireMachine),
	}
}

func status(ctx context.Context, l *Leader, _ any) (any, error) {
	l.survey(ctx)
	return l.Status(), nil
}

// editing makes a command that publishes a change, and answers with the topology.
func editing[T any](edit func(*topology.Topology, T) error) Command {
	return Typed(func(ctx context.Context, l *Leader, request T) (any, error) {
		l.survey(ctx) // to know which nodes can be reached now
		return l.Publish(ctx, func(next *topology.Topology) error { return edit(next, request) })
	})
}

func pause(t *topology.Topology, paused bool) error {
	t.Policy.Paused = paused
	return nil
}

func drain(t *topology.Topology, request api.Drain) error {
	switch kind, name, _ := strings.Cut(request.Target, ":"); kind {
	case "zone":
		zone, err := t.ZoneNamed(name)
		if err != nil {
			return err
		}
		if t.Policy.Drained[zone] = !request.Undo; !slices.Contains(t.Policy.Drained[:], false) {
			return errors.New("the other zones are drained, and primaries must be somewhere: undo one of those first")
		}
		return nil
	case "machine":
		m, err := machineNamed(t, name)
		if err == nil {
			m.Drained = !request.Undo
		}
		return err
	}
	return fmt.Errorf("no target %q: write zone:NAME or machine:NAME", request.Target)
}

func machineNamed(t *topology.Topology, name string) (*topology.Machine, error) {
	if m := t.Machine(name); m != nil {
		return m, nil
	}
	return nil, fmt.Errorf("no machine %q: zoneproof control status lists them", name)
}

// addRouter would retire at once any router of its zone on a retiring machine. Doors must keep one somewhere.
func addRouter(ctx context.Context, l *Leader, added topology.Router) (any, error) {
	seen := l.survey(ctx)
	return l.Publish(ctx, func(next *topology.Topology) error {
		had := seen.ZonesWithRouters(next)
		err := decide.AddRouter(next, added)
		if err == nil && had > 0 && seen.ZonesWithRouters(next) == 0 {
			return errors.New("the only routers that answer are retiring, and this one would take their place before it runs: cancel a retirement with zoneproof machine add")
		}
		return err
	})
}

// successorPatience lets a router that has just been started become ready.
const successorPatience = 4 * time.Second

var errNoSuccessor = errors.New("start the host of its successor first, or see what zoneproof host status says of that")

func retireMachine(ctx context.Context, l *Leader, name string) (any, error) {
	for began := time.Now(); ; {
		t, err := retireUnlessLastRouter(ctx, l, name)
		if !errors.Is(err, errNoSuccessor) || time.Since(began) > successorPatience || !chans.Sleep(ctx, surveyInterval) {
			return t, err
		}
	}
}

// withReadyRouters has only those hosts answer that say of a router in service that it is ready.
func withReadyRouters(ctx context.Context, l *Leader, seen *survey) decide.World {
	routers, ready := seen.Topology.RoutersInService(), map[string]bool{}
	statuses := host.AskAll(ctx, l.Process.Endpoint, slices.DeleteFunc(slices.Clone(seen.Topology.Machines), func(m topology.Machine) bool {
		return !seen.Hosts[m.Name] || !slices.ContainsFunc(routers, func(r topology.Process) bool { return r.Machine == m.Name })
	}))
	for _, router := range routers {
		if status := statuses[router.Machine]; status != nil {
			process := status.Process(router.Name)
			ready[router.Machine] = ready[router.Machine] || process != nil && process.Ready
		}
	}
	return decide.World{Hosts: ready}
}

func retireUnlessLastRouter(ctx context.Context, l *Leader, name string) (any, error) {
	seen := l.survey(ctx)
	serving := withReadyRouters(ctx, l, seen)
	return l.Publish(ctx, func(next *topology.Topology) error {
		m, err := machineNamed(next, name)
		if err != nil {
			return err
		}
		had := serving.ZonesWithRouters(next)
		if m.Retiring = true; serving.ZonesWithRouters(next) < had {
			return fmt.Errorf("no other router of zone %s answers: %w", next.Zones[m.Zone], errNoSuccessor)
		}
		return l.noteRetirement(ctx, name, !seen.Answers(name))
	})
}
