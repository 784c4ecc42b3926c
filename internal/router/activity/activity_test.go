package activity

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAFirstProcessIDTakesNoOtherSessionsSignals(t *testing.T) {
	named := map[uint32]uint32{}
	for pid, row := range ByPID([]Row{{PID: 1, FirstPID: 2}, {PID: 2}, {PID: 3, FirstPID: 8}, {PID: 4, FirstPID: 8}, {PID: 5, FirstPID: 9}}) {
		named[pid] = row.PID
	}
	assert.Equal(t, map[uint32]uint32{1: 1, 2: 2, 3: 3, 4: 4, 5: 5, 9: 5}, named)
}
