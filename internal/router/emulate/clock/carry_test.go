package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

type besideOldNodes struct{ Host }

func (besideOldNodes) Upgraded() bool { return false }

func TestAFloorThatNoShardWouldJudgeIsCutShort(t *testing.T) {
	k := NewKeeper(besideOldNodes{}, new(Tx))
	k.AdoptFloor(time.Now().Add(time.Hour).UnixMicro())
	require.LessOrEqual(t, k.NotBefore(wire.Stay), time.Now().Add(wire.MaxClockWait).UnixMicro())
}
