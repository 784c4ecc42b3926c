package vouch

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

func TestWhatALogLacks(t *testing.T) {
	seen := func(vouch uint64, epoch wal.Epoch, nonce uint64, durable wal.LSN) wire.Sighting {
		return wire.Sighting{Term: wire.Term{Vouch: vouch, Epoch: epoch, Nonce: nonce}, Durable: durable}
	}
	log := Log{End: seen(7, 9, 1, 900), History: wal.History{{Epoch: 4, LSN: 400}, {Epoch: 6, LSN: 600}}, Terms: new(Terms)}
	log.Terms.Note(wire.Term{Vouch: 7, Epoch: 6, Nonce: 2})
	log.Terms.Note(wire.Term{Vouch: 3, Epoch: 4, Nonce: 8})
	for name, held := range map[string]wire.Sighting{
		"nothing": {}, "its own end": log.End, "an earlier epoch's end": seen(7, 6, 2, 600), "an epoch that it never heard of": seen(7, 4, 5, 400),
		"what a vouch has given up": seen(6, 20, 3, 2000), "an epoch before its history": seen(7, 3, 3, 300),
	} {
		assert.False(t, log.Lacks(held), name)
	}
	for name, lost := range map[string]wire.Sighting{
		"its own future": seen(7, 9, 1, 901), "its epoch under another primary": seen(7, 9, 3, 700), "a later epoch": seen(7, 10, 3, 700),
		"an earlier epoch's tail": seen(7, 6, 2, 601), "an earlier epoch under another primary": seen(7, 6, 3, 500),
		"an epoch that it passed over": seen(7, 5, 3, 450), "a later vouch": seen(8, 4, 3, 100),
	} {
		assert.True(t, log.Lacks(lost), name)
	}
	log.Inherited = 6
	assert.False(t, log.Lacks(seen(7, 5, 3, 450)), "release 0.2.0 may have had a vouch since")
}
