package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"zoneproof/internal/chans"
	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
)

// placeControl gives a zone's instance, and its member of etcd, to a machine that starts both empty.
func placeControl(ctx context.Context, l *Leader, placed topology.Control) (any, error) {
	current := l.fleet.Topology()
	index := slices.IndexFunc(current.Controls, func(c topology.Control) bool { return c.Address == placed.Address })
	if index < 0 {
		index = slices.IndexFunc(current.Controls, func(c topology.Control) bool { return c.Zone == placed.Zone })
	}
	if index < 0 || current.Controls[index].Zone != placed.Zone {
		return nil, errors.New("a control plane can only take the place of one in its own zone")
	}
	place := func(next *topology.Topology) error {
		next.Controls[index] = placed
		return next.Validate()
	}
	if err := place(current.Next()); err != nil {
		return nil, err
	}
	if len(l.options.Metadata) == 0 {
		if err := l.replaceMember(ctx, index, current.Controls[index], placed); err != nil {
			return nil, fmt.Errorf("replace etcd's member: %w", err)
		}
	}
	l.survey(ctx)
	return l.Publish(ctx, place)
}

// replaceMember leaves a member for the placed instance that has yet to start. etcd itself refuses a change that would cost its quorum.
// It also refuses for some seconds after a member has come or gone, and may answer from before a change, so each step looks again.
func (l *Leader) replaceMember(ctx context.Context, index int, old, placed topology.Control) error {
	ctx, cancel := context.WithTimeout(ctx, 10*etcdTimeout)
	defer cancel()
	l.client.SetEndpoints(slices.DeleteFunc(l.client.Endpoints(), func(address string) bool { return address == old.Metadata })...)
	for {
		done, err := l.stepMember(ctx, provision.MemberName(index), provision.PeerURL(old), provision.PeerURL(placed))
		if done || !chans.Sleep(ctx, campaignRest) {
			return cmp.Or(err, ctx.Err())
		}
	}
}

func (l *Leader) stepMember(ctx context.Context, name, oldURL, newURL string) (done bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	list, err := l.client.MemberList(ctx)
	if err != nil {
		return false, err
	}
	// A member has a name only once it has started.
	stale := slices.IndexFunc(list.Members, func(m *etcdserverpb.Member) bool {
		return m.Name == name || (oldURL != newURL && slices.Contains(m.PeerURLs, oldURL))
	})
	switch {
	case stale >= 0 && len(list.Members) < topology.Zones:
		return true, fmt.Errorf("etcd has only %d members", len(list.Members))
	case stale >= 0:
		_, err = l.client.MemberRemove(ctx, list.Members[stale].ID)
	case slices.ContainsFunc(list.Members, func(m *etcdserverpb.Member) bool { return slices.Contains(m.PeerURLs, newURL) }):
		return true, nil
	default:
		_, err = l.client.MemberAdd(ctx, []string{newURL})
	}
	return false, err
}

// leaveIfReplaced stops an instance whose name has gone to another machine. It could else win the election, where no command finds it.
func (p *Plane) leaveIfReplaced(ctx context.Context) error {
	given, err := topology.Read(filepath.Join(p.Process.Config, topology.File))
	if err != nil || p.Process.Index >= len(given.Controls) {
		return nil //nolint:nilerr // the copy in its data folder is enough to run on
	}
	for {
		now, changed := p.Process.Topology.Current()
		if p.Process.Index >= len(now.Controls) {
			return nil
		}
		if listed := now.Controls[p.Process.Index].Address; listed != given.Controls[p.Process.Index].Address {
			return fmt.Errorf("this instance has been replaced by the one at %s: disable it, and its etcd", listed)
		}
		if !chans.Await(ctx, changed) {
			return nil
		}
	}
}
