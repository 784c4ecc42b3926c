package decode

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
)

func FuzzTranslate(f *testing.F) {
	const described = "R\x00\x00\x00\x07public\x00t\x00f\x00\x01\x01v\x00\x00\x00\x00\x08\xff\xff\xff\xff"
	f.Add([]byte(described), []byte("U\x00\x00\x00\x07O\x00\x01t\x00\x00\x00\x0d(a,\"b=>NULL\")N\x00\x01u"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		tr := translator{
			lines:     newLines(0, changes.Tip{}, func(changes.Block) error { return nil }),
			relations: map[uint32]*relation{},
			definitions: definitions{7: {Name: "t", Leaves: []uint32{7}, Shapes: shapes{
				8: {Fields: []field{{Name: "a", Type: 25}, {Name: "b", Type: 9}}}, 9: {Hstore: true},
			}}},
		}
		if tr.translate(first) == nil && tr.translate(second) == nil && string(first) == described && !tr.empty() {
			require.True(t, json.Valid(tr.block.Body()), "%s", tr.block.Body())
		}
	})
}
