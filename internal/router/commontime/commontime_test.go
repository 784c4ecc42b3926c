package commontime

import (
	"context"
	"net"
	"sync/atomic"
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

// A silent one refuses calls, and a frozen one takes them but doesn't answer.
const silent, frozen, far time.Duration = 1, 2, 2 * time.Hour

func (s skewed) Topology() *topology.Topology {
	return &topology.Topology{Routers: make([]topology.Router, len(s))}
}

func (s skewed) DialRouter(ctx context.Context, router int, _ link.Purpose) (net.Conn, error) {
	if s[router] == silent {
		return nil, net.ErrClosed
	}
	desk := question.Desk{}
	Answer(desk)
	if skew := s[router]; skew != 0 {
		Topic.Handle(desk, func(context.Context, struct{}) time.Time { return time.Now().Add(skew) })
	}
	ours, theirs := net.Pipe()
	if s[router] != frozen {
		go func() { _ = desk.Serve(ctx, theirs) }()
	}
	return ours, nil
}

type changing struct{ now atomic.Pointer[skewed] }

func (c *changing) Topology() *topology.Topology { return c.now.Load().Topology() }

func (c *changing) DialRouter(ctx context.Context, router int, purpose link.Purpose) (net.Conn, error) {
	return c.now.Load().DialRouter(ctx, router, purpose)
}

func TestOnlyAMajorityMovesTheClock(t *testing.T) {
	for name, c := range map[string]struct {
		routers skewed
		want    time.Duration
	}{
		"its own is behind":              {skewed{0, far, far}, far},
		"its own is ahead":               {skewed{0, -far, -far}, -far},
		"another is behind":              {skewed{0, 0, -far}, 0},
		"one is ahead, and one silent":   {skewed{0, far, silent}, 0},
		"one is behind, and one silent":  {skewed{0, -far, silent}, 0},
		"a tie with two ahead":           {skewed{0, 0, far, far}, 0},
		"a tie with two behind":          {skewed{0, 0, -far, -far}, 0},
		"one is ahead, and one behind":   {skewed{0, far, -far}, 0},
		"most are ahead, and one frozen": {skewed{0, frozen, far, far, far}, far},
		"only the first nine count":      {skewed{0, 0, 0, 0, far, far, far, far, far, 0, 0}, far},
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

func TestTheClockFollowsSoonButOnlyWhileItIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		routers := &changing{}
		routers.now.Store(&skewed{0, silent, silent})
		clock := New(routers)
		go clock.Run(t.Context())
		after := func(seconds int) time.Duration {
			for range seconds {
				clock.Now()
				time.Sleep(time.Second)
				synctest.Wait()
			}
			return time.Until(clock.Now())
		}
		assert.Zero(t, after(1))
		routers.now.Store(&skewed{0, far, far})
		assert.Equal(t, far, after(5), "the others have started")

		after(3600)
		routers.now.Store(&skewed{0, 0, 0})
		assert.Zero(t, after(61), "they have been set")

		time.Sleep(time.Hour)
		routers.now.Store(&skewed{0, far, far})
		time.Sleep(time.Hour)
		assert.Zero(t, after(0), "nobody has been asked")
	})
}
