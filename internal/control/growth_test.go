package control_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"zoneproof/internal/config"
	"zoneproof/internal/control/api"
	"zoneproof/internal/control/controltest"
	"zoneproof/internal/creds"
	"zoneproof/internal/lab/onsale"
	"zoneproof/internal/provision"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/mover"
	"zoneproof/internal/topology"
)

func TestAShardIsAddedOnSpareMachinesDuringASale(t *testing.T) {
	t.Parallel()
	s := controltest.Start(t, controltest.Options{Shards: 2})
	add := []string{"control", "shard", "add", "--authority", filepath.Join(s.Dir, provision.AuthorityDir), "--url", s.URLs[0], "--max-hold", "5s"}
	refusal, err := controltest.Operate(s.Binary, filepath.Join(s.Dir, provision.OperatorDir), add...)
	require.Error(t, err)
	require.Contains(t, refusal, "if zone a then lost a machine, it would lack room for 1 of its seats")
	require.Len(t, s.Await("nothing has changed", controltest.Whole).Topology.Shards, 2)
	controltest.DuringSale(t, s.URLs, func(onsale.Sale) {
		require.Contains(t, s.Operator(append(add, "--use-spare-room")...), "Shard 2 has joined")
		router := admin.Remote(s.URLs[0])
		report, err := router.Move(t.Context(), "split(0, 2, max_hold => '5s')")
		require.NoError(t, err)
		ended, err := router.Follow(t.Context(), report.Moves[0], func(mover.Status) {})
		require.NoError(t, err)
		require.True(t, ended.Complete(), "%s", ended)
	})
	status := s.Await("every shard is whole", controltest.Whole)
	require.Equal(t, s.Machine(0, controltest.SpareMachine), status.Topology.Shards[2].Seats[0].Machine)

	t.Log("a host whose disk is emptied gets the node's credentials again, but no charter")
	host, err := api.Open(s.Home(topology.HostName(s.Machine(0, controltest.SpareMachine))).Config())
	require.NoError(t, err)
	data := t.TempDir()
	require.NoError(t, host.FetchCredentials(t.Context(), "node:2a", t.TempDir(), data))
	require.NoFileExists(t, config.CharterPath(data))

	t.Log("if etcd has lost those, the seat stays where it is")
	forget(t, s, status.Topology, "seats/node:2a")
	spare := s.Machine(0, controltest.SpareMachine)
	s.Operator("machine", "retire", spare)
	held := s.Await("its move waits", holding("seats wait to leave machine "+spare+": etcd has lost the credentials of node:2a: zoneproof reissue"))
	require.Equal(t, status.Topology.Shards[2], held.Topology.Shards[2])
}

// forget deletes one of the control plane's keys from etcd.
func forget(t *testing.T, s *controltest.Site, listed *topology.Topology, key string) {
	identity, err := creds.Load(s.Home(controls[0]).Config())
	require.NoError(t, err)
	client, err := etcd.New(etcd.Config{Endpoints: []string{listed.Controls[0].Metadata}, TLS: api.TLS(identity), Logger: zap.NewNop()})
	require.NoError(t, err)
	defer func() { _ = client.Close() }()
	require.Eventually(t, func() bool {
		_, err := client.Delete(t.Context(), "/zoneproof/1/"+listed.Cluster+"/"+key)
		return err == nil
	}, time.Minute, 100*time.Millisecond)
}
