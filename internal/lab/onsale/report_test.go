package onsale

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStallsRunFromTheIntendedStartAndKeepLostRoutersApart(t *testing.T) {
	history := oneEvent(
		Request{Kind: BuyAdmission, Order: 1, Attempts: []Attempt{
			{Router: 0, Call: 1100 * ms, Return: 1300 * ms, Outcome: Failed, Code: codeRetry},
			{Router: 0, Call: 1310 * ms, Return: 1400 * ms, Outcome: OK, Version: 1},
		}},
		Request{Kind: BuyAdmission, Order: 2, Attempts: []Attempt{
			{Router: 1, Call: 1000 * ms, Return: 1350 * ms, Outcome: Unknown, Code: codeAbandoned},
			{Router: 0, Call: 1360 * ms, Return: 1700 * ms, Outcome: OK, Version: 2},
		}},
		Request{Kind: BuyAdmission, Order: 3, Attempts: []Attempt{ // router 1 is back by now
			{Router: 1, Call: 2500 * ms, Return: 2600 * ms, Outcome: Failed, Code: codeRetry},
		}},
	)
	history.Requests[0].Due = 900 * ms
	history.Outages = []Outage{{Router: 1, From: 990 * ms, Until: 2000 * ms}}

	report := history.Measure(func(*Request) bool { return true })
	assert.Equal(t, Stall{Checkouts: 2, Wait: 500 * ms, Due: 900 * ms, Event: 7, Attempts: 2, InDatabase: 290 * ms}, report.Stall.Surviving)
	assert.Equal(t, Stall{Checkouts: 1, Wait: 700 * ms, Due: 1000 * ms, Event: 7, Attempts: 2, InDatabase: 690 * ms}, report.Stall.Lost)
	assert.Equal(t, Stall{Checkouts: 3, Wait: 700 * ms, Due: 1000 * ms, Event: 7, Attempts: 2, InDatabase: 690 * ms}, report.Stall.Longest())
	assert.Equal(t, Latency{Served: 2, GaveUp: 1, P50: 500 * ms, P99: 700 * ms, P999: 700 * ms, Max: 700 * ms, LongestAttempt: 350 * ms}, report.Checkouts)
	assert.Equal(t, map[string]int{codeRetry: 2, codeAbandoned: 1}, report.Errors)
	assert.Equal(t, 1, report.InDoubt)
	assert.InDelta(t, 2/1.7, report.Throughput, 0.001)
	require.Len(t, report.Timeline, 3)
	assert.Equal(t, 700*ms, report.Timeline[1].Stall.Lost.Wait)
}

func TestWaitingForAnyRouterIsALostRoutersStallAndSheddingIsNot(t *testing.T) {
	assert.True(t, touchedOutage(&Request{Attempts: []Attempt{{Router: noRouter, Code: codeUnreachable}}}, nil))
	assert.False(t, touchedOutage(&Request{Attempts: []Attempt{{Router: noRouter, Code: codeShed}}}, nil))
}

func TestPrintedReportShowsTheEvidence(t *testing.T) {
	s := newStory()
	s.dropOrder(4)
	var text strings.Builder
	require.NoError(t, mustCheck(t, s.History).Print(&text))
	assert.Contains(t, text.String(), "Failed attempts: 08007: 1, 40001: 1")
	assert.Contains(t, text.String(), "event 7: buy_seat (order 4) on router 0")
	assert.Contains(t, text.String(), "Verdict: FAIL; the checker found violations: lost order (1)")
}
