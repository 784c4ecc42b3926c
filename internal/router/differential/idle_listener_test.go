package differential

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

// These messages open no transaction, so a listener goes on hearing with no Sync.
func testIdleListeners(t *testing.T, url string) {
	closing := &pgproto3.Close{ObjectType: 'S', Name: "once"}
	for _, messages := range [][]pgproto3.FrontendMessage{{&pgproto3.Flush{}}, {closing, &pgproto3.Flush{}}, {closing}, {&pgproto3.CopyDone{}}} {
		listener := hear(t, url)
		listener.must("LISTEN wake")
		for _, message := range messages {
			listener.conn.Frontend().Send(message)
		}
		require.NoError(t, listener.conn.Frontend().Flush())
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		t.Cleanup(cancel)
		for range 2 { // the first might overtake those messages
			connect(t, url).must("NOTIFY wake")
			require.NoError(t, listener.conn.WaitForNotification(ctx), "after %#v", messages)
		}
	}
}
