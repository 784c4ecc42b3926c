package session

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"
)

// FuzzReadParams checks that whatever the session takes for a Bind's values, pgx
// reads in the same way, so that no key is taken from the wrong bytes.
func FuzzReadParams(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 0, 0})
	f.Add([]byte{0, 1, 0, 1, 0, 2, 255, 255, 255, 255, 0, 0, 0, 1, 7, 0, 1, 0, 1})
	f.Add([]byte{0, 0, 0, 1, 255, 255, 255, 254, 0, 0})
	f.Fuzz(func(t *testing.T, values []byte) {
		s := &session{round: new(round)}
		params, err := s.readParams(new(statement), values)
		if err != nil {
			require.Equal(t, codeProtocol, asPgError(err).Code)
			return
		}
		var want pgproto3.Bind
		require.NoError(t, want.Decode(append([]byte{0, 0}, values...)))
		require.Equal(t, want.Parameters, params.Values)
		require.Len(t, withFormats(textColumns("a"), values), len(textColumns("a")))
	})
}

// FuzzMessages checks that any bytes from a node split into whole messages.
func FuzzMessages(f *testing.F) {
	f.Add([]byte(textColumns("a")))
	f.Add([]byte{'T', 0, 0, 0, 6, 0, 9, 'C', 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		joined := []byte{}
		for m := range messages(data) {
			joined = appendMessage(joined, m.kind(), m.body()...)
			for _, c := range columns(m) {
				require.Len(t, c, columnBytes)
			}
		}
		require.Equal(t, string(data[:len(joined)]), string(joined))
	})
}

// FuzzTranslateValue checks that any bytes can be walked, and that on shard 0 they stay as they are.
func FuzzTranslateValue(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 0, 0, 0x08, 0xef, 0, 0, 0, 12, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 23})
	f.Fuzz(func(t *testing.T, value []byte) {
		s, before := &session{Server: new(Server)}, string(value)
		s.translateValue(0, pgtype.RecordOID, value)
		require.Equal(t, before, string(value))
	})
}
