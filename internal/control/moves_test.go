package control_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/control/api"
	"zoneproof/internal/control/controltest"
	"zoneproof/internal/lab/onsale"
	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
)

const replaceAfter = 3 * time.Second

var (
	controls = []string{"control:0", "control:1", "control:2"}
	members  = []string{"metadata:0", "metadata:1", "metadata:2"}
)

func startSite(t *testing.T) *controltest.Site {
	t.Parallel()
	return controltest.Start(t, controltest.Options{Shards: 2, ControlFlags: []string{"--replace-after", replaceAfter.String(), "--moves", "1"}})
}

func seatsOn(status *api.Status, machine string) int {
	return len(status.Topology.ShardsOn(*status.Topology.Machine(machine)))
}

func TestSeatsAreReplacedThoughControlAndEtcdDieHalfway(t *testing.T) {
	s := startSite(t)
	lost, spare := s.Machine(0, controltest.NodeMachine), s.Machine(0, controltest.SpareMachine)
	// A machine that dies with a primary on it may cause errors, which a replacement must not.
	s.Operator("drain", "machine:"+lost)
	s.Operator("drain", "machine:"+lost, "--undo")
	s.Await("all is whole", controltest.Whole)
	report := controltest.DuringSale(t, s.URLs, func(onsale.Sale) {
		s.Lose(lost)
		s.Await("one seat of two is moving", func(status *api.Status) bool { return seatsOn(status, spare) == 1 })
		s.Signal(syscall.SIGKILL, slices.Concat(controls, members)...)
		for _, name := range members {
			require.NoError(t, os.RemoveAll(s.Home(name).Data()))
		}
		time.Sleep(replaceAfter)
		s.Start(slices.Concat(members, controls)...)
		done := s.Await("both have moved", func(status *api.Status) bool { return seatsOn(status, spare) == 2 && controltest.Whole(status) })
		for _, shard := range done.Topology.Shards {
			require.EqualValues(t, 2, shard.Seats[0].Incarnation)
		}

		t.Log("the old machine returns, and the newcomers can lead")
		s.Start(topology.HostName(lost))
		s.Await("it answers", func(status *api.Status) bool { return len(status.Silent) == 0 })
		s.Operator("drain", "zone:b")
		s.Operator("drain", "zone:c")
	})
	require.Empty(t, report.Errors)
}

func TestALostZoneStartsNoCopyAndAStandbyTakesOver(t *testing.T) {
	s := startSite(t)
	before := s.Await("an instance is active", controltest.Whole)
	zone := topology.Zone(slices.Index(controls, before.Instance))
	machines := []string{s.Machine(zone, controltest.NodeMachine), s.Machine(zone, controltest.SpareMachine), s.Machine(zone, controltest.RouterMachine)}
	s.Lose(machines...)
	s.Await("another is", func(status *api.Status) bool { return status.Instance != before.Instance })
	s.Await("it names the lost zone's machines", func(status *api.Status) bool {
		return !slices.ContainsFunc(machines, func(machine string) bool { return status.Silent[machine].IsZero() })
	})

	t.Log("the spare is first to return")
	s.Start(topology.HostName(machines[1]))
	time.Sleep(2 * replaceAfter)
	s.Start(topology.HostName(machines[0]), topology.HostName(machines[2]), members[zone], controls[zone])
	after := s.Await("the zone is back", controltest.Whole)
	require.Equal(t, before.Topology, after.Topology)

	t.Log("a frozen instance is replaced, and wakes as a standby")
	s.Signal(syscall.SIGSTOP, after.Instance)
	next := s.Await("another is active", controltest.Whole)
	s.Signal(syscall.SIGCONT, after.Instance)
	s.Operator("drills", "pause")
	require.Equal(t, next.Instance, s.Await("the pause shows", func(status *api.Status) bool { return status.Topology.Policy.Paused }).Instance)
}

func TestALiveMachineIsRetiredForANewOne(t *testing.T) {
	s := startSite(t)
	old, added := s.Machine(1, controltest.NodeMachine), s.Machine(1, 9)
	report := controltest.DuringSale(t, s.URLs, func(onsale.Sale) {
		s.Operator("machine", "retire", s.Machine(1, controltest.SpareMachine), "--use-spare-room")
		s.Operator("machine", "retire", old)
		s.Await("it has nowhere to put the seats", holding("seats wait to leave machine "+old+": no machine in zone b has room: zoneproof machine add"))
		s.Operator("machine", "add", added, "--zone", "b", "--room", "2", "--dir", s.Folder(added), "--authority", filepath.Join(s.Dir, provision.AuthorityDir))
		s.List(s.Await("it is listed", controltest.Whole).Topology)
		s.Start(topology.HostName(added))
		s.Await("the old one is forgotten", func(status *api.Status) bool {
			return status.Topology.Machine(old) == nil && seatsOn(status, added) == 2 && controltest.Whole(status)
		})
		require.Contains(t, s.Operator("host", "status", "--machine", added), "node:0b", "the operator's own topology lacks it")
	})
	require.Empty(t, report.Errors)
}
