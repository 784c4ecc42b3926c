package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/creds"
	"zoneproof/internal/lab/dev/network"
	"zoneproof/internal/lab/onsale"
	"zoneproof/internal/terse"
	"zoneproof/internal/topology"
)

// peer is stock PostgreSQL: for each shard, a primary and two standbys that know nothing of the
// other shards. Each has PgBouncer beside it on a Unix socket, which saves the second TLS hop that
// a pooler in the client's zone would cost.
type peer struct {
	trial    *trial
	password string
	tls      string     // the folder of the certificate
	shards   [][]*stock // the primary first
	proxy    *network.Network
	backends int // in each primary's pool
}

func startPeer(ctx context.Context, t *trial) (*peer, error) {
	p := &peer{trial: t, password: rand.Text(), tls: filepath.Join(t.dir, "tls"), backends: t.usualBackends()}
	if err := p.start(ctx); err != nil {
		return nil, errors.Join(err, p.close())
	}
	return p, nil
}

func (p *peer) start(ctx context.Context) (err error) {
	if err := saveCertificate(p.tls); err != nil {
		return err
	}
	// Whatever dials on loopback comes from 127.0.0.1, so all that uses a far address is in another zone.
	plan := network.Plan{RoundTrip: roundTrip, Hosts: []network.Host{{Private: netip.MustParseAddrPort("127.0.0.1:0")}}}
	block := 2 + mathrand.N[byte](250)
	for shard := range p.trial.shards {
		copies := make([]*stock, topology.Zones)
		for zone := range copies {
			address := netip.AddrFrom4([4]byte{127, block, byte(shard), byte(251 + zone)})
			copies[zone] = &stock{peer: p, name: fmt.Sprintf("postgres-%d%c", shard, 'a'+zone), address: address}
		}
		p.shards = append(p.shards, copies)
		for _, port := range []uint16{postgresPort, bouncerPort} {
			plan.Hosts = append(plan.Hosts, network.Host{Zone: 1, Private: copies[0].near(port), Public: copies[0].far(port)})
		}
	}
	if p.proxy, err = network.Start(plan, p.trial.log); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, copies := range p.shards {
		group.Go(func() error { return startShard(ctx, copies[0], copies[1:]) })
	}
	return group.Wait()
}

func saveCertificate(dir string) error {
	authority, err := creds.NewAuthority("peer")
	if err != nil {
		return err
	}
	identity, err := authority.Issue("postgres")
	if err != nil {
		return err
	}
	return identity.Save(dir)
}

// sale has a third of the clients in the primary's zone, as zoneproof does. No replica read leaves its zone.
func (p *peer) sale(shard int) onsale.Config {
	primary, standbys := p.shards[shard][0], p.shards[shard][1:]
	port := terse.Choose[uint16](p.trial.experiment.cramped, postgresPort, bouncerPort)
	config := onsale.Config{URLs: []string{p.url(primary.near(port))}}
	for _, standby := range standbys {
		config.URLs = append(config.URLs, p.url(primary.far(port)))
		config.ReplicaURLs = append(config.ReplicaURLs, p.url(standby.near(port)))
	}
	return config
}

func (p *peer) url(address netip.AddrPort) string {
	return fmt.Sprintf("postgres://%s:%s@%s/postgres?sslmode=require", peerRole, p.password, address)
}

func (p *peer) servers(context.Context) (servers []server, _ error) {
	for _, s := range slices.Concat(p.shards...) {
		for _, program := range s.programs {
			servers = append(servers, program.server)
		}
	}
	return servers, nil
}

// loseZone takes a standby, since nothing here could replace a primary.
func (p *peer) loseZone(context.Context) (err error) {
	for i, copies := range p.shards {
		last := len(copies) - 1
		p.shards[i], err = copies[:last], errors.Join(err, copies[last].close())
	}
	return err
}

func (p *peer) close() (err error) {
	for _, s := range slices.Concat(p.shards...) {
		err = errors.Join(err, s.close())
	}
	if p.proxy != nil {
		err = errors.Join(err, p.proxy.Close())
	}
	return err
}
