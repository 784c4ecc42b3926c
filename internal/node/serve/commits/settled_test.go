package commits_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/footprint"
	"zoneproof/internal/node/serve/commits"
	"zoneproof/internal/wire"
)

func TestAPartUnsettlesItsKeysUntilItsEndIsDurable(t *testing.T) {
	var own, other footprint.Footprint
	own.AddKey(100)
	other.AddKey(200)
	for changes, sparesOther := range map[*footprint.Footprint]bool{&own: true, &footprint.Unsharded: false, &footprint.Everything: false} {
		gid := wire.NewGID(0, changes)
		o := commits.New(1, []string{gid})
		requireSettled := func(over bool) {
			require.Equal(t, over, o.Settlement(&own) != commits.Unsettled)
			require.Equal(t, over || sparesOther, o.Settlement(&other) != commits.Unsettled)
			require.Equal(t, commits.Unsettled, o.Settlement(&footprint.Unsharded))
		}
		requireSettled(false)
		require.NoError(t, o.Finish(gid, func(finished func()) error { finished(); return nil }))
		requireSettled(false)
		o.Durable(gid)
		requireSettled(true)
	}
}

func TestRowsAreAsSettledAsTheirLeastSettledCommit(t *testing.T) {
	var rows footprint.Footprint
	rows.AddKey(100)
	o := commits.New(1, nil)
	first, second := o.Unsettle(&rows), o.Unsettle(&footprint.Everything)
	for _, step := range []struct {
		take func()
		want commits.Settlement
	}{{first.Queued, commits.Unsettled}, {second.Queued, commits.AtGate}, {second.Passed, commits.AtGate}, {first.Passed, commits.Settled}} {
		step.take()
		require.Equal(t, step.want, o.Settlement(&rows))
	}
}
