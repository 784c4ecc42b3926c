package serve

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/owners"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

func TestARequestForAnotherShardsKeyIsRefused(t *testing.T) {
	history := &owners.History{Map: owners.Founding(&topology.Topology{Shards: []topology.Shard{{}, {Start: 1 << 63}}})}
	for key, stranger := range map[uint64]bool{1: false, math.MaxUint64: true} {
		st := new(stream)
		st.open = &wire.Open{Scope: wire.OneKey, Key: key}
		j := job{stream: st, Request: &wire.Request{Routing: owners.Routing{Rows: owners.Rows{Use: owners.Named, Hashes: owners.Only(key)}}}, first: true, routed: routed{history: history}}
		assert.Equal(t, stranger, j.routing().opensForStranger(), key)
	}
}
