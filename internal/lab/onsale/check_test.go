package onsale

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const ms = time.Millisecond

// story is a small correct history of one event, with names for the parts that tests doctor.
type story struct {
	*History
	first, second, retried, seat, rival, failed *Request
	counter, seats, replica, readBack           *Request
	final                                       *EventState
}

func oneEvent(requests ...Request) *History {
	const event = 7
	for i := range requests {
		requests[i].Event, requests[i].Due = event, requests[i].Attempts[0].Call
	}
	return &History{
		Sale:     Sale{Duration: time.Second, Zoneproof: true, Events: 1, HottestEvent: event},
		Requests: requests,
		Final:    []EventState{{Event: event, Versions: make([]int64, 1+seatsPerEvent)}},
	}
}

func newStory() story {
	h := oneEvent(
		Request{Kind: BuyAdmission, Order: 1, Attempts: []Attempt{{Call: 0, Return: 10 * ms, Outcome: OK, Version: 1}}},
		Request{Kind: BuyAdmission, Order: 2, Attempts: []Attempt{{Call: 20 * ms, Return: 30 * ms, Outcome: OK, Version: 2}}},
		Request{Kind: BuyAdmission, Order: 3, Attempts: []Attempt{
			{Call: 40 * ms, Return: 50 * ms, Outcome: Unknown, Code: codeInDoubt, Version: 3},
			{Call: 60 * ms, Return: 70 * ms, Outcome: Duplicate},
		}},
		Request{Kind: BuySeat, Order: 4, Attempts: []Attempt{{Call: 0, Return: 10 * ms, Outcome: OK, Seat: 1, Version: 1}}},
		Request{Kind: BuySeat, Order: 5, Attempts: []Attempt{
			{Call: 20 * ms, Return: 30 * ms, Outcome: Taken, Seat: 1, Version: 1},
			{Call: 40 * ms, Return: 50 * ms, Outcome: OK, Seat: 2, Version: 1},
		}},
		Request{Kind: BuySeat, Order: 6, Attempts: []Attempt{{Call: 0, Return: 10 * ms, Outcome: Failed, Code: codeRetry, Seat: 3, Version: 1}}},
		Request{Kind: ReadCounter, Attempts: []Attempt{{Call: 32 * ms, Return: 35 * ms, Outcome: OK, Seen: []int64{2}}}},
		Request{Kind: ReadSeats, Attempts: []Attempt{{Call: 15 * ms, Return: 18 * ms, Outcome: OK, Seat: 1, Seen: []int64{1, 0, 0}}}},
		Request{Kind: ReadCounter, Replica: true, Attempts: []Attempt{{Call: 5030 * ms, Return: 5040 * ms, Outcome: OK, Seen: []int64{1}}}},
		Request{Kind: ReadOrder, Order: 1, Replica: true, Attempts: []Attempt{{Call: 10 * ms, Return: 12 * ms, Outcome: OK, Seen: []int64{0}}}},
	)
	final, r := &h.Final[0], h.Requests
	copy(final.Versions, []int64{3, 1, 1})
	final.Orders = []Order{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, Seat: 1}, {ID: 5, Attempt: 1, Seat: 2}}
	return story{h, &r[0], &r[1], &r[2], &r[3], &r[4], &r[5], &r[6], &r[7], &r[8], &r[9], final}
}

func (s story) dropOrder(id int64) {
	s.final.Orders = slices.DeleteFunc(s.final.Orders, func(o Order) bool { return o.ID == id })
}

func mustCheck(t require.TestingT, h *History) *Report {
	report, err := Check(h)
	require.NoError(t, err)
	return report
}

func TestCorrectHistoryPasses(t *testing.T) {
	report := mustCheck(t, newStory().History)
	assert.Empty(t, report.Violations)
	assert.NoError(t, report.Err())
	assert.Equal(t, maxStaleness, report.Staleness, "a read that is exactly as stale as promised passes")
}

func TestAdmissionsWithNoAnswerFillTheGaps(t *testing.T) {
	s := newStory()
	s.retried.Attempts[0].Version = 0
	s.first.last().Outcome, s.first.last().Code, s.first.last().Version = Unknown, codeBroken, 0
	assert.Empty(t, mustCheck(t, s.History).Violations)
}

