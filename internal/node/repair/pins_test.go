package repair

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPinsLeaveASeatsProcessesTheirMemory(t *testing.T) {
	const mb = 1 << 20
	for memory := int64(512 * mb); memory <= 64<<30; memory += memory / 8 {
		buffers := min(memory/4, 4<<30)
		pinned := mostPinned(buffers, memory*3/4)
		assert.GreaterOrEqual(t, memory-buffers-pinned, memory/4+127*mb, memory)
		assert.GreaterOrEqual(t, pinned, buffers-mb, "all that PostgreSQL can keep unwritten may have a pin")
	}
	assert.EqualValues(t, 2304*mb, mostPinned(2048*mb, 6144*mb))
	assert.EqualValues(t, 288*mb, mostPinned(32*mb, 0))
	assert.Positive(t, mostPinned(32*mb, 128*mb))
}
