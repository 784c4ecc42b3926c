package merge

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/txn"
)

// A query starts over on primaries only if its executor can tell this error from a shard's.
func TestTheLossOfAReplicaStaysKnown(t *testing.T) {
	require.ErrorIs(t, ownError(txn.ErrReplicaLost), txn.ErrReplicaLost)
	placed := &pgconn.PgError{Code: "22012", Position: 7}
	require.Equal(t, &pgconn.PgError{Code: "22012"}, ownError(placed))
	require.EqualValues(t, 7, placed.Position)
}
