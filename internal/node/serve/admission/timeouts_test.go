package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// Many streams with a lock_timeout want a row that stays locked, more than there are backends.
func TestALockTimeoutCountsTheQueue(t *testing.T) {
	const timeout, streams = time.Second, 300
	synctest.Test(t, func(t *testing.T) {
		d, began := New(Limits{Backends: 80}, noPause), time.Now()
		ended := make(chan time.Duration)
		for range streams {
			go func() {
				place, err := d.Enter(Ticket{Kind: KeyWrite, Timed: true, Patience: time.Minute, Supply: endless{}}, nil)
				if err != nil {
					assert.ErrorIs(t, err, ErrLockTimeout)
				} else {
					time.Sleep(timeout)
					place.TimedOut()
					place.Leave()
				}
				ended <- time.Since(began)
			}()
		}
		for range streams {
			waited := <-ended
			assert.True(t, timeout <= waited && waited <= 2*timeout, waited)
		}
	})
}

// A reader that pauses must give up its backend only to a stream that has no other way to get one.
func TestAQueueForAKeyIsNoShortageOfBackends(t *testing.T) {
	for backends, short := range map[int]bool{flowWidth: true, 10 * flowWidth: false} {
		synctest.Test(t, func(t *testing.T) {
			d, interrupt := New(Limits{Backends: backends}, noPause), make(chan struct{})
			defer close(interrupt)
			for range 2 * flowWidth {
				go func() { _, _ = d.Enter(Ticket{Kind: KeyWrite, Patience: time.Minute, Supply: endless{}}, interrupt) }()
			}
			time.Sleep(time.Second)
			assert.Positive(t, d.Waiting())
			assert.Equal(t, short, d.ShortOfBackends() > 0, backends)
		})
	}
}
