package archive

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPartsAtOnceFitTheCoresAndTheSeatsMemory(t *testing.T) {
	assert.Equal(t, 6, partsAtOnce(32, 0))
	assert.Equal(t, 6, partsAtOnce(32, 9<<30))
	assert.Equal(t, 2, partsAtOnce(2, 9<<30))
	assert.Equal(t, 2, partsAtOnce(32, 576<<20))
	assert.Equal(t, 1, partsAtOnce(32, 128<<20))
}
