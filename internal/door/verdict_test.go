package door

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/door/protocol"
)

func TestSessionsLeaveALostZoneAtOnceIfTheDoorMissesItToo(t *testing.T) {
	for name, c := range map[string]struct {
		witnesses []string
		delay     time.Duration
		fitness   protocol.Fitness
		want      [3]int64
	}{
		"its router is silent":        {witnesses: []string{"b", "c"}, delay: time.Hour, want: withoutA},
		"its router misses the other": {witnesses: []string{"b", "c"}, fitness: protocol.Fading, want: withoutA},
		"its router answers":          {witnesses: []string{"b", "c"}, want: even},
		"only one zone reports it":    {witnesses: []string{"b"}, delay: time.Hour, want: even},
	} {
		withSessions(t, "", func(routers map[string]*fakeRouter, after func(time.Duration) [3]int64) {
			require.Equal(t, even, after(time.Second), name)
			routers["a"].say(protocol.Status{Fitness: c.fitness})
			for _, zone := range c.witnesses {
				routers[zone].say(protocol.Status{Silent: "a"})
			}
			routers["a"].delay.Store(int64(c.delay))
			defer routers["a"].delay.Store(0)
			assert.Equal(t, c.want, after(6*tick), name)
		})
	}
}
