package share

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wal"
)

const (
	ms     = time.Millisecond
	shards = 4
	// A request's trip takes this long, and a refused one's.
	trip, refusalTrip = 4 * ms, ms
)

// timeline passes a millisecond at a time.
type timeline struct {
	random  *rand.Rand
	elapsed time.Duration
	later   map[time.Duration][]func()
}

func newTimeline() timeline {
	return timeline{random: rand.New(rand.NewPCG(1, 2)), later: map[time.Duration][]func(){}}
}

// sale is applications with first-come pools in front of shards.
type sale struct {
	*Referee
	timeline
	// A shard, and a key, serves one request at a time. These say how long each takes, and until when it is busy.
	cost, busy map[any]time.Duration
	epochs     [shards]wal.Epoch
}

type application struct {
	idle    []*Connection
	waiting []func(*Connection)
}

type buyers struct {
	waits   []time.Duration
	refused int
}

func newSale() *sale {
	return &sale{
		Referee: New(shards), timeline: newTimeline(),
		cost: map[any]time.Duration{}, busy: map[any]time.Duration{}, epochs: [shards]wal.Epoch{1, 1, 1, 1},
	}
}

func newApplication(size int) *application {
	a := new(application)
	for range size {
		a.idle = append(a.idle, new(Connection))
	}
	return a
}

func (s *timeline) now() time.Time { return origin.Add(time.Hour + s.elapsed) }

func (s *timeline) after(d time.Duration, do func()) {
	at := (s.elapsed + d + ms).Truncate(ms)
	s.later[at] = append(s.later[at], do)
}

func (s *timeline) run(span time.Duration, eachMillisecond func()) {
	for end := s.elapsed + span; s.elapsed < end; s.elapsed += ms {
		for _, do := range s.later[s.elapsed] {
			do()
		}
		delete(s.later, s.elapsed)
		eachMillisecond()
	}
}

// acquire gives out the connection that was used last, as pgxpool does.
func (a *application) acquire(use func(*Connection)) {
	if last := len(a.idle) - 1; last >= 0 {
		c := a.idle[last]
		a.idle = a.idle[:last]
		use(c)
	} else {
		a.waiting = append(a.waiting, use)
	}
}

func (a *application) release(c *Connection) {
	if a.idle = append(a.idle, c); len(a.waiting) > 0 {
		use := a.waiting[0]
		a.waiting = a.waiting[1:]
		a.acquire(use)
	}
}

func (s *sale) enter(c *Connection, request Request) (*Visit, error) {
	v := new(Visit)
	err := s.Enter(s.now(), v, c, request)
	v.Wait(s.now())
	return v, err
}

// buy makes one request, with three tries.
func (s *sale) buy(a *application, b *buyers, key uint64) { s.ask(a, b, key, Write, 0) }

// statement is one that all its requests wait for, whatever their keys.
type statement uint64

func (s *sale) ask(a *application, b *buyers, key uint64, kind Kind, first statement) {
	due, shard, tries := s.elapsed, int(key%shards), 0
	var try func(*Connection)
	try = func(c *Connection) {
		visit, err := s.enter(c, Request{Shard: shard, Kind: kind, Key: key, Statement: uint64(first), Epoch: s.epochs[shard]})
		if tries++; err != nil {
			b.refused++
			s.after(refusalTrip, func() { a.release(c) })
			if tries < 3 {
				s.after(10*ms, func() { a.acquire(try) })
			}
			return
		}
		wait := trip + max(s.serve(shard), s.serve(key), s.serve(first), s.serve(machine))
		s.after(wait, func() {
			visit.Waited(wait)
			visit.Leave(s.now())
			b.waits = append(b.waits, s.elapsed-due)
			a.release(c)
		})
	}
	a.acquire(try)
}

func (s *sale) serve(by any) time.Duration {
	s.busy[by] = max(s.busy[by], s.elapsed) + s.cost[by]
	return s.busy[by] - s.elapsed
}