func TestEachCheckFires(t *testing.T) {
	tests := []struct {
		name   string
		doctor func(s story)
		want   []Rule
	}{
		{"an acknowledged order is gone, with its seat", func(s story) {
			s.dropOrder(5)
			s.final.Versions[2] = 0
		}, []Rule{LostOrder, WrongFinalState}},
		{"an order that a duplicate key proved is gone", func(s story) {
			s.dropOrder(3)
			s.final.Versions[admission] = 2
		}, []Rule{LostOrder}},
		{"an order has two rows", func(s story) {
			s.final.Orders = append(s.final.Orders, Order{ID: 4, Seat: 1})
		}, []Rule{DoubledOrder}},
		{"a committed transaction is replayed", func(s story) {
			s.seat.last().Outcome = Duplicate
		}, []Rule{DoubledOrder}},
		{"a commit in doubt and its retry both count", func(s story) {
			s.retried.last().Outcome, s.retried.last().Version = OK, 4
			s.final.Versions[admission] = 4
		}, []Rule{DoubledOrder, WrongFinalState}},
		{"two buyers get one seat", func(s story) {
			s.rival.Attempts = []Attempt{{Call: 5 * ms, Return: 12 * ms, Outcome: OK, Seat: 1, Version: 1}}
			s.final.Orders[4], s.final.Versions[2] = Order{ID: 5, Seat: 1}, 0
		}, []Rule{DoubleSold}},
		{"two buyers get one admission", func(s story) {
			s.retried.Attempts[0].Version, s.retried.Attempts[0].Call = 2, 25*ms
			s.final.Versions[admission] = 2
		}, []Rule{DoubleSold, WrongFinalState}},
		{"an order is applied after 40001", func(s story) {
			s.final.Orders = append(s.final.Orders, Order{ID: 6, Seat: 3})
			s.final.Versions[3] = 1
		}, []Rule{AppliedAfterFailure}},
		{"a decrement is applied twice", func(s story) { s.final.Versions[admission]++ }, []Rule{WrongFinalState}},
		{"a seat is left held", func(s story) { s.final.Versions[3] = -1 }, []Rule{WrongFinalState}},
		{"a seat is missing", func(s story) { s.final.Versions = s.final.Versions[:seatsPerEvent] }, []Rule{WrongFinalState}},
		{"an order appears from nowhere", func(s story) {
			s.final.Orders = append(s.final.Orders, Order{ID: 99, Seat: 9})
		}, []Rule{WrongFinalState}},
		{"an order names another seat", func(s story) { s.final.Orders[3].Seat = 9 }, []Rule{WrongFinalState}},
		{"a read sees a sale that failed", func(s story) { s.seats.last().Seen[2] = 1 }, []Rule{UncommittedRead}},
		{"a read sees a held seat", func(s story) { s.seats.last().Seen[2] = -1 }, []Rule{UncommittedRead}},
		{"a read sees the future", func(s story) { s.counter.last().Seen[0] = 3 }, []Rule{UncommittedRead}},
		{"a replica shows a commit that nobody made", func(s story) { s.replica.last().Seen[0] = 9 }, []Rule{UncommittedRead}},
		{"a free seat is refused", func(s story) { s.rival.Attempts[0].Seat = 9 }, []Rule{UncommittedRead}},
		{"a read-back sees an attempt that was not applied", func(s story) { s.readBack.last().Seen[0] = 1 }, []Rule{UncommittedRead}},
		{"a primary read misses a commit", func(s story) { s.counter.last().Seen[0] = 1 }, []Rule{NotLinearizable}},
		{"a primary read misses a sold seat", func(s story) { s.seats.last().Seen[0] = 0 }, []Rule{NotLinearizable}},
		{"a primary read misses what an earlier read saw", func(s story) {
			s.replica.Replica, s.replica.last().Seen[0] = false, 2
			*s.counter.last() = Attempt{Call: 80 * ms, Return: 90 * ms, Outcome: OK, Seen: []int64{3}}
		}, []Rule{NotLinearizable}},
		{"writes take effect against their order in time", func(s story) {
			s.first.last().Version, s.second.last().Version = 2, 1
			s.replica.last().Seen[0] = 2
		}, []Rule{NotLinearizable}},
		{"a replica is over 5 s behind", func(s story) { s.replica.last().Call += ms }, []Rule{StaleReplica}},
		{"a read-back misses its order", func(s story) { s.readBack.last().Seen = nil }, []Rule{OwnWriteMissed}},
		{"a failover's own error leaks", func(s story) { s.failed.last().Code = "57P01" }, []Rule{UnexpectedError}},
		{"an attempt with no commit is put in doubt", func(s story) { s.failed.last().Code = codeInDoubt }, []Rule{UnexpectedError}},
		{"an admission with no answer began after a read saw it", func(s story) {
			s.retried.Attempts[0].Version, s.counter.last().Seen = 0, []int64{3}
		}, []Rule{UncommittedRead}},
		{"an admission with no answer left the counter alone", func(s story) {
			s.retried.Attempts[0].Version, s.final.Versions[admission] = 0, 2
		}, []Rule{WrongFinalState}},
		{"a live router never answers", func(s story) { s.failed.last().Code = codeUnanswered }, []Rule{Unanswered}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			s := newStory()
			test.doctor(s)
			report := mustCheck(t, s.History)
			assert.ElementsMatch(t, test.want, slices.Collect(maps.Keys(report.Violations)), "%v", report.Violations)
			assert.Equal(t, Fail, report.Verdict)
			assert.ErrorContains(t, report.Err(), string(test.want[0]))
		})
	}
}

func TestStockPostgreSQLMayReportItsShutdown(t *testing.T) {
	s := newStory()
	s.Sale.Zoneproof, s.failed.last().Code = false, "57P01"
	assert.NoError(t, mustCheck(t, s.History).Err())
}

func TestSaleWithNoCheckoutIsInconclusive(t *testing.T) {
	report := mustCheck(t, oneEvent(*newStory().failed))
	assert.Equal(t, Inconclusive, report.Verdict)
	assert.Error(t, report.Err())
}
