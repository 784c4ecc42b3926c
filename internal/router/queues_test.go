package router_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/router/fleet"
)

func TestQueues(t *testing.T) {
	f := newFixture(t, dev.Options{Routers: 1, Settings: map[string]string{"max_connections": "400"}})

	t.Run("idle transactions leave backends to others", func(t *testing.T) {
		for range 200 {
			f.session(t, 0).must("BEGIN; SELECT FROM plain")
		}
		f.session(t, 0).must("BEGIN; SELECT FROM plain;" + addToA + "; COMMIT")
	})

	t.Run("a locked row gives connections back to a shared pool", func(t *testing.T) {
		config := f.Connect(0).Config()
		config.RuntimeParams["application_name"] = "shop"
		pool := make([]*pgx.Conn, 48)
		for i := range pool {
			var err error
			pool[i], err = pgx.ConnectConfig(t.Context(), config)
			require.NoError(t, err)
			t.Cleanup(func() { _ = pool[i].Close(context.Background()) })
		}
		for _, conn := range pool {
			_, err := conn.Exec(t.Context(), f.Replace(addToB))
			require.NoError(t, err)
		}
		holder := f.session(t, 0)
		holder.must("SET zoneproof.idle_lock_timeout = 0")
		holder.must("BEGIN;" + addToA)
		ends, began := make(chan error), time.Now()
		for _, conn := range pool {
			go func() {
				_, err := conn.Exec(t.Context(), f.Replace(addToA))
				ends <- err
			}()
		}
		for i := range pool {
			if i == len(pool)/4 {
				require.Less(t, time.Since(began), fleet.MaxWait)
				holder.must("COMMIT")
			}
			if err := <-ends; i < len(pool)/4 || err != nil {
				refusal, _ := errors.AsType[*pgconn.PgError](err)
				require.NotNil(t, refusal, "%v", err)
				require.Equal(t, "40001", refusal.Code)
			}
		}
	})
}
