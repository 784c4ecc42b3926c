package schema_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

func TestAScanGivesEachHashOnceInBoundedPieces(t *testing.T) {
	t.Parallel()
	const most = 7
	b := withTables(t, 1)
	b.commit(fmt.Sprintf("INSERT INTO seats SELECT %d, n, nullif(n %% 30, 0) FROM generate_series(-40, 40) n", b.keyOn(1)))
	b.commit(ddl("SELECT zoneproof.start_global_index('seats', 'id'), zoneproof.start_global_index('seats', 'state')"))
	want := map[wire.IndexID][]uint64{}
	for n := -40; n <= 40; n++ {
		if want[1] = append(want[1], topology.HashInteger(int64(n))); n != 0 && -30 < n && n < 30 {
			want[2] = append(want[2], topology.HashKey(fmt.Append(nil, n)))
		}
	}
	for index, hashes := range want {
		var got []uint64
		for scan := (wire.ScanValues{Index: index}); ; {
			conn := b.Conn(t, postgres.Superuser)
			scanned, err := schema.ScanValues(t.Context(), conn, &scan, most)
			require.NoError(t, err)
			require.NoError(t, conn.Close(t.Context()))
			require.LessOrEqual(t, len(scanned.Hashes), 8*most)
			for hash := range slices.Chunk(scanned.Hashes, 8) {
				got = append(got, binary.BigEndian.Uint64(hash))
			}
			if scan.First = scanned.Last + 1; scanned.Last == math.MaxUint64 {
				break
			}
		}
		require.Equal(t, slices.Sorted(slices.Values(hashes)), got)
	}

	// A node of 0.1.0 would commit the row with no entry.
	requireRefusal(t, "cannot keep a global index", b.try("UPDATE seats SET state = 'sold'"))
	b.commit("UPDATE seats SET state = state")
}
