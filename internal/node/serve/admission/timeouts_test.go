package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/lab/knownbug"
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

// No ticket tells which of its key's rows a stream wants.
func TestAStreamForAFreeRowGetsNoLockTimeout(t *testing.T) {
	const backends = 80
	var refusal error
	synctest.Test(t, func(*testing.T) {
		d := New(Limits{Backends: backends}, noPause)
		run := func(waits bool) error {
			place, err := d.Enter(Ticket{Kind: KeyWrite, Timed: true, Patience: time.Minute, Supply: endless{}}, nil)
			if err != nil {
				return err
			}
			if waits {
				time.Sleep(time.Second)
				place.TimedOut()
			}
			place.Leave()
			return nil
		}
		for range 4 * backends {
			go func() { _ = run(true) }()
			time.Sleep(time.Microsecond)
		}
		refusal = run(false)
		time.Sleep(time.Minute)
	})
	knownbug.Expect(t, "lock-timeout-strikes-late", refusal, ErrLockTimeout.Error())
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
