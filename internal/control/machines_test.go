package control_test

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/control"
	"zoneproof/internal/control/api"
	"zoneproof/internal/control/controltest"
	"zoneproof/internal/control/decide"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/onsale"
	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
)

const tick = 100 * time.Millisecond

func addingMachine(s *controltest.Site, name, dir string, zone topology.Zone, room int, flags ...string) []string {
	return append([]string{"machine", "add", name, "--zone", string(rune('a' + zone)), "--room", fmt.Sprint(room),
		"--dir", dir, "--authority", filepath.Join(s.Dir, provision.AuthorityDir)}, flags...)
}

func listMachine(s *controltest.Site, zone topology.Zone, number, room int, flags ...string) string {
	name := s.Machine(zone, number)
	s.Operator(addingMachine(s, name, s.Folder(name), zone, room, flags...)...)
	s.Reopen()
	s.List(s.Await("it is listed", func(status *api.Status) bool { // an instance that has just taken over may lack the last version
		return status.Topology.Machine(name) != nil && slices.Equal(status.Topology.Controls, s.Client.Controls)
	}).Topology)
	return name
}

// addMachine also starts its host.
func addMachine(s *controltest.Site, zone topology.Zone, number, room int, flags ...string) string {
	name := listMachine(s, zone, number, room, flags...)
	s.Start(topology.HostName(name))
	return name
}

func machinesOf(s *controltest.Site, zone topology.Zone) []string {
	return []string{s.Machine(zone, controltest.NodeMachine), s.Machine(zone, controltest.SpareMachine), s.Machine(zone, controltest.RouterMachine)}
}

func TestSeatsAreSpreadForASaleAndPackedAfterIt(t *testing.T) {
	t.Parallel()
	s := controltest.Start(t, controltest.Options{Shards: 2})
	first, spare := s.Machine(1, controltest.NodeMachine), s.Machine(1, controltest.SpareMachine)
	report := controltest.DuringSale(t, s.URLs, func(onsale.Sale) {
		s.Operator("machine", "spread")
		spread := s.Await("the seats are spread", func(status *api.Status) bool { return !status.Spreading && controltest.Whole(status) })
		for zone := range topology.Zone(topology.Zones) {
			require.Equal(t, 1, seatsOn(spread, s.Machine(zone, controltest.SpareMachine)))
			require.Zero(t, spread.Margin(spread.Topology, zone))
		}

		require.Contains(t, s.Refused("machine", "retire", spare), "if zone b then lost a machine, it would lack room for 2 of its seats")
		require.False(t, s.Await("nothing has changed", controltest.Whole).Topology.Machine(spare).Retiring)

		s.Operator("machine", "retire", spare, "--use-spare-room")
		s.Await("they are packed", func(status *api.Status) bool {
			return status.Topology.Machine(spare) == nil && seatsOn(status, first) == 2 && controltest.Whole(status)
		})
		require.Contains(t, s.Operator("control", "status"), "cannot lose a machine: it lacks spare room for 2 seats")
	})
	require.Empty(t, report.Errors)
}

func TestARouterComesAndGoesBehindADoor(t *testing.T) {
	t.Parallel()
	s := controltest.Start(t, controltest.Options{Shards: 1})
	url, sessions := s.StartDoor("a")
	ctx := t.Context()
	report := controltest.DuringSale(t, []string{url}, func(onsale.Sale) {
		added := listMachine(s, 0, 9, 0, "--router")
		require.Contains(t, s.Refused("machine", "retire", s.Machine(0, controltest.RouterMachine)), "no other router of zone a answers")
		s.Start(topology.HostName(added))
		require.Eventually(t, func() bool { return sessions("router:3") > 0 }, controltest.Patience, tick, "the door uses the new router")
		s.Operator("machine", "retire", s.Machine(0, controltest.RouterMachine))
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			_, err := pgx.Connect(ctx, s.URLs[0])
			require.ErrorIs(t, err, syscall.ECONNREFUSED)
			require.Zero(t, sessions("router:0"))
		}, controltest.Patience, tick, "the old router stops")
		require.Positive(t, sessions("router:3"))
	})
	require.Empty(t, report.Errors)
}

