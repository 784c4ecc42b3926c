package scenario

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/lab/changes/audit"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/onsale"
)

// spreadSale sells from two load machines, and calls started on the first.
func (s *stage) spreadSale(recoveryWait time.Duration, started func(onsale.Sale)) *onsale.Report {
	var machines []string
	for _, host := range []string{"127.0.0.2", "127.0.0.3"} {
		listener, err := new(net.ListenConfig).Listen(s.t.Context(), "tcp", host+":0")
		require.NoError(s.t, err)
		machines = append(machines, listener.Addr().String())
		require.NoError(s.t, listener.Close())
	}
	reports := make([]*onsale.Report, len(machines))
	var group errgroup.Group
	for i := range machines {
		config := onsale.Config{URLs: s.URLs(), Rate: 300, Duration: 2 * time.Second, Events: 6, Connections: 4, RecoveryWait: recoveryWait}
		if i == 0 {
			config.Started = started
		}
		group.Go(func() (err error) {
			stream := audit.NewSaleShare(config)
			defer stream.Stop()
			reports[i], err = onsale.RunSpread(s.t.Context(), config, onsale.Spread{Machines: machines, Self: i, Stream: stream})
			return err
		})
	}
	require.NoError(s.t, group.Wait())
	return reports[1]
}

func TestStreamAuditOfASaleOnSeveralMachinesCanFail(t *testing.T) {
	s := newStage(t, dev.Options{})
	report := s.spreadSale(0, nil)
	require.NoError(t, report.Err())
	require.Greater(t, report.Spread.Changes, report.Checkouts.Served)

	// With event triggers off, a rewrite changes rows and the stream says nothing.
	superuser := s.beneath(s.Primary(0))
	report = s.spreadSale(2*several, func(onsale.Sale) {
		assert.NoError(t, superuser.do(`SET event_triggers = off;
			ALTER TABLE onsale_seats ALTER performance TYPE bigint USING CASE id WHEN 512 THEN 9 ELSE performance END`).err)
	})
	require.Contains(t, report.Violations, onsale.WrongStream)
	require.Contains(t, report.Violations[onsale.WrongStream].Examples[0], "differs from the tables")
}
