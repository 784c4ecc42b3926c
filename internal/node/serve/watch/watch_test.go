package watch

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/node/serve/backend"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

func TestStatementsLoseTheirConstants(t *testing.T) {
	for sql, want := range map[string]string{
		"SELECT  *\n FROM t2 /* secret */ WHERE k = 42 AND v = $1 -- secret": "SELECT * FROM t2 WHERE k = ? AND v = $1",
		`ALTER ROLE a PASSWORD E'sec\'ret'`:                                  "ALTER ROLE a PASSWORD ?",
		"DO $x$ secret $x$":                                                  "DO ?",
		"SELECT 1.5, x'1f', 'cut in the sec":                                 "SELECT ?, x",
		"SELECT 1, $a$cut in the sec":                                        "SELECT ?,",
	} {
		assert.Equal(t, want, Mask(sql))
	}
	assert.LessOrEqual(t, len(Mask(strings.Repeat("é,", 1000))), maxName+len("…"))
}

func TestKeysAreNamedFromTheirStatement(t *testing.T) {
	id := []byte("\x00\x11\x22\x33\x44\x55\x66\x77\x88\x99\xaa\xbb\xcc\xdd\xee\xff")
	const spelled = "00112233-4455-6677-8899-aabbccddeeff"
	bound := func(value []byte) wire.Step {
		return wire.Step{Values: backend.AppendValues(nil, []byte("x"), nil, value)}
	}
	for _, c := range []struct {
		want string
		hash uint64
		step wire.Step
	}{
		{"-7", topology.HashInteger(-7), wire.Step{SQL: "SELECT 1 FROM t WHERE k = -7"}},
		{"258", topology.HashInteger(258), bound([]byte{0, 0, 1, 2})},
		{"258", topology.HashInteger(258), bound([]byte("258"))},
		{`"o'neil"`, topology.HashKey([]byte("o'neil")), wire.Step{SQL: "SELECT 'o''neil'"}},
		{spelled, topology.HashKey(id), bound(id)},
		{spelled, topology.HashKey(id), bound([]byte(spelled))},
		{"hash 000000000000002a", 42, bound([]byte("42"))},
	} {
		assert.Equal(t, c.want, nameKey(c.hash, &c.step))
	}
}

func TestAHotKeyOutlastsManyColdOnes(t *testing.T) {
	var all Watches
	w := all.Start()
	for cold := range uint64(10 * maxEntries) {
		w.Key(cold+1, &wire.Step{}, time.Millisecond)
		if cold%100 == 0 {
			w.Key(0, &wire.Step{}, time.Millisecond)
		}
	}
	all.Stop(w)
	keys, _ := w.Costliest()
	assert.Equal(t, wire.Cost{Name: "hash 0000000000000000", Requests: 205, Spent: 205 * time.Millisecond}, keys[0])
	assert.LessOrEqual(t, len(w.keys), maxEntries)
	assert.False(t, all.Any())
}
