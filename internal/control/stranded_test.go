package control_test

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/control"
	"zoneproof/internal/control/api"
	"zoneproof/internal/control/controltest"
	"zoneproof/internal/topology"
)

// The lost machine leads shard 0, and has the only replica of shard 1. Neither newcomer has begun its copy by then.
func TestAMachineThatIsLostDuringMovesIsReplaced(t *testing.T) {
	t.Parallel()
	s := controltest.Start(t, controltest.Options{Shards: 2})
	url, lost, spare := s.URLs[2], s.Machine(1, controltest.NodeMachine), s.Machine(0, controltest.SpareMachine)
	ask := func(sql string) (value string) {
		conn, err := pgx.Connect(t.Context(), url)
		require.NoError(t, err)
		defer func() { _ = conn.Close(t.Context()) }()
		results, err := conn.PgConn().Exec(t.Context(), sql).ReadAll()
		require.NoError(t, err)
		for _, row := range results[0].Rows {
			value = string(row[0])
		}
		return value
	}
	s.Operator("drills", "pause")
	for _, sql := range []string{"CREATE TABLE t (k bigint PRIMARY KEY)", "SELECT zoneproof.shard_table('t', 'k')", "INSERT INTO t SELECT generate_series(1, 100)"} {
		ask(sql)
	}
	s.Await("zones b and c lead", func(status *api.Status) bool {
		led := true
		for shard, zone := range []string{"b", "c"} {
			if status.Cluster.Shards[shard].Primary != zone {
				led = false
				s.Run("switchover", "--url", url, "--shard", fmt.Sprint(shard), "--to", zone)
			}
		}
		return led && controltest.Whole(status)
	})

	var ports []net.Listener
	for _, port := range []string{"7400", "7401"} {
		taken, err := net.Listen("tcp", net.JoinHostPort(spare, port))
		require.NoError(t, err)
		ports = append(ports, taken)
	}
	s.Operator("machine", "retire", s.Machine(0, controltest.NodeMachine), "--use-spare-room")
	s.Await("both seats are moving", func(status *api.Status) bool { return seatsOn(status, spare) == 2 })
	s.Lose(lost)
	for _, taken := range ports {
		require.NoError(t, taken.Close())
	}
	s.Await("it is silent, and the newcomers answer", func(status *api.Status) bool {
		shards := control.Shards(status.Cluster)
		return !status.Answering[lost] && shards[0].Up[0] && shards[1].Up[0]
	})
	s.Operator("machine", "retire", lost)

	s.Await("the vouches that status asks for have made all whole", func(status *api.Status) bool {
		for _, shard := range status.Cluster.Shards {
			for zone, name := range []string{"a", "b", "c"} {
				node := status.Topology.NodeName(shard.Shard, topology.Zone(zone))
				if strings.Contains(shard.Why, "vouch for "+node) || strings.Contains(shard.Seats[zone].Why, "vouch if this disk is current") {
					s.Run("vouch", "--url", url, "--zone", name, "--shard", fmt.Sprint(shard.Shard))
				}
			}
		}
		return controltest.Whole(status)
	})
	requireWritable(t, url)
	require.Equal(t, "100", ask("SELECT count(*) FROM t"))
}
