package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"zoneproof/internal/control/api"
	"zoneproof/internal/terse"
	"zoneproof/internal/topology"
)

func ownCommands() map[string]Command {
	return map[string]Command{
		api.StatusCommand:        Typed(status),
		api.PauseCommand:         editing(pause),
		api.DrainCommand:         editing(drain),
		api.AddMachineCommand:    editing(addMachine),
		api.AddRouterCommand:     editing(addRouter),
		api.PlaceControlCommand:  Typed(placeControl),
		api.SpreadCommand:        Typed(spread),
		api.AddShardCommand:      Typed(addShard),
		api.RetireMachineCommand: editing(retireMachine),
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

// addMachine gives the newcomer the image that its zone runs, or else another's. For a machine that
// is listed already, it sets the room and ends any retirement.
func addMachine(t *topology.Topology, added topology.Machine) error {
	if m := t.Machine(added.Name); m != nil {
		if m.Zone != added.Zone || m.Address != added.Address {
			return fmt.Errorf("machine %s is at %s in zone %s already: retire it first", m.Name, m.Address, t.Zones[m.Zone])
		}
		m.Seats, m.Retiring = added.Seats, false
		return nil
	}
	unlikeness := func(m topology.Machine) int {
		return terse.Choose(m.Zone == added.Zone, 0, 2) + terse.Choose(m.Retiring, 1, 0)
	}
	if len(t.Machines) > 0 {
		added.Image = slices.MinFunc(t.Machines, func(a, b topology.Machine) int { return unlikeness(a) - unlikeness(b) }).Image
	}
	t.Machines = append(t.Machines, added)
	return nil
}

// addRouter lists one on a listed machine, unless it is there already.
func addRouter(t *topology.Topology, added topology.Router) error {
	switch {
	case slices.Contains(t.Routers, added):
	case len(t.Routers) == topology.MaxRouters:
		return fmt.Errorf("the cluster has had %d routers, which is the limit: add one at a retired router's address", topology.MaxRouters)
	default:
		t.Routers = append(t.Routers, added)
	}
	return nil
}

func retireMachine(t *topology.Topology, name string) error {
	m, err := machineNamed(t, name)
	if err == nil {
		m.Retiring = true
	}
	return err
}
