package bench

import (
	"math/rand/v2"
	"net/netip"
	"net/url"
	"time"

	"zoneproof/internal/lab/dev/network"
)

// fromAfar returns URLs that reach the same servers, a round trip further away.
func (t *trial) fromAfar(urls []string, distance time.Duration) (far []string, _ *network.Network, _ error) {
	plan := network.Plan{RoundTrip: distance, Hosts: []network.Host{{Private: netip.MustParseAddrPort("127.0.0.1:0")}}}
	block := 2 + rand.N[byte](250)
	for i, near := range urls {
		parsed, err := url.Parse(near)
		if err != nil {
			return nil, nil, err
		}
		private, err := netip.ParseAddrPort(parsed.Host)
		if err != nil {
			return nil, nil, err
		}
		public := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, block, 255, byte(1 + i)}), private.Port())
		plan.Hosts, parsed.Host = append(plan.Hosts, network.Host{Zone: 1, Private: private, Public: public}), public.String()
		far = append(far, parsed.String())
	}
	proxy, err := network.Start(plan, t.log)
	return far, proxy, err
}
