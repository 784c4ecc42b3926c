package scenario

import (
	"fmt"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/onsale"
)

var (
	zoneLosses = []struct{ do, undo dev.Action }{{dev.Pause, dev.Resume}, {dev.Cut, dev.Heal}, {dev.Kill, dev.Restart}}
	everyZone  = []string{"zone:a", "zone:b", "zone:c"}
)

func TestEachZoneIsLostUnderASaleAndRejoins(t *testing.T) {
	t.Parallel()
	for _, loss := range zoneLosses {
		t.Run(string(loss.do), func(t *testing.T) {
			s := newStage(t, dev.Options{Shards: 2, RTT: time.Millisecond})
			s.duringSale(func(sale onsale.Sale) {
				for _, zone := range []string{"a", "b", "c"} {
					s.switchover(sale.HottestShard, zone)
					led, target := s.Primary(sale.HottestShard), []string{"zone:" + zone}
					s.Do(dev.Request{Action: loss.do, Targets: target})
					s.PrimaryAfter(sale.HottestShard, led.Epoch)
					time.Sleep(time.Second)
					s.Do(dev.Request{Action: loss.undo, Targets: target})
				}
			})
		})
	}
}

func TestSwitchoverOfEveryShardCausesNoErrorAndNoRewind(t *testing.T) {
	const shards = 3
	s := newStage(t, dev.Options{Shards: shards, RTT: time.Millisecond})
	var nodes []dev.Process
	for shard := range shards {
		nodes = append(append(nodes, s.Replicas(shard)...), s.Primary(shard))
	}
	logged := s.watchLogs(nodes...)
	report := s.duringSale(func(onsale.Sale) {
		for shard := range shards {
			before := s.Primary(shard)
			s.switchover(shard, "")
			require.NotEqual(t, before.Name, s.Primary(shard).Name)
		}
	})
	require.Empty(t, report.Errors)
	require.Zero(t, logged(rewinding)+logged(copying))
}

// freeze stops the process of a node's PostgreSQL whose id a query gives.
func (s *stage) freeze(node dev.Process, sql string) int {
	pid, err := strconv.Atoi(s.beneath(node).must(sql))
	require.NoError(s.t, err)
	s.Signal(pid, syscall.SIGSTOP)
	return pid
}

func TestSwitchoverPastAStuckShutdownLosesNothing(t *testing.T) {
	s := newStage(t, dev.Options{})
	l := s.write(&writer{zone: "a", key: s.keyOn(0)})
	s.freeze(s.p, "SELECT zoneproof.backend_pid()")
	s.switchover(0, s.a.Zone)
	l.progress()
	require.Empty(t, l.finish())
	s.cast()
	s.requireRows()
}

func TestBufferingWaitsForEachShardsOwnPrimary(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2})
	delayed := &writer{zone: "a", key: s.keyOn(1)}
	l := s.write(&writer{zone: "a", key: s.keyOn(0)}, delayed)
	// A frozen postmaster holds up the successor's promotion.
	successor := s.Replicas(1)[0]
	pid := s.freeze(successor, `SELECT split_part(pg_read_file('postmaster.pid'), E'\n', 1)`)
	logged := s.watchLogs(successor)

	var both errgroup.Group
	for shard, zone := range []string{"", successor.Zone} {
		both.Go(func() error {
			_, err := s.operator().Switchover(t.Context(), shard, zone)
			return err
		})
	}
	s.await("the election", func() bool { return logged("starting to lead") > 0 })
	time.Sleep(1500 * time.Millisecond)
	s.Signal(pid, syscall.SIGCONT)
	require.NoError(t, both.Wait())
	l.progress()
	require.Empty(t, l.finish())
	require.Greater(t, delayed.longest, time.Second, "the second switchover was not delayed")
}

func TestKillingEveryProcessLosesNothing(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2})
	s.duringSale(func(onsale.Sale) {
		s.Start(s.Kill(everyZone...)...)
		s.WaitWhole()
		time.Sleep(time.Second)
		s.Reboot(everyZone...)
	})
}

func TestTwoZonesKilledGiveOnlyTheContractsErrors(t *testing.T) {
	t.Parallel()
	for name, choose := range map[string]func(*stage) (survivor, second, third dev.Process){
		"the primary survives": func(s *stage) (_, _, _ dev.Process) { return s.p, s.a, s.b },
		"a replica survives":   func(s *stage) (_, _, _ dev.Process) { return s.a, s.b, s.p },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, dev.Options{})
			survivor, second, third := choose(s)
			l := s.write(writersIn(6, survivor.Zone)...)
			s.Kill("zone:"+second.Zone, "zone:"+third.Zone)
			from := time.Now()
			time.Sleep(answerLimit)
			until := time.Now()

			s.Start("zone:" + second.Zone)
			l.progress()
			require.Positive(t, l.finish()[turnedAway])
			l.requireNoneAcknowledged(from, until)
		})
	}
}

// Every connection of a pool serves both shards in turn. If each refusal took its
// 10 s, the pool would finish a tenth of this work before the test's patience ends.
func TestOneRefusingShardDoesNotStopTheOthers(t *testing.T) {
	const poolSize, rounds = 10, 100
	s := newStage(t, dev.Options{Shards: 2})
	healthy, refusing := s.keyOn(0), s.keyOn(1)
	replicas := s.Replicas(1)
	s.Kill(replicas[0].Name, replicas[1].Name)

	var (
		pool   errgroup.Group
		served atomic.Int64
	)
	deadline := time.Now().Add(patience)
	for range poolSize {
		conn := s.near(s.a)
		pool.Go(func() error {
			for i := 0; i < rounds && time.Now().Before(deadline); i++ {
				if got := conn.do(addSQL(refusing)); got.took > answerLimit || (got.code() != notApplied && got.code() != inDoubt) {
					return fmt.Errorf("the refusing shard gave %+v", got)
				}
				if got := conn.do(addSQL(healthy)); got.err != nil {
					return got.err
				}
				served.Add(1)
			}
			return nil
		})
	}
	require.NoError(t, pool.Wait())
	require.EqualValues(t, poolSize*rounds, served.Load())
	require.Equal(t, fmt.Sprint(poolSize*rounds), s.must(readSQL(healthy)))
}

func TestSwitchoverKeepsReadOnlyBlocksOpen(t *testing.T) {
	s := newStage(t, dev.Options{})
	promoted, following := s.readOn(s.a), s.readOn(s.b)
	s.switchover(0, s.a.Zone)
	for _, reader := range []*client{promoted, following} {
		require.Equal(t, "1", reader.must(countSQL(1)))
		reader.must("COMMIT")
	}
}
