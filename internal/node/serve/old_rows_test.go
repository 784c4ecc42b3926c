package serve

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestOldRowsLeaveRoomForKeys(t *testing.T) {
	var j job
	row := wire.Obligation{Kind: wire.FreedKey, Key: "1\n" + strings.Repeat("x", 8000)}
	for range 2 * wire.MaxObligationBytes / row.Bytes() {
		j.takeObligation(row)
	}
	key := wire.Obligation{Kind: wire.FreedKey, Key: "2"}
	j.takeObligation(key)
	require.Less(t, j.untold.bytes, wire.MaxObligationBytes/100)
	require.EqualValues(t, len(j.untold.list), j.untold.count)
	require.Equal(t, key, j.untold.list[j.untold.count-1])
}
