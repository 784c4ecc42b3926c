package bench

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestBothSidesOfAColdShardHaveAHostsBuffers(t *testing.T) {
	of := func(side Side) map[string]string {
		return (&trial{bench: &bench{Config: Config{BallastMB: 6000}}, shape: shape{side: side}}).coldSettings()
	}
	assert.Equal(t, "375MB", of(Ours)["shared_buffers"])
	assert.Equal(t, "375MB", of(Peer)["shared_buffers"])
	assert.Equal(t, "512MB", of(Ours)["max_wal_size"])
	assert.Equal(t, "2GB", of(Peer)["max_wal_size"], "the peer has rarer checkpoints")
}

func TestAnOldOrdersNoteFollowsFromItsKey(t *testing.T) {
	note := appendNote(nil, 7, 1)
	assert.Len(t, note, noteBytes)
	assert.Equal(t, "row\t"+string(note), string(appendNote([]byte("row\t"), 7, 1)))
	assert.NotEqual(t, note, appendNote(nil, 7, 2))
}
