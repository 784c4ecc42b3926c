package feeder

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/chans"
	"zoneproof/internal/owners"
	"zoneproof/internal/topology"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// model is a cluster that judges each call. A row's position and its writer are its number on its shard.
type model struct {
	t testing.TB

	mu     sync.Mutex
	m      *owners.Map
	shards []*modelShard
	// flaky is the share of calls that are slow, and of those that are lost on the way there or back.
	flaky    float64
	calls    int
	topology topology.Topology
}

type modelShard struct {
	outbox  []wire.Posted
	written []time.Time
	// stored has the hashes whose entries point here.
	stored   map[uint64]bool
	down     bool
	receipts []time.Time
	// heard is the time of the last watermark of each shard.
	heard  map[int]time.Time
	feeder uint64
	until  time.Time
}

func evenMap(t testing.TB, shards int) *owners.Map {
	holdings, width := make([]owners.Holding, shards), math.MaxUint64/uint64(shards)+1
	for i := range holdings {
		holdings[i].Ranges = []owners.Range{{First: uint64(i) * width, Last: uint64(i+1)*width - 1}}
	}
	m, err := owners.New(holdings)
	require.NoError(t, err)
	return m
}

func newModel(t testing.TB, shards int) *model {
	c := &model{t: t, m: evenMap(t, shards)}
	for range shards {
		c.shards = append(c.shards, &modelShard{stored: map[uint64]bool{}, heard: map[int]time.Time{}})
	}
	return c
}

func (c *model) do(work func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	work()
}

func (c *model) Map() (m *owners.Map) { c.do(func() { m = c.m }); return m }
func (*model) HasAsyncIndex() bool    { return true }

func (c *model) Topology() *topology.Topology { return &c.topology }

func (c *model) write(shard, rows int) {
	s := c.shards[shard]
	for range rows {
		s.written = append(s.written, time.Now())
		s.outbox = append(s.outbox, wire.Posted{Writer: uint64(len(s.written)), Entry: wire.Entry{Value: wire.Value{Hash: rand.Uint64()}}})
	}
}

var errLost = errors.New("lost")

func (c *model) travel(ctx context.Context, shard int) (arrived bool) {
	var down, slow, lost bool
	c.do(func() { down, slow, lost = c.shards[shard].down, rand.Float64() < c.flaky, rand.Float64() < c.flaky })
	if down {
		<-ctx.Done()
	} else if slow {
		chans.Sleep(ctx, rand.N(time.Second))
	}
	return chans.Sleep(ctx, time.Millisecond) && !lost
}

func (c *model) Ask(ctx context.Context, shard int, call wire.Call) (answer wire.Answer, err error) {
	if !c.travel(ctx, shard) {
		return answer, errLost
	}
	c.do(func() {
		if c.calls++; call.ListOutbox != nil {
			answer.Listing = c.list(shard, call.ListOutbox)
		} else if call.Tenure != c.m.Tenure(shard) {
			err = errLost
		} else {
			answer.Receipt = c.take(shard, call.Deliver)
		}
	})
	if !c.travel(ctx, shard) {
		return wire.Answer{}, errLost
	}
	return answer, err
}

func (c *model) list(shard int, call *wire.ListOutbox) *wire.Listing {
	s := c.shards[shard]
	l := &wire.Listing{Outranked: time.Now().Before(s.until) && (call.Lease == 0 || s.feeder < call.Feeder)}
	if !l.Outranked {
		s.feeder, s.until = call.Feeder, time.Now().Add(call.Lease)
	}
	gone := map[wire.Posted]bool{}
	for _, row := range call.Stored {
		gone[row] = assert.True(c.t, s.stored[row.Entry.Value.Hash], "a row leaves the outbox before its entry is stored")
	}
	s.outbox = slices.DeleteFunc(s.outbox, func(row wire.Posted) bool { return gone[row] })
	l.Rows = slices.DeleteFunc(slices.Clone(s.outbox), func(row wire.Posted) bool {
		return slices.ContainsFunc(call.Skip, func(r owners.Range) bool { return r.Has(row.Entry.Value.Hash) })
	})
	const most = 4 * wire.MaxEntries
	l.Whole, l.Rows = len(l.Rows) < most, l.Rows[:min(len(l.Rows), most)]
	l.Through = wire.ShardPosition{Shard: shard, Position: wal.LSN(len(s.written))}
	return l
}

