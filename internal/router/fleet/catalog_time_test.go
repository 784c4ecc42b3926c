package fleet

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/chans"
)

func TestARouterWithNoCatalogFetchesALargeOneInTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c catalogs
		c.held.Store(new(heldCatalog))
		slow := func(ctx context.Context) error {
			chans.Sleep(ctx, 7*time.Second)
			return ctx.Err()
		}
		for range 2 {
			require.Error(t, c.inTime(t.Context(), slow))
			require.Error(t, c.inTime(t.Context(), slow))
			require.NoError(t, c.inTime(t.Context(), slow))
		}
	})
}
