package decode

import (
	"bytes"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
)

// turnsDuring counts how often another goroutine gets a node's only thread, as its heartbeats must.
func turnsDuring(work func()) int64 {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var turns atomic.Int64
	var done atomic.Bool
	go func() {
		for ; !done.Load(); runtime.Gosched() {
			turns.Add(1)
		}
	}()
	defer done.Store(true)
	work()
	return turns.Load()
}

func TestALargeRowLeavesTurnsForHeartbeats(t *testing.T) {
	const megabytes = 40
	text := bytes.Repeat([]byte("1"), megabytes<<20)
	for _, oid := range []uint32{pgtype.TextOID, pgtype.JSONOID} {
		turns := turnsDuring(func() { shapes{}.renderer(oid).nullable(nil, text) })
		require.Greater(t, turns, int64(megabytes/2), "rendering type %d", oid)
	}
	block := changes.NewBlock(changes.KindLines, changes.Tip{}, text)
	turns := turnsDuring(func() {
		_, err := changes.ReadBlock(bytes.NewReader(block), nil)
		require.NoError(t, err)
	})
	require.Greater(t, turns, int64(megabytes/4), "copying a peer's block")
}