// growToThree adds two shards to a lone one, and gives each a third of the keys.
func growToThree(t *testing.T, s *controltest.Site) {
	for shard, share := range []string{"0.33", "0.5"} {
		said := s.Operator("control", "shard", "add", "--authority", filepath.Join(s.Dir, provision.AuthorityDir), "--url", s.URLs[0], "--max-hold", "5s")
		require.Contains(t, said, fmt.Sprintf("Shard %d has joined", shard+1))
		said = s.Run("split", "--url", s.URLs[0], "--shard", "0", "--to", fmt.Sprint(shard+1), "--share", share, "--max-hold", "5s")
		require.Contains(t, said, "done")
	}
}

func TestAClusterGrowsIsRebuiltAtNewAddressesAndOutlastsTheNextLoss(t *testing.T) {
	t.Parallel()
	s := controltest.Start(t, controltest.Options{Shards: 1, InitFlags: []string{"--room", "3"}})
	url, sessions := s.StartDoor("")
	var losses controltest.Losses
	report := controltest.DuringSale(t, []string{url}, func(onsale.Sale) {
		growToThree(t, s)
		added := addMachine(s, 1, 9, 0, "--router")
		require.Eventually(t, func() bool { return sessions("router:3") > 0 }, controltest.Patience, tick, "the door uses the new router")
		s.Await("every shard is whole", controltest.Whole)

		losses.Around(func() {
			s.Lose(machinesOf(s, 2)...)
			s.Await("both survivors serve", servedBy(0, 1))
		})
		require.Eventually(t, func() bool {
			_, err := s.Client.Change(t.Context(), api.SpreadCommand, false)
			return err == nil
		}, controltest.Patience, tick, "etcd and the control plane have leaders again")
		nodes := addMachine(s, 2, 11, 3)
		addMachine(s, 2, 13, 0, "--router", "--control")
		s.Start(members[2], controls[2])
		for _, machine := range machinesOf(s, 2) {
			s.Operator("machine", "retire", machine)
		}
		s.Await("the zone is rebuilt", func(status *api.Status) bool { return seatsOn(status, nodes) == 3 && controltest.Whole(status) })
		require.NotContains(t, s.Operator("control", "status"), s.Machine(2, controltest.RouterMachine)+" ")

		t.Log("etcd keeps its quorum with another zone gone, and the new instance can act")
		losses.Around(func() {
			s.Lose(machinesOf(s, 0)...)
			s.Await("both survivors serve", servedBy(1, 2))
		})
		s.Signal(syscall.SIGTERM, controls[1])
		s.Await("it is active", func(status *api.Status) bool { return status.Instance == controls[2] })
		s.Operator("drills", "pause")

		t.Log("with no control plane, the new router proves the new seats' disks (rule 27)")
		s.Signal(syscall.SIGKILL, controls[2], members[1], members[2])
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			require.Contains(t, s.Run("status", "--url", s.URLs[1]), "Reboots: one machine at a time needs no vouch")
		}, controltest.Patience, tick)
		losses.Around(func() {
			s.Reboot(nodes)
			requireWritable(t, url)
		})

		t.Log("the rebuilt zone's router is enough")
		losses.Around(func() {
			s.Lose(s.Machine(1, controltest.RouterMachine), added)
			requireWritable(t, url)
		})
	})
	losses.RequireNoOtherErrors(t, report)
}

func servedBy(zones ...topology.Zone) func(*api.Status) bool {
	return func(status *api.Status) bool {
		return !slices.ContainsFunc(control.Shards(status.Cluster), func(shard decide.Shard) bool {
			return slices.ContainsFunc(zones, func(zone topology.Zone) bool { return !shard.Current[zone] })
		})
	}
}