// keyOn is a key that is seldom drawn twice.
func (s *sale) keyOn(choices ...uint64) uint64 {
	return (1+s.random.Uint64N(1e6))*shards + choices[s.random.IntN(len(choices))]
}

const hotKey, machine = uint64(shards), "that all shards share"

// warm shows the referee what is usual.
func (s *sale) warm(a *application) {
	for _, c := range a.idle {
		s.Join(s.now(), c, PoolID{})
	}
	s.run(time.Second, func() { s.buy(a, new(buyers), s.keyOn(0, 1, 2, 3)) })
}

func TestAHotKeyLeavesThePoolToTheOthers(t *testing.T) {
	s, a := newSale(), newApplication(64)
	s.warm(a)
	s.cost[hotKey] = 2 * ms
	var hot, others buyers
	s.run(10*time.Second, func() {
		s.buy(a, &hot, hotKey)
		s.buy(a, &others, s.keyOn(0, 1, 2, 3))
	})
	require.Less(t, slices.Max(others.waits), 250*ms)
	require.Zero(t, others.refused, "not even on its own shard")
	require.Greater(t, len(hot.waits), 4900)
}

func TestASlowShardLeavesThePoolToTheOthers(t *testing.T) {
	s, a := newSale(), newApplication(64)
	s.warm(a)
	s.cost[0] = 2 * ms
	var slow, others buyers
	s.run(10*time.Second, func() {
		s.buy(a, &slow, s.keyOn(0))
		s.buy(a, &others, s.keyOn(1, 2, 3))
	})
	require.Less(t, slices.Max(others.waits), 250*ms)
	require.Less(t, slices.Max(others.waits[1000:]), 2*trip)
	require.Zero(t, others.refused)
	require.Greater(t, len(slow.waits), 4900)

	s.cost[0] = 0
	s.run(200*ms, func() { s.buy(a, &slow, s.keyOn(0, 1)) })
	slow.refused = 0
	s.run(time.Second, func() {
		for range 20 { // more than the pool can carry
			s.buy(a, &slow, s.keyOn(0, 1))
		}
	})
	require.Zero(t, slow.refused, "once it has recovered")
}

// The first statement's transactions go on to a hot row, or read a table that is locked.
func TestASlowStatementIsNotBlamedOnItsShard(t *testing.T) {
	for _, kind := range []Kind{Write, Read} {
		s, a := newSale(), newApplication(64)
		s.warm(a)
		s.cost[statement(1)] = 2 * ms
		var slow, others buyers
		s.run(10*time.Second, func() {
			if s.ask(a, &slow, s.keyOn(0), kind, 1); s.elapsed%(5*ms) == 0 {
				s.ask(a, &others, s.keyOn(0, 1, 2, 3), kind, 2)
			}
		})
		require.Less(t, slices.Max(others.waits), 250*ms)
		require.Zero(t, others.refused)
	}
}

// The other application begins with the same statement, but wants no hot row.
func TestAPoolIsNotRefusedForAnothersWaits(t *testing.T) {
	s, a, other := newSale(), newApplication(64), newApplication(3)
	s.warm(a)
	for _, c := range other.idle {
		s.Join(s.now(), c, PoolID{Application: "other"})
	}
	s.cost[statement(1)] = 2 * ms
	var slow buyers
	refused := 0
	s.run(5*time.Second, func() {
		s.ask(a, &slow, s.keyOn(0), Write, 1)
		s.buy(a, new(buyers), s.keyOn(1, 2, 3))
		if s.elapsed%(50*ms) != 0 {
			return
		}
		for _, c := range other.idle {
			key := s.keyOn(0, 0, 1)
			visit, err := s.enter(c, Request{Shard: int(key % shards), Key: key, Statement: 1, Epoch: 1})
			if err != nil {
				refused++
			}
			s.after(trip, func() {
				visit.Waited(trip)
				visit.Leave(s.now())
			})
		}
	})
	require.NotZero(t, slow.refused)
	require.Zero(t, refused)
}

