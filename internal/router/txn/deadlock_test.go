package txn

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestASearchCoversEveryStreamThatMayHaveAName(t *testing.T) {
	co, cluster := onFakeCluster(t)
	first, second, apart := &fakeStream{fakeCluster: cluster}, &fakeStream{fakeCluster: cluster, shard: 1}, &fakeStream{fakeCluster: cluster, shard: 2}
	co.Tx.parts = []*part{{stream: second}}
	assert.Empty(t, co.streamsBeside(second), "PostgreSQL sees all that one backend waits for")
	assert.ElementsMatch(t, []Stream{second, apart}, co.streamsBeside(apart))

	co.Tx.parts = []*part{{stream: first}, {stream: second}}
	assert.Len(t, co.streamsBeside(first), 2)
	co.Tx.parts = co.Tx.parts[1:]
	assert.Equal(t, []Stream{second}, co.streamsBeside(second), "its node still has its name")
}
