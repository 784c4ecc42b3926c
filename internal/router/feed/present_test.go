package feed

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestACrowdOfListenersSharesItsConnections(t *testing.T) {
	serve(t, 0, func(t *testing.T, s *seats, _ *Feed) {
		s.seat[1].has, s.seat[1].dropped, s.accepting = 7, 7, make(chan struct{})
		server := NewServer(s)
		var crowd sync.WaitGroup
		for range 1000 {
			crowd.Go(func() {
				present, err := server.Present(t.Context(), 0)
				assert.NoError(t, err)
				assert.Equal(t, at(7), present)
			})
		}
		synctest.Wait()
		close(s.accepting)
		crowd.Wait()
		require.LessOrEqual(t, len(s.asked), 2)
	})
}
