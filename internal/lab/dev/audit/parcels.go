package audit

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// Parcels are like receipts, but are looked up by their writer, which has a global index.

const insertParcel = "INSERT INTO parcels VALUES ($1, 0, $2, 0)"

var parcelWrites = []work{
	{"parcel", func(a *attempt) error {
		a.sent.add(a.ID)
		a.Prompt, a.Writes = true, []int64{pick(a.random, a.anchors)}
		return a.exec(insertParcel, a.Writes[0], a.ID)
	}},
	{"parcel with a computed writer", func(a *attempt) error {
		a.sent.add(a.ID)
		a.Writes = []int64{pick(a.random, a.anchors)}
		return a.exec("INSERT INTO parcels VALUES ($1, 0, abs($2::bigint), 0)", a.Writes[0], a.ID)
	}},
	{"parcels in a block", func(a *attempt) error {
		a.sent.add(a.ID)
		return a.block("BEGIN", func() error {
			for _, shard := range a.random.Perm(len(a.anchors))[:min(2, len(a.anchors))] {
				a.Writes = append(a.Writes, a.anchors[shard])
				if err := a.exec(insertParcel, a.anchors[shard], a.ID); err != nil {
					return err
				}
			}
			return nil
		})
	}},
}

var (
	lookups = []work{
		{"lookup", lookUp("")},
		{"sorted lookup", lookUp(" ORDER BY k LIMIT 9")},
	}
	replicaLookup = work{"replica lookup", lookUp("")}
)

// sentParcels lists the requests that have begun to write parcels.
type sentParcels struct {
	mu  sync.Mutex
	ids []int64
}

func (s *sentParcels) add(id int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ids = append(s.ids, id)
}

// choose favours the last few, whose commits may be under way.
func (s *sentParcels) choose(random *rand.Rand) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.ids) == 0 {
		return -1
	}
	return s.ids[len(s.ids)-1-random.IntN(min(len(s.ids), pick(random, []int{1, 4, len(s.ids)})))]
}

func lookUp(order string) func(*attempt) error {
	return func(a *attempt) error { return a.lookUp(a.sent.choose(a.random), order) }
}

func (a *attempt) lookUp(writer int64, order string) error {
	_, err := a.query("SELECT "+columns+" FROM parcels WHERE writer = $1"+order, writer)
	if err == nil {
		a.Results[len(a.Results)-1].ParcelsOf = writer
	}
	return err
}

// sendParcels writes some, and looks for them on a replica with their token.
func sendParcels(ctx context.Context, c *client) {
	via := c.primary()
	if wrote := c.send(ctx, via, pick(c.random, parcelWrites)); wrote.Outcome == Committed {
		c.send(ctx, &c.replica, tokenLookup(wrote, tokenOf(via)))
	}
	c.send(ctx, &c.replica, replicaLookup)
	sleep(ctx, 2*time.Millisecond)
}

func tokenLookup(wrote *Request, token string) work {
	return work{"lookup with a token", func(a *attempt) error {
		return inOrder(func() error { return a.setToken(wrote, token) }, func() error { return a.lookUp(wrote.ID, "") })
	}}
}
