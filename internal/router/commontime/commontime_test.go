package commontime

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/link"
	"zoneproof/internal/router/question"
	"zoneproof/internal/topology"
)

// skewed has how far each router's clock is ahead of the test's.
type skewed []time.Duration

const silent time.Duration = 1

func (s skewed) Topology() *topology.Topology {
	return &topology.Topology{Routers: make([]topology.Router, len(s))}
}

func (s skewed) DialRouter(ctx context.Context, router int, _ link.Purpose) (net.Conn, error) {
	if s[router] == silent {
		return nil, net.ErrClosed
	}
	desk := question.Desk{}
	Topic.Handle(desk, func(context.Context, struct{}) time.Time { return time.Now().Add(s[router]) })
	near, far := net.Pipe()
	go func() { _ = desk.Serve(ctx, far) }()
	return near, nil
}

func TestOnlyAMajorityMovesTheClock(t *testing.T) {
	const far = 2 * time.Hour
	for name, c := range map[string]struct {
		routers skewed
		want    time.Duration
	}{
		"its own is behind":             {skewed{0, far, far}, far},
		"its own is ahead":              {skewed{0, -far, -far}, -far},
		"another is behind":             {skewed{0, 0, -far}, 0},
		"one is ahead, and one silent":  {skewed{0, far, silent}, 0},
		"one is behind, and one silent": {skewed{0, -far, silent}, 0},
		"a tie":                         {skewed{0, 0, far, far}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			clock := New(c.routers)
			go clock.Run(t.Context())
			assert.Zero(t, time.Until(clock.Now()), name)
			for range 3 {
				time.Sleep(time.Hour)
				assert.Equal(t, c.want, time.Until(clock.Now()), name)
			}
		})
	}
}