func TestAShardThatAnswersNothingLeavesThePoolToTheOthers(t *testing.T) {
	s, a := newSale(), newApplication(64)
	s.warm(a)
	s.cost[0] = time.Minute
	var stopped, others buyers
	s.run(5*time.Second, func() {
		if s.elapsed%(20*ms) == 0 {
			s.buy(a, &stopped, s.keyOn(0))
		}
		s.buy(a, &others, s.keyOn(1, 2, 3))
	})
	require.Greater(t, len(others.waits), 4990)
	require.Zero(t, others.refused)
	_, err := s.enter(a.idle[0], Request{Shard: 0, FanOut: true, Epoch: 1})
	require.ErrorIs(t, err, ErrShard, "nor may a statement on all shards wait for it")
}

// Two sound shards take turns on one core, and a closed loop sends the first two requests in three.
func TestTheBusierShardOfAFullMachineIsNotRefused(t *testing.T) {
	s, a := newSale(), newApplication(64)
	var queues [2][]func()
	var refusal error
	var ask func(*Connection)
	ask = func(c *Connection) {
		key, asked := s.keyOn(0, 0, 1), s.elapsed
		shard := int(key % shards)
		visit, err := s.enter(c, Request{Shard: shard, Key: key, Epoch: 1, Full: true})
		if err != nil {
			refusal = err
			return
		}
		queues[shard] = append(queues[shard], func() {
			visit.Waited(s.elapsed - asked)
			visit.Leave(s.now())
			ask(c)
		})
	}
	for _, c := range a.idle {
		ask(c)
	}
	turn := 0
	s.run(10*time.Second, func() {
		if len(queues[1-turn]) > 0 {
			turn = 1 - turn
		}
		if len(queues[turn]) > 0 {
			s.after(trip, queues[turn][0])
			queues[turn] = queues[turn][1:]
		}
	})
	require.NoError(t, refusal)
}

func TestNothingIsRefusedIfThatHelpsNobody(t *testing.T) {
	for name, scene := range map[string]func(s *sale, a *application, b *buyers) func(){
		"every shard is slow": func(s *sale, a *application, b *buyers) func() {
			s.cost[machine] = 2 * ms
			return func() { s.buy(a, b, s.keyOn(0, 1, 2, 3)) }
		},
		"the hot key has connections of its own": func(s *sale, a *application, b *buyers) func() {
			s.cost[hotKey] = 2 * ms
			own := newApplication(500)
			return func() {
				s.buy(own, b, hotKey)
				s.buy(a, b, s.keyOn(0, 1, 2, 3))
			}
		},
		"the pool has room": func(s *sale, a *application, b *buyers) func() {
			s.cost[0] = 150 * ms
			return func() {
				if s.buy(a, b, s.keyOn(1, 2, 3)); s.elapsed%(140*ms) == 0 {
					s.buy(a, b, s.keyOn(0))
				}
			}
		},
		"the only other shard refuses at once": func(s *sale, a *application, b *buyers) func() {
			s.cost[0], s.epochs[1] = 2*ms, 0
			s.run(memory, func() {})
			return func() {
				s.buy(a, b, s.keyOn(0))
				s.buy(a, b, s.keyOn(1))
			}
		},
		"a shard stalls, and the whole pool with it": func(s *sale, a *application, b *buyers) func() {
			return func() {
				if s.elapsed%time.Second == 0 {
					s.busy[0] = s.elapsed + 600*ms
				}
				s.buy(a, b, s.keyOn(0))
				s.buy(a, b, s.keyOn(1, 2, 3))
			}
		},
		"every shard stalls, and the pool fills slowly": func(s *sale, a *application, b *buyers) func() {
			s.busy[machine] = s.elapsed + 2*time.Second
			return func() {
				if s.elapsed%(20*ms) == 0 {
					s.buy(a, b, s.keyOn(0, 1, 2, 3))
				}
			}
		},
		"a new primary has a backlog": func(s *sale, a *application, b *buyers) func() {
			s.cost[0] = 2 * ms
			return func() {
				s.epochs[0] = 2 + wal.Epoch(s.elapsed/(recovery-100*ms))
				s.buy(a, b, s.keyOn(0))
				s.buy(a, b, s.keyOn(1, 2, 3))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, a := newSale(), newApplication(64)
			s.warm(a)
			var b buyers
			s.run(5*time.Second, scene(s, a, &b))
			require.Zero(t, b.refused)
			require.Greater(t, slices.Max(b.waits), 100*ms)
		})
	}
}

