package seat

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/link"
)

var beatVersion = link.Heartbeats.Version()

func TestAHeartbeatArrivesWhole(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	var heard heardBeats
	var beat heartbeat
	var sent, got []*heartbeat
	for i := range 60 {
		if i%3 == 0 {
			value, ok := quick.Value(reflect.TypeFor[heartbeat](), random)
			require.True(t, ok)
			beat = value.Interface().(heartbeat)
		} else {
			beat.swapGauges(func(uint64) uint64 { return uint64(random.Int31n(1 << 30)) })
		}
		data := (&sentBeat{beat: &beat}).Encode(nil, beatVersion)
		plain, err := cbor.Marshal(&beat)
		require.NoError(t, err)
		want := new(heartbeat) // which lacks the fields that are never sent
		require.NoError(t, cbor.Unmarshal(plain, want))
		require.Error(t, heard.Decode(data[:random.Intn(len(data))], beatVersion))
		require.NoError(t, heard.Decode(data, beatVersion))
		clear(data)
		sent, got = append(sent, want), append(got, heard.last)
	}
	require.Equal(t, sent, got)
}

func FuzzHeartbeat(f *testing.F) {
	f.Add((&sentBeat{beat: new(heartbeat)}).Encode(nil, beatVersion))
	f.Fuzz(func(t *testing.T, data []byte) {
		var heard heardBeats
		first := heard.Decode(data, beatVersion)
		require.Equal(t, first, heard.Decode(data, beatVersion))
	})
}
