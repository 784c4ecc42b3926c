package txn

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func (c *fakeCluster) GiveWay(context.Context, func()) bool {
	c.note("give way")
	return false
}

func TestOnlyASessionThatHasNeverWrittenGivesWay(t *testing.T) {
	co, c := onFakeCluster(t)
	read := func() {
		p := &part{shard: 1, replica: true}
		co.Tx.parts = append(co.Tx.parts, p)
		co.newExchange(p, nil, wire.Rollback, nil).giveWay()
		co.endTransaction(false)
	}
	read()
	write(t, co, 1, "a")
	require.NoError(t, co.Commit())
	read()
	require.Equal(t, []string{"give way", "1: a, commit"}, c.log)
}
