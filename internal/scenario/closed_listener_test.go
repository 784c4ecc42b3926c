package scenario

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

func TestAListenerOutlastsTwoRestartsBesideACutOffSeat(t *testing.T) {
	s := newStage(t, dev.Options{})
	listener := s.Connect(routerIn(s.a.Zone))
	hear := func() error {
		_, err := listener.WaitForNotification(t.Context())
		return err
	}
	_, err := listener.Exec(t.Context(), "LISTEN jobs")
	require.NoError(t, err)
	notify := func() bool {
		conn, err := pgconn.Connect(t.Context(), s.URL(routerIn(s.p.Zone)))
		if err != nil {
			return false
		}
		defer hangUp(conn)
		return ask(t.Context(), conn, "NOTIFY jobs").err == nil
	}
	require.True(t, notify())
	require.NoError(t, hear())

	router := fmt.Sprint("router:", routerIn(s.a.Zone))
	s.Pause(router) // so that it asks only when all seats have caught up
	s.Cut(s.a.Name)
	for range 2 { // the first restart ends any stream that still reaches the router
		s.await("it is sent", notify)
		s.Start(s.Kill(s.p.Name, s.b.Name)...)
	}
	s.Heal(s.a.Name)
	s.cast()
	s.Resume(router)
	require.NoError(t, hear())
	require.NoError(t, hear())
}
