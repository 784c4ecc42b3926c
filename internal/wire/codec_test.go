package wire

import (
	"encoding/hex"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zoneproof/internal/link"
)

var newest = link.Queries.Version()

// The messages are made by reflection, so a field that the codec forgets fails these.

func TestRequestsSurviveTheCodec(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sent := rapid.Make[Request]().Draw(t, "request")
		data := sent.Encode(nil, newest)
		var got Request
		require.NoError(t, got.Decode(data, newest))
		require.Empty(t, cmp.Diff(sent, got, cmpopts.EquateEmpty()))
		require.Error(t, got.Decode(data[:rapid.IntRange(0, len(data)-1).Draw(t, "cut")], newest))
	})
}

func TestRepliesSurviveTheCodec(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sent := rapid.Make[Reply]().Draw(t, "reply")
		data := sent.Encode(nil, newest)
		var got Reply
		require.NoError(t, got.Decode(data, newest))
		require.Empty(t, cmp.Diff(sent, got, cmpopts.EquateEmpty()))
		require.Error(t, got.Decode(append(data, 0), newest))
	})
}

// The bytes are those of release 0.3.1.
func TestVersion5StaysAsReleased(t *testing.T) {
	request := Request{
		Stream: 1, Catalog: 2, End: Commit, Tag: Tag{3}, GID: "g", Context: "c", Fences: 13, Resets: []string{"q"}, Sent: 14, Cut: &Cut{Stamp: 15, Whole: true},
		Open:  &Open{Epoch: 4, After: 5, Role: "r", Settings: []Setting{{Name: "n", Value: "v"}}, Begin: "b", Key: 6, Scope: OneKey, Waited: 7, Patience: 8, IdleLockTimeout: 9, NotBefore: 16},
		Steps: []Step{{Op: Bind, SQL: "s", ParamTypes: []uint32{10}, Portal: "p", Values: []byte{11}, MaxRows: 12, Flags: Writes | ShowsSQL | Recalls, Sequences: []string{"q"}}},
	}
	require.Equal(t, "01010405017201016e017600016206010708090000100201020173010a0170010b0c8180030001017100010103000000000000000000000000000000016700000001000f00000000010000000000010163000d0000000000000000010171000e", hex.EncodeToString(request.Encode(nil, 5)))
	reply := Reply{Stream: 1, Data: []byte{2}, Outcome: Aborted, Wrote: true, Durable: 4, Reason: "r", Time: 5, Undrawn: []string{"q"}, Standing: &Standing{Token: 6, Calm: 7, Lag: 8}}
	require.Equal(t, "010102030104017201000000000000000006070800000000050000010171", hex.EncodeToString(reply.Encode(nil, 5)))
}

func FuzzRequest(f *testing.F) {
	seed := (&Request{Open: &Open{Role: "shop"}, Steps: []Step{{SQL: "SELECT 1"}}, End: Commit}).Encode(nil, newest)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Request
		if first.Decode(data, newest) == nil {
			again := first.Encode(nil, newest)
			require.NoError(t, second.Decode(again, newest))
			require.Equal(t, first, second)
		}
	})
}
