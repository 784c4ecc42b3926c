package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

func TestDefaultModesCountWhenNoShardCanSpellThem(t *testing.T) {
	co, _ := onFakeCluster(t)
	const adminOnly = true // which asks no shard, as when none has a primary
	require.NoError(t, co.Start(Login{AdminOnly: adminOnly, Settings: []wire.Setting{
		{Name: "default_transaction_isolation", Value: "SERIALIZABLE"}, {Name: "default_transaction_read_only", Value: "True"},
	}}))
	require.Equal(t, plan.Modes{Isolation: serializable, ReadOnly: "on", Deferrable: "off"}, co.modes())
	require.Error(t, co.Start(Login{AdminOnly: adminOnly, Settings: []wire.Setting{{Name: "default_transaction_isolation", Value: "snapshot"}}}))
}
