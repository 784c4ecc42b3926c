package execute

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/pgmsg"
)

// FuzzReadParams checks that whatever the session takes for a Bind's values, pgx
// reads in the same way, so that no key is taken from the wrong bytes.
func FuzzReadParams(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 0, 0})
	f.Add([]byte{0, 1, 0, 1, 0, 2, 255, 255, 255, 255, 0, 0, 0, 1, 7, 0, 1, 0, 1})
	f.Add([]byte{0, 0, 0, 1, 255, 255, 255, 254, 0, 0})
	f.Fuzz(func(t *testing.T, values []byte) {
		s := preparer{Scratch: new(Scratch)}
		params, err := s.readParams(new(statement), values)
		if err != nil {
			require.Equal(t, pgmsg.CodeProtocol, pgmsg.AsPgError(err).Code)
			return
		}
		var want pgproto3.Bind
		require.NoError(t, want.Decode(append([]byte{0, 0}, values...)))
		require.Equal(t, want.Parameters, params.Values)
		require.Len(t, pgmsg.WithFormats(pgmsg.TextColumns("a"), values), len(pgmsg.TextColumns("a")))
	})
}
