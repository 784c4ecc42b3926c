package gate_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/gate"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/wal"
)

func TestTally(t *testing.T) {
	type acks = [3]gate.Ack
	barrier := gate.Round{Number: 1, Reach: 100, Barrier: true, Probe: 1}
	idle := gate.Round{Number: 2, Reach: 100, Probe: 2}
	for name, c := range map[string]struct {
		rounds []gate.Round
		acks   acks
		passed uint64
	}{
		"no replica":                          {[]gate.Round{barrier}, acks{}, 0},
		"flushed short of the barrier":        {[]gate.Round{barrier}, acks{1: {Flushed: 99, Probe: 1}}, 0},
		"a flushed barrier confirms too":      {[]gate.Round{barrier}, acks{1: {Flushed: 100}}, 1},
		"an old flush confirms no idle round": {[]gate.Round{barrier, idle}, acks{1: {Flushed: 100, Probe: 1}}, 1},
		"a probe confirms an idle round":      {[]gate.Round{barrier, idle}, acks{2: {Flushed: 100, Probe: 2}}, 2},
		"one replica must do both":            {[]gate.Round{barrier, idle}, acks{1: {Flushed: 100}, 2: {Probe: 2}}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			var tally gate.Tally
			for _, round := range c.rounds {
				tally.Add(round)
			}
			tally.Acknowledge(1, c.acks[1])
			tally.Acknowledge(2, c.acks[2])
			passed, _ := tally.Passed()
			require.Equal(t, c.passed, passed)
		})
	}
}

type verdict struct {
	waiter  string
	durable wal.LSN
	err     error
}

func TestWaiterNeedsARoundThatBeganAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithCancel(t.Context())
		reaches := make(chan wal.LSN)
		g := gate.New(func(uint64) {})
		go func() { _ = g.Run(ctx, func() (wal.LSN, bool, error) { return <-reaches, true, nil }) }()
		verdicts := make(chan verdict, 8)
		wait := func(name string) {
			g.Pass(func(durable wal.LSN, err error) { verdicts <- verdict{name, durable, err} })
			synctest.Wait()
		}

		wait("early")
		wait("during the first round")
		reaches <- 100
		synctest.Wait()
		require.Empty(t, verdicts, "nothing passes without a replica")
		g.Acknowledge(1, gate.Ack{Flushed: 150})
		require.Equal(t, verdict{"early", 100, nil}, <-verdicts)
		require.Empty(t, verdicts)

		reaches <- 200
		end()
		synctest.Wait()
		g.Acknowledge(1, gate.Ack{Flushed: 200})
		wait("after the end")
		require.Equal(t, verdict{"during the first round", 0, duty.ErrEnded}, <-verdicts)
		require.Equal(t, verdict{"after the end", 0, duty.ErrEnded}, <-verdicts)
	})
}

func TestBarrierFlushesAnAsynchronousCommit(t *testing.T) {
	pg := pgtest.Start(t, pgtest.Options{Settings: map[string]string{"wal_writer_delay": "10s"}})
	barriers, err := gate.PrepareBarriers(t.Context(), pg.Conn(t, postgres.Superuser))
	require.NoError(t, err)
	client := pg.Conn(t, postgres.Superuser)
	lsn := func(function string) wal.LSN {
		parsed, err := wal.ParseLSN(pgtest.Value(t, client, "SELECT "+function))
		require.NoError(t, err)
		return parsed
	}
	pgtest.Query(t, client, "SET synchronous_commit = off; CREATE TABLE public.t (k int)")
	for range 20 {
		pgtest.Query(t, client, "INSERT INTO public.t SELECT generate_series(1, 50)")
		inserted := lsn("pg_current_wal_insert_lsn()")
		reach, _, err := barriers.Measure()
		require.NoError(t, err)
		require.GreaterOrEqual(t, reach, inserted)
		require.GreaterOrEqual(t, lsn("pg_current_wal_flush_lsn()"), reach)
	}
	require.Eventually(t, func() bool {
		_, barrier, err := barriers.Measure()
		return err == nil && !barrier
	}, time.Minute, time.Millisecond, "an idle primary writes no barrier")
}

func TestGateGoesOnAfterItsWaitersExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := gate.New(func(uint64) {})
		go func() { _ = g.Run(t.Context(), func() (wal.LSN, bool, error) { return 100, false, nil }) }()
		verdicts := make(chan error, 2)
		wait := func() {
			g.Pass(func(_ wal.LSN, err error) { verdicts <- err })
			synctest.Wait()
		}
		wait()
		g.Expire()
		require.ErrorIs(t, <-verdicts, duty.ErrEnded)
		wait()
		g.Acknowledge(1, gate.Ack{Flushed: 100, Probe: 1})
		require.Empty(t, verdicts)
		g.Acknowledge(1, gate.Ack{Flushed: 100, Probe: 2})
		require.NoError(t, <-verdicts)
	})
}

// A paced gate takes flushTime for each round, and hears from a replica tripTime later.
const flushTime, tripTime = 500 * time.Microsecond, 2 * time.Millisecond

// paced runs a gate under clients for a second of fake time, and counts its rounds and waiters.
func paced(t *testing.T, clients func(pass func() bool)) (rounds, passed int) {
	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithTimeout(t.Context(), time.Second)
		defer end()
		var g *gate.Gate
		g = gate.New(func(round uint64) {
			time.AfterFunc(tripTime, func() { g.Acknowledge(1, gate.Ack{Probe: round}) })
		})
		var count atomic.Int64
		go clients(func() bool {
			verdict := make(chan error, 1)
			g.Pass(func(_ wal.LSN, err error) { verdict <- err })
			return <-verdict == nil && count.Add(1) > 0
		})
		_ = g.Run(ctx, func() (wal.LSN, bool, error) { time.Sleep(flushTime); return 0, false, ctx.Err() })
		time.Sleep(time.Second)
		rounds, passed = int(g.Progress().Begun), int(count.Load())
	})
	return rounds, passed
}

// inTurn makes clients that each think for a millisecond after an answer.
func inTurn(clients int) func(func() bool) {
	return func(pass func() bool) {
		for range clients {
			go func() {
				for pass() {
					time.Sleep(time.Millisecond)
				}
			}()
			time.Sleep(100 * time.Microsecond)
		}
	}
}

func arriving(perSecond int) func(func() bool) {
	return func(pass func() bool) {
		for range perSecond {
			go pass()
			time.Sleep(time.Second / time.Duration(perSecond))
		}
	}
}

func TestRoundsAreSizedByTheCrowd(t *testing.T) {
	const unhindered = int(time.Second / (flushTime + tripTime + time.Millisecond))
	_, passed := paced(t, inTurn(1))
	require.InDelta(t, unhindered, passed, 1, "a lone client never waits for others")
	for _, clients := range []int{4, 12, 32} {
		_, passed = paced(t, inTurn(clients))
		require.Greater(t, passed, clients*unhindered*3/4, "%d clients that take turns lose little", clients)
	}
	rounds, passed := paced(t, arriving(500))
	require.InDelta(t, passed, rounds, 3, "a trickle is served at once")
	rounds, passed = paced(t, arriving(4000))
	require.Greater(t, passed, 8*rounds, "a crowd shares rounds")
	rounds, passed = paced(t, arriving(20000))
	require.Less(t, passed, 50*rounds, "a full round goes at once")
}

func TestNobodyWaitsForACrowdThatCannotCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithCancel(t.Context())
		var g *gate.Gate
		g = gate.New(func(round uint64) {
			time.AfterFunc(tripTime, func() { g.Acknowledge(1, gate.Ack{Probe: round}) })
		})
		ended := make(chan error)
		go func() { ended <- g.Run(ctx, func() (wal.LSN, bool, error) { return 0, false, nil }) }()
		pass := func(waiters int) time.Duration {
			began, passed := time.Now(), make(chan error, waiters)
			for range waiters {
				g.Pass(func(_ wal.LSN, err error) { passed <- err })
			}
			for range waiters {
				require.NoError(t, <-passed)
			}
			return time.Since(began)
		}
		for range 50 {
			pass(40)
		}
		require.Greater(t, pass(2), tripTime, "a few wait for the crowd")

		g.Hurry(true)
		pass(2)
		require.Equal(t, tripTime, pass(2))

		g.Hurry(false)
		pass(40)
		began := time.Now()
		end()
		require.Error(t, <-ended)
		require.Zero(t, time.Since(began))
	})
}

func TestOnlyWhatBothReplicasHaveIsEverywhere(t *testing.T) {
	var tally gate.Tally
	tally.Acknowledge(0, gate.Ack{Flushed: 20})
	require.Zero(t, tally.Everywhere())
	tally.Acknowledge(2, gate.Ack{Flushed: 10})
	require.EqualValues(t, 10, tally.Everywhere())
}