// requireWritable waits until DDL commits, which takes every shard.
func requireWritable(t *testing.T, url string) {
	require.EventuallyWithT(t, func(try *assert.CollectT) {
		conn, err := pgx.Connect(t.Context(), url)
		require.NoError(try, err)
		_, err = conn.Exec(t.Context(), "COMMENT ON SCHEMA public IS 'writable'")
		require.NoError(try, errors.Join(err, conn.Close(t.Context())))
	}, controltest.Patience, tick)
}

func TestAReplacedInstanceStops(t *testing.T) {
	t.Parallel()
	t.Run("the active one", func(t *testing.T) { replaceInstance(t, 0) })
	t.Run("a standby", func(t *testing.T) { replaceInstance(t, 1) })
}

func replaceInstance(t *testing.T, zonesAfterActive int) {
	t.Parallel()
	s := controltest.Start(t, controltest.Options{Shards: 1})
	zone := (slices.Index(controls, s.Await("one is active", controltest.Whole).Instance) + zonesAfterActive) % len(controls)
	log := s.LogPath(controls[zone])
	addMachine(s, topology.Zone(zone), 9, 0, "--control")
	s.Await("the status misses its member", func(status *api.Status) bool {
		return slices.ContainsFunc(status.Holds, func(hold string) bool { return strings.Contains(hold, "answer at "+s.Machine(topology.Zone(zone), 9)) })
	})
	require.Eventually(t, func() bool { return strings.Contains(dev.LogTail(log, 5), "has been replaced by the one at") }, controltest.Patience, tick)
	s.Start(members[zone], controls[zone])
	s.Signal(syscall.SIGTERM, slices.Delete(slices.Clone(controls), zone, zone+1)...)
	s.Await("its successor is active", func(status *api.Status) bool { return status.Instance == controls[zone] })
	again := addingMachine(s, s.Machine(topology.Zone(zone), 9), filepath.Join(t.TempDir(), "new"), topology.Zone(zone), 0, "--control")
	require.Contains(t, s.Refused(again...), "member of etcd already")
}

func TestMistakesChangeNothingAndAShardIsAddedThoughAMachineIsLost(t *testing.T) {
	t.Parallel()
	s := controltest.Start(t, controltest.Options{Shards: 1, InitFlags: []string{"--room", "2"}})
	before := s.Await("the topology is settled", controltest.Whole).Topology
	name, spare, dir := s.Machine(2, 9), s.Machine(2, controltest.SpareMachine), filepath.Join(t.TempDir(), "new")
	for refusal, args := range map[string][]string{
		"share the address":   addingMachine(s, name, dir, 2, 1, "--router", "--router-port", "7399"),
		"--room must be":      addingMachine(s, name, dir, 2, 1<<40),
		"exists already":      addingMachine(s, name, s.Dir, 2, 1),
		"not a directory":     addingMachine(s, name, filepath.Join(s.Dir, topology.File, "new"), 2, 1),
		"would lack room for": addingMachine(s, spare, dir, 2, 0),
	} {
		require.Contains(t, s.Refused(args...), refusal)
	}
	require.Equal(t, before.Machines, s.Await("nothing has changed", controltest.Whole).Topology.Machines)

	t.Log("the new shard's machine in one zone can't start its node, and is then lost")
	taken, err := net.Listen("tcp", net.JoinHostPort(spare, "7400"))
	require.NoError(t, err)
	defer func() { _ = taken.Close() }()
	add := []string{"control", "shard", "add", "--authority", filepath.Join(s.Dir, provision.AuthorityDir), "--url", s.URLs[0], "--max-hold", "5s"}
	interrupted := exec.Command(s.Binary, append(add, "--config", filepath.Join(s.Dir, provision.OperatorDir))...)
	require.NoError(t, interrupted.Start())
	s.Await("it is listed", func(status *api.Status) bool { return len(status.Topology.Shards) == 2 })
	require.NoError(t, interrupted.Process.Kill())
	require.Error(t, interrupted.Wait())
	s.Lose(spare)
	s.Operator("machine", "retire", spare)
	s.Await("the shard is founded", func(status *api.Status) bool { return len(status.Cluster.Shards) == 2 && controltest.Whole(status) })
	require.Contains(t, s.Operator(add...), "Shard 1 has joined")
}
