package differential

import (
	"flag"
	"fmt"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
)

var lag = flag.Duration("lag", 0, "have the replicas under scripts replay each commit so much later, such as 20ms")

const tokenSetting = "zoneproof.token"

func (j *jury) delayReplicas() {
	for shard := 0; *lag > 0 && shard < j.cluster.Shards(); shard++ {
		for _, replica := range j.cluster.Replicas(shard) {
			conn, err := devtest.ConnectBeneath(j.t.Context(), replica)
			require.NoError(j.t, err)
			client{j.t, conn}.must(fmt.Sprintf("ALTER SYSTEM SET recovery_min_apply_delay = %d", lag.Milliseconds()))
			client{j.t, conn}.must("SELECT pg_reload_conf()")
			require.NoError(j.t, conn.Close(j.t.Context()))
		}
	}
}

func (p panel) token() string { return p[0].conn.ParameterStatus(tokenSetting) }

func setToken(token string) string { return "SET " + tokenSetting + " = '" + token + "'" }

// gatherToken adds a session's token to that of the one which looks at the tables. So that one's covers every commit.
func (h *sitting) gatherToken(p panel) {
	if h.onReplicas && p.token() != "" {
		h.panels[sessions][0].must(setToken(p.token()))
	}
}

// giveToken leaves a session no right to a stale row. That can end its block on replicas, so one that has its snapshot is spared.
func (h *sitting) giveToken(p panel) string {
	all := h.panels[sessions].token()
	if !h.onReplicas || p.token() == all || p[0].conn.TxStatus() == 'E' || h.hasSnapshot(p[1]) {
		return same
	}
	return h.compare(p, step{SQL: []string{setToken(all)}})
}

func (h *sitting) hasSnapshot(stock client) bool {
	const holds = "SELECT FROM pg_stat_activity WHERE pid = %d AND backend_xmin IS NOT NULL"
	return stock.must("SHOW transaction_isolation")[0][0] == "repeatable read" && len(h.panels[sessions][1].must(fmt.Sprintf(holds, stock.conn.PID()))) > 0
}

// mayMissLock allows for a replica that has yet to replay the lock of DDL which has not committed.
func (h *sitting) mayMissLock(stock answer) bool { return h.onReplicas && stock.Code == lockTimeout }