func (c *model) take(shard int, d *wire.Deliver) wire.Receipt {
	for _, addition := range d.Additions {
		for _, e := range addition.Entries {
			assert.Equal(c.t, shard, c.m.ShardOf(e.Value.Hash))
			c.shards[addition.Shard].stored[e.Value.Hash] = true
		}
	}
	keeper := c.shards[shard]
	for _, mark := range d.Watermarks {
		var at time.Time
		if mark.After != 0 {
			at = keeper.receipts[mark.After-1]
			keeper.heard[mark.Through.Shard] = at
		}
		source := c.shards[mark.Through.Shard]
		assert.False(c.t, slices.ContainsFunc(source.outbox, func(row wire.Posted) bool {
			covered := wal.LSN(row.Writer) <= mark.Through.Position || source.written[row.Writer-1].Before(at)
			return covered && c.m.ShardOf(row.Entry.Value.Hash) == shard && !source.stored[row.Entry.Value.Hash]
		}), "a watermark is ahead of its entries")
	}
	keeper.receipts = append(keeper.receipts, time.Now())
	return wire.Receipt(len(keeper.receipts))
}

// start returns what stops some routers.
func (c *model) start(routers int) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	for range routers {
		running.Go(func() { Run(ctx, c) })
	}
	return func() { cancel(); running.Wait() }
}

// sell writes on random shards for some time.
func (c *model) sell(lasting time.Duration) {
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(7 * time.Millisecond) {
		c.do(func() { c.write(rand.N(len(c.shards)), 3) })
	}
}

// requireFresh is for the shards from some number on.
func (c *model) requireFresh(from int) {
	c.do(func() {
		for keeper := from; keeper < len(c.shards); keeper++ {
			for source := from; source < len(c.shards); source++ {
				assert.Less(c.t, time.Since(c.shards[keeper].heard[source]), 4*shortestRound, "what %d has of %d", keeper, source)
			}
		}
	})
}

func TestWatermarksAreTrueThroughFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newModel(t, 8)
		c.flaky = 0.1
		stop := c.start(3)
		for turn := range 12 {
			c.do(func() {
				c.shards[0].down = turn%3 == 1
				if turn == 5 { // more than a listing or a delivery holds
					for shard := range c.shards {
						c.write(shard, 5*wire.MaxEntries)
					}
				}
				var err error
				_, c.m, err = c.m.Step(c.m.Ranges(c.m.ShardOf(uint64(turn) << 60))[0], (c.m.ShardOf(uint64(turn)<<60)+1)%3)
				assert.NoError(t, err)
			})
			c.sell(3 * time.Second)
		}
		stop()
		c.flaky = 0
		defer c.start(1)()
		time.Sleep(3 * time.Second)
		c.requireFresh(0)
		c.do(func() {
			for _, s := range c.shards {
				assert.Empty(t, s.outbox)
			}
		})
	})
}

func TestOneOfManyRoutersFeedsAndAnotherTakesOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards, routers = 32, 120
		c := newModel(t, shards)
		c.topology.Routers = slices.Grow(c.topology.Routers, routers)[:routers]
		stopFirst := c.start(1)
		c.sell(time.Second)
		defer c.start(routers)()
		c.sell(4 * time.Second)
		stopFirst()
		c.do(func() { c.calls = 0 })
		c.sell(time.Second)
		c.requireFresh(0)
		c.do(func() { assert.Less(t, c.calls, 2*10*2*shards, "a takeover's calls") })

		c.do(func() { c.shards[0].down = true })
		c.sell(3 * time.Second)
		c.do(func() { c.calls = 0 })
		c.sell(time.Second)
		c.requireFresh(1)
		c.do(func() { assert.Less(t, c.calls, 10*2*shards+routers, "a second's calls") })

		time.Sleep(2 * idleAfter)
		c.do(func() { c.calls = 0 })
		time.Sleep(time.Second)
		c.do(func() { assert.Less(t, c.calls, 3*2*shards+routers, "an idle second's calls") })
		c.sell(time.Second)
		c.requireFresh(1)
	})
}

// BenchmarkRound is a feeder's work for a tenth of a second of 180,000 writes a second, with the coding of its calls.
func BenchmarkRound(b *testing.B) {
	const shards, rows = 256, 70
	c := newModel(b, shards)
	var load cargo
	load.grow(shards)
	listings := make([][]byte, shards)
	for shard := range listings {
		c.write(shard, rows)
		listings[shard], _ = cbor.Marshal(c.list(shard, new(wire.ListOutbox)))
	}
	sent := 0
	send := func(call any) {
		data, err := cbor.Marshal(call)
		require.NoError(b, err)
		sent += len(data)
	}
	for round := uint64(1); b.Loop(); round++ {
		for shard, data := range listings {
			send(wire.ListOutbox{Stored: load.takeStored(shard)})
			listing := new(wire.Listing)
			require.NoError(b, cbor.Unmarshal(data, listing))
			load.load(shard, round, nil, listing)
		}
		for shard, d := range load.deal(c.m, func(int) bool { return true }) {
			send(&d.Deliver)
			load.delivered(shard, d, round, wire.Receipt(rand.Uint64()))
		}
	}
	b.ReportMetric(float64(sent)/float64(b.N), "sent-B/op")
}