func TestAStoppedKeysWaitersGetAShortDeadline(t *testing.T) {
	s, a := newSale(), newApplication(16)
	s.warm(a)
	s.run(time.Second, func() {})
	var visits []*Visit
	for _, c := range a.idle {
		visit, err := s.enter(c, Request{Key: hotKey, Epoch: 1})
		require.NoError(t, err)
		visits = append(visits, visit)
	}
	require.Zero(t, visits[0].Patience)
	require.Equal(t, crowdedPatience, visits[15].Patience)
	for i, c := range a.idle {
		visits[i].Leave(s.now())
		s.Close(s.now(), c)
	}
	require.Empty(t, s.lanes)
	require.Empty(t, s.pools)
}

// Sixteen workers each make a slow request and then a quick one. Only as a pool do they keep each other waiting.
func TestClientsWithNoPoolAreNeverRefused(t *testing.T) {
	for _, pooled := range []bool{true, false} {
		s, refused := newSale(), 0
		var work func(c *Connection)
		request := func(c *Connection, shard int, wait time.Duration, then func()) {
			visit, err := s.enter(c, Request{Shard: shard, Kind: Read, Epoch: 1})
			if err != nil {
				refused++
			}
			s.after(wait, func() {
				visit.Waited(wait)
				visit.Leave(s.now())
				then()
			})
		}
		work = func(c *Connection) {
			request(c, 0, 200*ms, func() {
				request(c, 1+s.random.IntN(shards-1), ms, func() {
					if !pooled {
						s.Close(s.now(), c)
						c = new(Connection)
					}
					work(c)
				})
			})
		}
		for i := range 16 {
			s.after(time.Duration(i)*12*ms, func() { work(new(Connection)) })
		}
		s.run(10*time.Second, func() {})
		require.Equal(t, pooled, refused > 0, "%d were refused", refused)
	}
}

func TestTheBacklogOfALostZoneIsHeldOnTheSurvivingShardsToo(t *testing.T) {
	s, a := newSale(), newApplication(64)
	s.warm(a)
	s.cost[hotKey], s.epochs[1] = 2*ms, 2
	var hot, others buyers
	sell := func() {
		s.buy(a, &hot, hotKey)
		s.buy(a, &others, s.keyOn(0, 1, 2, 3))
	}
	s.run(4*time.Second, sell)
	require.Zero(t, hot.refused)
	s.run(2*time.Second, sell)
	require.NotZero(t, hot.refused, "by now it is no backlog")
}

func TestAShardThatALostZoneLeavesStarvedIsRefusedAfterTheFailover(t *testing.T) {
	s, a := newSale(), newApplication(256)
	s.warm(a)
	s.cost[0], s.epochs[0] = 20*ms, 2
	var starved, others buyers
	sell := func() {
		if s.elapsed%(10*ms) == 0 {
			s.buy(a, &starved, s.keyOn(0))
		}
		s.buy(a, &others, s.keyOn(1, 2, 3))
	}
	s.run(recovery, sell)
	require.Zero(t, starved.refused)
	s.run(2900*ms, sell)
	require.NotZero(t, starved.refused)
	require.Less(t, slices.Max(others.waits), 2*trip)
}
