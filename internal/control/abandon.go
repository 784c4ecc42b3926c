package control

import (
	"context"
	"errors"
	"slices"

	"zoneproof/internal/topology"
)

// abandonedKey lists the machines that were silent when an operator retired them. One that retires
// alive may only be rebooting when it falls silent later. Without etcd's memory, the operator is asked again.
const abandonedKey = "abandoned"

// loadAbandoned asks etcd only while some machine is retiring.
func (l *Leader) loadAbandoned(ctx context.Context, t *topology.Topology) (machines []string, _ error) {
	if !slices.ContainsFunc(t.Machines, func(m topology.Machine) bool { return m.Retiring }) {
		return nil, nil
	}
	if _, err := l.Load(ctx, abandonedKey, &machines); err != nil && !errors.Is(err, errDamaged) {
		return nil, err
	}
	return slices.DeleteFunc(machines, func(name string) bool { m := t.Machine(name); return m == nil || !m.Retiring }), nil
}

// noteRetirement is part of the Publish that retires a machine.
func (l *Leader) noteRetirement(ctx context.Context, next *topology.Topology, name string, silent bool) error {
	machines, err := l.loadAbandoned(ctx, next)
	if err != nil {
		return err
	}
	if machines = slices.DeleteFunc(machines, func(other string) bool { return other == name }); silent {
		machines = append(machines, name)
	}
	return l.Save(ctx, abandonedKey, machines)
}
