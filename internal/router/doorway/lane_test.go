package doorway

import (
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
	"zoneproof/internal/door/protocol"
	"zoneproof/internal/link"
)

type noCatalog struct{ Cluster }

func (noCatalog) Catalog() *catalog.Catalog { return nil }

func TestLargeRowsWaitForAStalledDoor(t *testing.T) {
	const rowBytes, rows = 40 << 20, 20
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		d, peer := &door{doors: &Doors{Config: Config{Cluster: noCatalog{}}}, conn: link.New(ours)}, link.New(theirs)
		d.conn.Limit(maxFrameBytes, queueBytes)
		d.positioned.Store(new(time.Time))
		var sending sync.WaitGroup
		defer sending.Wait()
		defer d.conn.Fail(net.ErrClosed)
		defer peer.Fail(net.ErrClosed)

		row := make([]byte, rowBytes)
		for range rows {
			l := &Lane{door: d}
			l.changed.L = &l.mu
			sending.Go(func() { assert.NoError(t, l.Send(row, protocol.Bookmark{Cost: protocol.Retry}, false)) })
			synctest.Wait()
		}
		require.NoError(t, d.conn.Err())
		for range rows {
			var out protocol.Output
			frame, err := peer.Receive()
			require.NoError(t, err)
			require.NoError(t, frame.Decode(&out))
			require.Len(t, out.Bytes, rowBytes)
		}
	})
}
