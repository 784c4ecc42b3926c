package onsale

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestScheduleFollowsItsSeed(t *testing.T) {
	draw := func(seed uint64) (arrivals []*arrival) {
		schedule := newSchedule(Sale{Workload: Mixed, Rate: 100, Events: 10, Seed: seed}, alone)
		for range 100 {
			arrivals = append(arrivals, schedule.next())
		}
		return arrivals
	}
	first, again, other := draw(1), draw(1), draw(2)
	assert.Equal(t, first, again)
	assert.NotEqual(t, first, other)
}

func TestScheduleHasTheRateMixAndSkew(t *testing.T) {
	const rate, seconds = 6000, 30
	schedule := newSchedule(Sale{Workload: Mixed, Rate: rate, Events: DefaultEvents}, alone)
	var arrivals, checkouts, hottest float64
	for a := schedule.next(); a.Due < seconds*time.Second; a = schedule.next() {
		arrivals++
		if a.Kind.isCheckout() {
			checkouts++
		}
		if a.rank == 0 {
			hottest++
		}
	}
	requests := arrivals + checkouts // each checkout is read back
	assert.InEpsilon(t, rate*seconds, requests, 0.01)
	assert.InEpsilon(t, 5, (requests-checkouts)/checkouts, 0.02)
	assert.InDelta(t, 0.21, hottest/arrivals, 0.01)
}

func TestRampRisesEvenlyToTheRate(t *testing.T) {
	schedule := newSchedule(Sale{Workload: Commits, Rate: 40_000, Events: 1, Ramp: 2 * time.Second}, alone)
	var perSecond [4]int
	for a := schedule.next(); a.Due < 4*time.Second; a = schedule.next() {
		perSecond[a.Due/time.Second]++
	}
	assert.InEpsilonSlice(t, []int{10_000, 30_000, 40_000, 40_000}, perSecond[:], 0.03)
}
