package dev

import (
	"context"
	"path/filepath"
	"slices"

	"zoneproof/internal/collation"
	"zoneproof/internal/config"
	"zoneproof/internal/creds"
	"zoneproof/internal/provision"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/topology"
)

// Shards counts those that were added too, whether or not they have joined.
func (c *Cluster) Shards() int { return c.layout.Shards + len(c.addedMembers())/topology.Zones }

func (c *Cluster) addedMembers() []member { return *c.added.Load() }

// everyMember has the nodes of added shards last, so that each member keeps its place.
func (c *Cluster) everyMember() []member { return slices.Concat(c.members, c.addedMembers()) }

// firstNode is the place of a shard's among those.
func (c *Cluster) firstNode(shard int) int {
	if later := shard - c.layout.Shards; later >= 0 {
		return len(c.members) + later*topology.Zones
	}
	return shard * topology.Zones
}

// AddShard has the supervisor, in another process, start a shard. It then has that join, through the first router.
func (c *Cluster) AddShard(ctx context.Context, how admin.Joining) (shard int, err error) {
	router := admin.Remote(c.urls[0])
	if shard, _, err = router.Joined(ctx); err == nil && shard == 1 {
		err = router.CheckJoin(ctx, shard, how)
	}
	if err == nil {
		_, err = c.send(ctx, command{StartShard: true})
	}
	if err == nil {
		err = router.Join(ctx, shard, how)
	}
	return shard, err
}

// StartShard lists one more shard, unless the last has yet to join. It returns once that is whole.
func (s *Supervisor) StartShard(ctx context.Context) error {
	next, order, err := admin.Remote(s.urls[0]).Joined(ctx)
	if err != nil {
		return err
	}
	var nodes []*child
	err = s.change(ctx, func() (err error) {
		if next == s.Shards() {
			nodes, err = s.listShard(order)
		}
		return err
	})
	if err == nil {
		err = s.spreadTopology(ctx)
	}
	if err == nil {
		err = s.startChildren(ctx, nodes)
	}
	if err != nil {
		return err
	}
	return s.AwaitShard(ctx, next, Shard.Whole)
}

// listShard needs mu to be held.
func (s *Supervisor) listShard(order collation.Collation) ([]*child, error) {
	t, err := s.newestTopology()
	if err != nil {
		return nil, err
	}
	authority, err := creds.Load(filepath.Join(s.dir, provision.AuthorityDir))
	if err != nil {
		return nil, err
	}
	var seats [topology.Zones]topology.Seat
	for zone := range seats {
		seats[zone] = topology.Seat{Address: s.layout.seat(len(t.Shards), topology.Zone(zone)), Incarnation: 1}
	}
	t = t.Next()
	t.AddShard(seats)
	if err = t.Validate(); err == nil {
		err = provision.WriteShard(t, order, authority, homeIn(s.dir))
	}
	if err == nil {
		err = t.Write(filepath.Join(s.dir, topology.File))
	}
	if err != nil {
		return nil, err
	}
	first, added := len(s.children), slices.Clone(s.addedMembers())
	for _, p := range provision.LastShard(t) {
		m := s.memberAt(p, s.layout.seatAddress(p.Index, p.Zone))
		added, s.children = append(added, m), append(s.children, &child{member: m, host: len(s.children)})
	}
	s.added.Store(&added)
	if err := s.startProxies(first); err != nil {
		return nil, err
	}
	return s.children[first:], s.enforce(s.rules)
}

// spreadTopology gives the folder's to the first node that takes it. Routers pass it on from there.
func (s *Supervisor) spreadTopology(ctx context.Context) error {
	store, err := topology.OpenStore(s.dir, s.ownPath(""), s.log)
	if err != nil {
		return err
	}
	t, _ := store.Current()
	self := config.Process{Endpoint: s.endpoint, Topology: store, Log: s.log}
	for _, m := range s.members[:s.layout.Shards*topology.Zones] {
		if _, err = self.SwapTopology(ctx, t, m.listen.String(), m.Name); err == nil {
			break
		}
	}
	return err
}
