package onsale

import (
	"math"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// counterModel takes true for a sale and false for a read. Both return the count sold.
var counterModel = porcupine.Model{
	Init: func() any { return int64(0) },
	Step: func(state, isSale, output any) (bool, any) {
		sold := state.(int64)
		if isSale.(bool) {
			sold++
		}
		return output == sold, sold
	},
}

// The checker never searches, so a checker that does is its oracle.
func TestLinearizabilityAgreesWithPorcupine(t *testing.T) {
	verdicts := map[bool]int{}
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			history, operations := drawCounterHistory(t)
			want := porcupine.CheckOperations(counterModel, operations)
			report := mustCheck(t, history)
			require.Equal(t, want, len(report.Violations) == 0, "%v", report.Violations)
			verdicts[want]++
		}
	})
	require.Len(t, verdicts, 2, "the histories must be of both kinds")
}

// drawCounterHistory draws a few operations whose times only roughly follow their versions.
func drawCounterHistory(t *rapid.T) (*History, []porcupine.Operation) {
	var (
		requests   []Request
		operations []porcupine.Operation
		orders     []Order
		sold       int64
	)
	for i := range rapid.Int64Range(1, 8).Draw(t, "operations") {
		call := 2*i + rapid.Int64Range(0, 8).Draw(t, "call")
		end := call + rapid.Int64Range(0, 6).Draw(t, "length")
		a := Attempt{Call: time.Duration(call), Return: time.Duration(end), Outcome: OK}
		r := Request{Kind: ReadCounter}
		isSale := rapid.Bool().Draw(t, "sale")
		if isSale {
			sold++
			r.Kind, r.Order, a.Version = BuyAdmission, sold, sold
			orders = append(orders, Order{ID: sold})
			if rapid.Bool().Draw(t, "in doubt") {
				a.Outcome, a.Code, end = Unknown, codeInDoubt, math.MaxInt64
			}
		} else {
			a.Seen = []int64{sold}
		}
		r.Attempts = []Attempt{a}
		requests = append(requests, r)
		operations = append(operations, porcupine.Operation{Input: isSale, Output: sold, Call: call, Return: end})
	}
	history := oneEvent(requests...)
	history.Final[0].Orders, history.Final[0].Versions[admission] = orders, sold
	return history, operations
}

// BenchmarkCheck checks a million requests on one counter, which is the case with no parallelism.
func BenchmarkCheck(b *testing.B) {
	const requestsPerCheckout = 6
	var (
		requests []Request
		orders   []Order
	)
	for i := range int64(1_000_000) {
		sold := i/requestsPerCheckout + 1
		a := Attempt{Call: time.Duration(i) * ms, Return: time.Duration(i+3) * ms, Outcome: OK}
		r := Request{Kind: ReadCounter}
		if i%requestsPerCheckout == 0 {
			r.Kind, r.Order, a.Version = BuyAdmission, sold, sold
			orders = append(orders, Order{ID: sold})
		} else {
			a.Seen = []int64{sold}
		}
		r.Attempts = []Attempt{a}
		requests = append(requests, r)
	}
	history := oneEvent(requests...)
	history.Final[0].Orders, history.Final[0].Versions[admission] = orders, int64(len(orders))
	for b.Loop() {
		require.NoError(b, mustCheck(b, history).Err())
	}
}
