package wire

import (
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// The messages are made by reflection, so a field that the codec forgets fails these.

func TestRequestsSurviveTheCodec(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sent := rapid.Make[Request]().Draw(t, "request")
		data, err := sent.AppendBinary(nil)
		require.NoError(t, err)
		var got Request
		require.NoError(t, got.UnmarshalBinary(data))
		require.Empty(t, cmp.Diff(sent, got, cmpopts.EquateEmpty()))
		require.Error(t, got.UnmarshalBinary(data[:rapid.IntRange(0, len(data)-1).Draw(t, "cut")]))
	})
}

func TestRepliesSurviveTheCodec(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sent := rapid.Make[Reply]().Draw(t, "reply")
		data, err := sent.AppendBinary(nil)
		require.NoError(t, err)
		var got Reply
		require.NoError(t, got.UnmarshalBinary(data))
		require.Empty(t, cmp.Diff(sent, got, cmpopts.EquateEmpty()))
		require.Error(t, got.UnmarshalBinary(append(data, 0)))
	})
}

func FuzzRequest(f *testing.F) {
	seed, _ := (&Request{Open: &Open{Role: "shop"}, Steps: []Step{{SQL: "SELECT 1"}}, End: Commit}).AppendBinary(nil)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Request
		if first.UnmarshalBinary(data) == nil {
			again, _ := first.AppendBinary(nil)
			require.NoError(t, second.UnmarshalBinary(again))
			require.Equal(t, first, second)
		}
	})
}
