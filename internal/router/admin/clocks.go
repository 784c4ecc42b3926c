package admin

import (
	"context"
	"sync"
	"time"

	"zoneproof/internal/clocks"
	"zoneproof/internal/router/commontime"
)

// clockSurvey gathers the offsets of other processes' clocks, by name.
type clockSurvey struct {
	mu      sync.Mutex
	offsets map[string]clocks.Offset
}

func newClockSurvey() *clockSurvey { return &clockSurvey{offsets: map[string]clocks.Offset{}} }

// note follows at once on the answer to a question that was sent at asked.
func (c *clockSurvey) note(name string, read, asked time.Time) {
	offset := clocks.Measure(read, time.Now(), time.Since(asked))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.offsets[name] = offset
}

// askRouters gives up on one whose answer would be too slow to say much.
func (c *clockSurvey) askRouters(ctx context.Context, f Fleet) {
	ctx, cancel := context.WithTimeout(ctx, clocks.Far/2)
	defer cancel()
	var asking sync.WaitGroup
	for _, router := range f.Topology().RoutersInService() {
		asking.Go(func() {
			asked := time.Now()
			if read, err := commontime.Topic.Ask(ctx, f, router.Index, struct{}{}); err == nil {
				c.note(router.Name, *read, asked)
			}
		})
	}
	asking.Wait()
}
