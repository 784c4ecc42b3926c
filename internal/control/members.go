package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"zoneproof/internal/chans"
	"zoneproof/internal/control/decide"
	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
)

// placeControl gives a zone's instance, and its member of etcd, to a machine that starts both empty.
func placeControl(ctx context.Context, l *Leader, placed topology.Control) (any, error) {
	current := l.fleet.Topology()
	place := func(next *topology.Topology) error { return decide.PlaceControl(next, placed) }
	changed := current.Next()
	if err := place(changed); err != nil {
		return nil, err
	}
	if index := slices.Index(changed.Controls, placed); len(l.options.Metadata) == 0 {
		if current.Controls[index] == placed && l.memberAnswers(ctx, placed) {
			return nil, errors.New("that machine runs its zone's member of etcd already: leave out --control, or stop that to begin it anew")
		}
		defer func() { l.client.SetEndpoints(l.etcdAddresses()...) }()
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

// watchMembers has the status name those of etcd that don't answer, since nothing else would show that one more loss costs the quorum.
func (l *Leader) watchMembers(ctx context.Context) {
	const interval = 5 * time.Second
	for len(l.options.Metadata) == 0 && chans.Sleep(ctx, interval) {
		var absent []string
		t := l.fleet.Topology()
		for _, control := range t.Controls {
			if !l.memberAnswers(ctx, control) && ctx.Err() == nil {
				absent = append(absent, fmt.Sprintf("etcd's member in zone %s does not answer at %s: start it, or run zoneproof machine add --control", t.Zones[control.Zone], control.Metadata))
			}
		}
		l.holds.set("members", absent...)
	}
}

func (l *Leader) memberAnswers(ctx context.Context, control topology.Control) bool {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	_, err := l.client.Status(ctx, control.Metadata)
	return err == nil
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
