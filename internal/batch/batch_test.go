package batch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAGatheringFollowsTheCrowdAndTheWork(t *testing.T) {
	c := Crowd{Few: 4, Full: 48}
	settle := func(underWay int, took time.Duration) (last Gathering) {
		for range 200 {
			c.See(underWay)
			c.Took(took)
			last = c.Next()
		}
		last.Patience = last.Patience.Round(time.Millisecond)
		return last
	}
	const ms = time.Millisecond
	require.Zero(t, settle(3, ms), "a small crowd")
	require.Equal(t, Gathering{5, 3 * ms}, settle(10, ms))
	require.Equal(t, Gathering{20, 6 * ms}, settle(40, 2*ms))
	require.Equal(t, Gathering{48, longestWait}, settle(1000, time.Second))
	c.See(1000)
	require.Zero(t, c.next(true), "the cores have room, and the disk is what takes time")
	var after Gathering
	for range 8 {
		c.See(3)
		after = c.Next()
	}
	require.LessOrEqual(t, after.Quorum, 6, "a backlog that has gone")
	c.See(1)
	require.Zero(t, c.Next(), "a lone client, however large the crowd was before")
}
