package scenario

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

// At any moment some transaction has over 200 ms to go, so the first hold is always too short.
func TestSwitchoverOutlastsTransactionsThatWaitForTheirClients(t *testing.T) {
	s := newStage(t, dev.Options{})
	ctx, stop := context.WithCancel(t.Context())
	var clients, begun sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for key := 1; key <= 8; key++ {
		conn, begin := s.near(s.a), sync.OnceFunc(begun.Done)
		begun.Add(1)
		clients.Go(func() {
			for ctx.Err() == nil {
				assert.NoError(t, conn.do("BEGIN;"+addSQL(key)).err)
				begin()
				time.Sleep(time.Duration(300+20*key) * time.Millisecond)
				assert.NoError(t, conn.do("COMMIT").err)
			}
		})
		time.Sleep(5 * tick)
	}
	begun.Wait()
	s.switchover(0, s.b.Zone)
	require.Equal(t, s.b.Name, s.PrimaryAfter(0, s.p.Epoch).Name)
}
