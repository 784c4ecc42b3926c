package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestEachRouterIsRemindedOfALevelThatNoneSpreads(t *testing.T) {
	n := startNode(t, 2)
	n.ddl("CREATE TABLE s (k int, id serial)", "SELECT zoneproof.shard_table('s', 'k')")
	other, draw := n.anotherRouter(), prepared("SELECT nextval('s_id_seq')")
	names := []string{`"public"."s_id_seq"`}
	draw[1].Sequences = names
	require.Len(t, n.must(draw).Levels, 1)
	for _, r := range []*router{n.router, other} {
		require.Equal(t, wire.Reminder{Sequences: names}, within(t, r.reminders))
	}
}
