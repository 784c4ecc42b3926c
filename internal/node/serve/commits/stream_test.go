package commits

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/footprint"
	"zoneproof/internal/wire"
)

type admitted struct{ Work }

func (admitted) Admitted() bool { return true }
func (admitted) Wrote() bool    { return true }
func (admitted) Abort()         {}

// overtake has a part prepared once some requests have arrived. It fails if a commit of another key could then show before that part does.
func overtake(requests ...wire.Request) error {
	var cause, effect footprint.Footprint
	cause.AddKey(100)
	effect.AddKey(200)
	o := New(1, nil)
	reader, writer := Stream{order: o}, Stream{order: o}
	for i := range requests {
		reader.Arrive(&requests[i], admitted{})
	}
	o.Prepared(wire.NewGID(0, &cause))
	reader.Run(&requests[len(requests)-1], admitted{}, func() {})
	wait, _ := writer.Arrive(&wire.Request{Footprint: effect, End: wire.Commit}, admitted{})
	if wait == nil || wait() == nil {
		return errors.New("the later commit went ahead")
	}
	if reader.Snapshot(&requests[len(requests)-1], nil); wait() != nil {
		return errors.New("it outwaits the snapshot")
	}
	return nil
}

func TestALookupSeesNoCommitWithoutAnEarlierOne(t *testing.T) {
	ofOneTable := footprint.Everything
	ofOneTable.Tables = footprint.TablesOf(1, []uint32{1})
	require.NoError(t, overtake(wire.Request{Footprint: footprint.Everything, Cut: &wire.Cut{}, Steps: make([]wire.Step, 1)}))
	require.NoError(t, overtake(wire.Request{Footprint: ofOneTable, Steps: make([]wire.Step, 1)}))
	require.NoError(t, overtake(stamped...))
}

var stamped = []wire.Request{
	{Footprint: footprint.Everything, Cut: &wire.Cut{Hold: time.Second}},
	{Footprint: footprint.Everything, Cut: &wire.Cut{Stamp: 1}, Steps: make([]wire.Step, 1)},
}

func TestDynamicSQLSeesNoCommitWithoutAnEarlierOne(t *testing.T) {
	require.NoError(t, overtake(wire.Request{Footprint: footprint.Everything, Steps: make([]wire.Step, 1)}))
}
