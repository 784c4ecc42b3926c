package link

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestASlowLinkIsNotMeasuredAtEveryCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w watch
		pings := func(checks int, roundTrip time.Duration) (count int) {
			for range checks {
				if time.Sleep(checkInterval); w.doubts(roundTrip) {
					count++
				}
			}
			return count
		}
		assert.Equal(t, 2, pings(30, 2*slowRoundTrip))
		assert.Zero(t, pings(1, slowRoundTrip))
		assert.Equal(t, 1, pings(1, 2*slowRoundTrip), "a new slow answer is doubted at once")
		assert.Equal(t, 5, pings(5, SilenceLimit), "one that doubles the limit always is")
	})
}
