package scenario

import (
	"errors"
	"strings"
	"testing"
	"time"

	"zoneproof/internal/health"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/terse"
)

// awaitPledges waits until status says that either survivor may reboot.
func (s *stage) awaitPledges() {
	s.t.Helper()
	s.await("the survivors have pledged", func() bool {
		var told strings.Builder
		status, err := s.operator().Status(s.t.Context())
		return err == nil && status.WriteTable(&told, false) == nil && strings.Contains(told.String(), "needs no vouch")
	})
}

func TestSurvivorsRebootInTurnWhileAZoneIsDown(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.Kill("zone:" + s.b.Zone)
	for _, reboot := range []struct {
		node dev.Process
		disk func(...string) []string
	}{{s.p, s.SaveDisk}, {s.a, s.Wipe}, {s.p, s.RollBack}} {
		s.awaitPledges()
		s.Reboot(reboot.disk(s.Kill(reboot.node.Name)...)...)
		s.insert(10)
		s.requireRows()
	}
}

// The router in A's zone then hears no node of another zone.
func TestClientsKeepTheirRouterThroughARebootWhileAZoneIsDown(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.Kill("zone:" + s.b.Zone)
	s.awaitPledges()
	conn := s.near(s.a)
	s.Kill(s.p.Name)
	time.Sleep(several)
	s.Reboot(s.p.Name)
	s.awaitSuccessor(0, s.p.Epoch, s.a)
	err := conn.do(addSQL(1)).err
	knownbug.Expect(t, "reboot-cuts-off-a-router", terse.Choose(conn.conn.IsClosed(), errors.New("it was closed"), err), "was closed")
}

func TestACutOffZonesRouterClosesItsClients(t *testing.T) {
	s := newStage(t, dev.Options{})
	conn := s.near(s.a)
	s.Cut("zone:" + s.a.Zone)
	s.await("its client is closed", func() bool { return conn.do("").err != nil && conn.conn.IsClosed() })
}

// P's deed outlives its pledge, on a holder that is cut off. An old disk must not redeem it.
func TestARevokedPledgeProvesNoDisk(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.Kill(s.b.Name)
	s.Start(s.SaveDisk(s.Kill(s.p.Name)...)...)
	s.awaitPledges()
	s.Cut("zone:" + s.a.Zone)
	s.Start(s.b.Name)
	s.insert(10)

	s.Kill(s.p.Name, s.b.Name)
	s.Reboot(s.RollBack(s.p.Name)...)
	s.Heal("zone:" + s.a.Zone)
	s.awaitStatus(health.Refusing, s.p.Name+": its disk may be old, so it must first hear from both peers, and ["+s.b.Name+"] is silent")
	s.Start(s.b.Name)
	s.requireRecovery()
}
