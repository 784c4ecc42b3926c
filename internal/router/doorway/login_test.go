package doorway

import (
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
	"zoneproof/internal/creds"
	"zoneproof/internal/door/protocol"
	"zoneproof/internal/link"
	"zoneproof/internal/router/doorway/ticket"
	"zoneproof/internal/topology"
)

type noShards struct{ noCatalog }

func (noShards) Topology() *topology.Topology { return new(topology.Topology) }

func TestTicketsGoByTheRoutersCommonTime(t *testing.T) {
	authority, err := creds.NewAuthority("ours")
	require.NoError(t, err)
	identity, err := authority.Issue("router:0")
	require.NoError(t, err)
	role := catalog.Role{Name: "app"}
	known := &catalog.Catalog{Roles: []catalog.Role{role}}
	synctest.Test(t, func(t *testing.T) {
		var ahead atomic.Int64 // of the machine's clock
		doors := New(Config{
			Identity: identity, Cluster: noShards{}, Status: func() protocol.Status { return protocol.Status{} },
			Now: func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) },
		})
		ours, theirs := net.Pipe()
		d, peer := &door{doors: doors, conn: link.New(ours)}, link.New(theirs)
		defer d.conn.Fail(net.ErrClosed)
		defer peer.Fail(net.ErrClosed)
		l := &Lane{door: d, role: role}
		d.lanes = map[protocol.LaneID]*Lane{0: l}
		go doors.Run(t.Context())
		synctest.Wait()
		defer doors.join(d)()

		renewed := func() []byte {
			defer time.AfterFunc(2*statusInterval, func() { peer.Fail(errors.New("no ticket came")) }).Stop()
			for {
				frame, err := peer.Receive()
				require.NoError(t, err)
				if frame.Kind == protocol.KindWelcome {
					var welcome protocol.Welcome
					require.NoError(t, frame.Decode(&welcome))
					return welcome.Ticket
				}
			}
		}
		for _, jump := range []time.Duration{3 * time.Hour, -6 * time.Hour} {
			ahead.Add(int64(jump))
			l.open.Ticket = renewed()
			_, err := l.Redeem(known)
			assert.NoError(t, err, jump)
			_, err = doors.tickets.Redeem(d.name, l.open.Ticket, known, doors.Now().Add(ticket.Lifetime))
			assert.ErrorContains(t, err, "expired", jump)
		}
	})
}
