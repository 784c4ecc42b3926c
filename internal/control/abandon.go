package control

import (
	"context"
	"slices"
	"strings"

	etcd "go.etcd.io/etcd/client/v3"

	"zoneproof/internal/terse"
	"zoneproof/internal/topology"
)

// abandonedFolder has a key for each machine that was silent when an operator retired it. One that retires
// alive may only be rebooting when it falls silent later. Without etcd's memory, the operator is asked again.
const abandonedFolder = "abandoned/"

// loadAbandoned asks etcd only while some machine is retiring.
func (l *Leader) loadAbandoned(ctx context.Context, t *topology.Topology) (machines []string, _ error) {
	if !slices.ContainsFunc(t.Machines, func(m topology.Machine) bool { return m.Retiring }) {
		return nil, nil
	}
	response, err := l.do(ctx, etcd.OpGet(l.prefix+abandonedFolder, etcd.WithPrefix(), etcd.WithKeysOnly()))
	if err != nil {
		return nil, err
	}
	for _, pair := range response.Responses[0].GetResponseRange().Kvs {
		if m := t.Machine(strings.TrimPrefix(string(pair.Key), l.prefix+abandonedFolder)); m != nil && m.Retiring {
			machines = append(machines, m.Name)
		}
	}
	return machines, nil
}

// noteRetirement is part of the Publish that retires a machine. It reads nothing, since for
// some seconds after etcd has lost its leader, as with a zone, a member may answer no read.
func (l *Leader) noteRetirement(ctx context.Context, name string, silent bool) error {
	key := l.prefix + abandonedFolder + name
	_, err := l.do(ctx, terse.Choose(silent, etcd.OpPut(key, ""), etcd.OpDelete(key)))
	return err
}
