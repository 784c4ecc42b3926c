package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAShardLacksDDLUntilItHasAll(t *testing.T) {
	var s shard
	s.lack.Store(&lack{3, time.Now().Add(-behindPatience)})
	s.noteBehind(4, 5)
	assert.EqualValues(t, 4, s.oldCatalog())
	s.noteBehind(5, 5)
	assert.Zero(t, s.oldCatalog())
}
