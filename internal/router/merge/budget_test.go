package merge

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/plan"
)

// canceled are shards that must not be asked anything.
type canceled struct{ Shards }

func (canceled) Interrupted() error { return context.Canceled }

func TestCompilingStopsOnceCanceled(t *testing.T) {
	_, err := Compile(&Execution{Planner: plan.New(1 << 20), Shards: canceled{}, SQL: "SELECT count(*) FROM a JOIN b USING (v)"})
	require.ErrorIs(t, err, context.Canceled)
}
