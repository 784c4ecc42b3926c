package election_test

import (
	"flag"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/election"
)

var timings = flag.Uint64("timings", 24, "how many seeds each scenario runs")

const forever millis = 1 << 30

// scene is a shard on a calm day, which a test then disturbs. P is its primary,
// and A and B are next in the shard's order.
type scene struct {
	*world
	t       *testing.T
	p, a, b *host
	before  counts
}

// play runs a script on each order of seats, with several timings.
func play(t *testing.T, script func(*scene)) {
	for seed := range *timings {
		var trace strings.Builder
		w := newWorld(seed, int(seed%6), &trace)
		s := &scene{world: w, t: t, p: w.seats[w.order[0]], a: w.seats[w.order[1]], b: w.seats[w.order[2]]}
		func() {
			defer func() {
				if t.Failed() {
					t.Logf("seed %d:\n%s", seed, &trace)
				}
			}()
			broken := catch(func() {
				w.checkProgress()
				s.before = w.counts
				script(s)
			})
			require.Empty(t, broken, "seed %d: %s", seed, broken)
		}()
	}
}

func (s *scene) leads(h *host) bool { return s.leader() != nil && s.leader().host == h }

func (s *scene) expectLeader(h *host, within millis) {
	s.t.Helper()
	require.True(s.t, s.runUntil(within, func() bool { return s.leads(h) }), "%v should lead", h)
}

// expectElections counts the campaigns since the founding, won or not.
func (s *scene) expectElections(count int) {
	s.t.Helper()
	require.Equal(s.t, count, int(s.highestEpoch()-s.oracle.promotions[0].epoch))
}

func (s *scene) expectRebuilds(rewinds, copies int) {
	s.t.Helper()
	require.Equal(s.t, [2]int{rewinds, copies}, [2]int{s.counts.Rewinds - s.before.Rewinds, s.counts.Copies - s.before.Copies})
}

// expectRefusal checks that nobody leads, and that a seat says why.
func (s *scene) expectRefusal(h *host, why string) {
	s.t.Helper()
	require.False(s.t, s.runUntil(5000, func() bool { return s.leader() != nil }), "nobody should lead")
	var names [election.Seats]string
	names[s.p.seat], names[s.a.seat], names[s.b.seat] = "P", "A", "B"
	require.Contains(s.t, h.node.machine.Why(names), why)
}

func (s *scene) write() {
	s.t.Helper()
	written := s.leader().request(true)
	require.True(s.t, s.runUntil(tick, func() bool { return s.oracle.released.holds(written) }), "a write should succeed")
}

func (s *scene) keepWriting(duration millis) {
	s.t.Helper()
	for end := s.now + duration; s.now < end; s.run(tick) {
		s.write()
	}
}

func (s *scene) recover() {
	s.heal()
	s.checkProgress()
}

// writeWithoutB leaves a write on P and A alone, and returns A's disk from before it.
func (s *scene) writeWithoutB() disk {
	old := s.a.disk
	s.writeWithout(s.b)
	return old
}

// writeWithout first cuts a replica off for so long that it drops its relay.
func (s *scene) writeWithout(replica *host) {
	replica.isolateFor(forever)
	s.run(30 * tick)
	s.write()
}

func (w *world) reconnect() {
	for _, h := range w.hosts {
		h.cutUntil = [election.Seats]millis{}
	}
}

func TestFoundingFollowsTheOrder(t *testing.T) {
	play(t, func(s *scene) {
		require.True(t, s.leads(s.p))
		require.EqualValues(t, 2, s.highestEpoch(), "one election")
		require.Equal(t, [election.Seats]string{}, s.whys())
	})
}

func TestPrimariesSplitEvenly(t *testing.T) {
	var successors [election.Seats][election.Seats]int
	for shard := range 12 {
		order := election.Order(shard)
		successors[order[0]][order[1]]++
	}
	require.Equal(t, [election.Seats][election.Seats]int{{0, 2, 2}, {2, 0, 2}, {2, 2, 0}}, successors)
}

func TestTheNextInOrderReplacesASilentLeader(t *testing.T) {
	play(t, func(s *scene) {
		s.p.powerOff()
		s.expectLeader(s.a, 10*tick)
		s.expectElections(1)
	})
}

func TestACrashedLeaderIsReplacedAtOnce(t *testing.T) {
	for _, crash := range []func(*host){(*host).crash, (*host).crashPostgres} {
		play(t, func(s *scene) {
			crash(s.p)
			s.expectLeader(s.a, 3*tick)
			s.expectElections(1)
		})
	}
}

func TestTheSeatWithMoreWALWins(t *testing.T) {
	play(t, func(s *scene) {
		s.pauseMoves()
		s.writeWithout(s.a)
		s.p.powerOff()
		s.reconnect()
		s.expectLeader(s.b, 12*tick)
		s.expectElections(1)
	})
}

func TestAHandoverElectsTheSuccessorWithNoRewind(t *testing.T) {
	play(t, func(s *scene) {
		s.leader().request(true)
		s.leader().handOver(s.b.seat)
		s.expectLeader(s.b, 3*tick)
		s.checkProgress()
		s.expectElections(1)
		s.expectRebuilds(0, 0)
	})
}

func TestAHandoverWaitsForALateSuccessorButNotAStuckOne(t *testing.T) {
	for name, c := range map[string]struct {
		delay func(*scene)
		wins  bool
	}{
		"paused":    {func(s *scene) { s.b.pausedUntil = s.now + 5*tick }, true},
		"slow disk": {func(s *scene) { s.b.stalledUntil = s.now + 8*tick }, true},
		"dead disk": {func(s *scene) { s.b.stalledUntil = s.now + 10_000 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				for s.leader().handOver(s.b.seat); s.p.node.primary != nil; {
					s.run(1)
				}
				c.delay(s)
				const named, courtesies, promotion = 20 * tick, 6 * tick, 3 * tick
				require.True(t, s.runUntil(named+courtesies+promotion, func() bool { return s.leader() != nil }))
				require.Equal(t, c.wins, s.leads(s.b))
			})
		})
	}
}

func TestAStalledLeaderGivesWay(t *testing.T) {
	play(t, func(s *scene) {
		s.p.stalledUntil = s.now + 10_000
		s.expectLeader(s.a, (idleTicks+stalledTicks+6)*tick)
		s.recover()
		s.expectElections(1)
	})
}

func TestOneSeatsTroubleDeposesNobody(t *testing.T) {
	const long = 10_000
	for name, trouble := range map[string]func(*scene){
		"cut from the primary": func(s *scene) { s.p.cut(s.a, long); s.a.cut(s.p, long) },
		"unheard by it":        func(s *scene) { s.a.cut(s.p, long) },
		"deaf to it":           func(s *scene) { s.p.cut(s.a, long) },
		"deaf":                 func(s *scene) { s.a.deafenFor(long) },
		"isolated":             func(s *scene) { s.a.isolateFor(long) },
		"paused":               func(s *scene) { s.a.pausedUntil = s.now + long },
		"crashed":              func(s *scene) { s.a.crash() },
		"rebooted":             func(s *scene) { s.a.powerOff() },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				trouble(s)
				s.keepWriting(long)
				s.recover()
				s.expectElections(0)
				s.expectRebuilds(0, 0)
			})
		})
	}
}

func TestADeafLeaderIsReplacedOnce(t *testing.T) {
	play(t, func(s *scene) {
		s.p.deafenFor(forever)
		s.expectLeader(s.a, 17*tick)
		s.keepWriting(10_000)
		s.recover()
		s.expectElections(1)
	})
}

func TestAFormerPrimaryRewindsOnlyWhileTwoOthersHoldItsWrites(t *testing.T) {
	diverge := func(s *scene) {
		s.p.isolateFor(forever)
		s.leader().request(true)
		s.expectLeader(s.a, 10*tick)
	}
	play(t, func(s *scene) {
		diverge(s)
		s.recover()
		s.expectRebuilds(1, 0)
		s.expectElections(1)
	})
	play(t, func(s *scene) {
		diverge(s)
		s.run(3000)
		s.reconnect()
		s.p.cutUntil[s.b.seat] = s.now + 10*tick // the leader hears it first
		s.run(3000)
		s.expectRebuilds(1, 0)
	})
	play(t, func(s *scene) {
		diverge(s)
		s.b.powerOff()
		s.reconnect()
		s.run(3000)
		s.write()
		s.expectRebuilds(0, 1)
	})
	play(t, func(s *scene) { // the new primary is heard, and lost before the rewind
		diverge(s)
		s.run(3000)
		s.reconnect()
		s.p.stalledUntil = s.now + 12*tick
		s.run(10 * tick)
		s.a.powerOff()
		s.expectLeader(s.b, 3000)
		s.write()
		s.expectRebuilds(1, 0)
	})
}

func TestFailedPromotionsDoNotRaceThroughEpochs(t *testing.T) {
	play(t, func(s *scene) {
		s.writeWithoutB()
		s.p.powerOff()
		s.reconnect()
		s.runUntil(5000, func() bool {
			if task := s.a.node.task; task != nil && task.Kind == election.Lead && task.primary == nil {
				task.fail()
			}
			return false
		})
		require.Less(t, int(s.highestEpoch()), 15)
	})
}

func TestALoneSeatRefuses(t *testing.T) {
	play(t, func(s *scene) {
		s.writeWithoutB()
		s.p.crash()
		s.a.crash()
		s.reconnect()
		s.expectRefusal(s.b, "no two proven seats are in touch")
		s.expectElections(0)
		s.a.start()
		s.expectLeader(s.a, 12*tick)
	})
}

func TestAnOldDiskWaitsForTheSeatThatHasTheWrite(t *testing.T) {
	for why, stop := range map[string]func(*host){"is old or empty": (*host).crash, "may be old": (*host).powerOff} {
		play(t, func(s *scene) {
			old := s.writeWithoutB()
			s.p.crash()
			stop(s.a)
			s.a.replaceDisk(old)
			s.reconnect()
			for range 2 {
				s.a.restartAfter(s.a.crash, 1)
				s.expectRefusal(s.a, "its disk "+why+", so it must first hear from both peers, and [P] is silent")
			}
			s.expectRefusal(s.b, "start or reconnect [P]")
			s.recover()
		})
	}
}

func TestAVouchEndsTheWaitAfterAReboot(t *testing.T) {
	play(t, func(s *scene) {
		s.p.powerOff()
		s.a.restartAfter(s.a.powerOff, 1)
		s.expectRefusal(s.a, "zoneproof vouch")
		s.a.vouch()
		s.expectLeader(s.a, 3*tick)
	})
}

func TestThreeRebootedSeatsRecoverUnaided(t *testing.T) {
	play(t, func(s *scene) {
		s.writeWithoutB()
		for _, h := range s.hosts {
			h.powerOff()
		}
		s.recover()
		s.expectElections(1)
	})
}

func TestAnEmptyDiskAsksForNoVouch(t *testing.T) {
	play(t, func(s *scene) {
		s.p.powerOff()
		s.a.restartAfter(s.a.powerOff, 1)
		s.a.replaceDisk(s.a.backups[0])
		s.expectRefusal(s.a, "[P] is silent: start it, since an empty disk takes no vouch")
		require.ErrorContains(t, s.a.node.takeVouch(), "this disk is empty")
		s.recover()
	})
}

func TestTwoEmptyDisksNeedAnOperator(t *testing.T) {
	play(t, func(s *scene) {
		for _, h := range []*host{s.p, s.a} {
			h.restartAfter(h.powerOff, 1)
			h.replaceDisk(h.backups[0])
		}
		s.expectRefusal(s.b, "two seats have lost data")
		require.ErrorContains(t, s.a.node.takeVouch(), "this disk is empty")
		s.b.vouch()
		s.recover()
		require.True(t, s.leads(s.b))
	})
}

func TestThreeEmptyDisksNeverFoundAShard(t *testing.T) {
	play(t, func(s *scene) {
		for _, h := range s.hosts {
			h.restartAfter(h.powerOff, 1)
			h.replaceDisk(h.backups[0])
		}
		s.expectRefusal(s.p, "lost data")
		s.expectRefusal(s.p, "zoneproof backup restore-shard")
	})
}

func TestAMovedPrimaryRetires(t *testing.T) {
	play(t, func(s *scene) {
		s.oracle.oldDisks = true
		s.p.move()
		s.recover()
		s.expectElections(1)
		require.Contains(t, s.p.node.machine.Why([election.Seats]string{}), "this seat has moved")
		require.Nil(t, s.p.node.primary)
	})
}

// B's disk goes back to before a move, with the same epoch and position. If B were
// still proven, it and the old A would be a second quorum.
func TestAnOldDiskDoesNotUndoAMove(t *testing.T) {
	play(t, func(s *scene) {
		old := s.b.disk
		s.a.crash()
		s.oracle.oldDisks = true
		s.a.move()
		s.recover()
		old.log = s.b.disk.log
		s.b.crash()
		s.b.replaceDisk(old)
		s.b.isolateFor(forever)
		s.write()

		s.p.crash()
		s.seats[s.a.seat].crash()
		s.reconnect()
		s.a.start()
		s.b.start()
		s.expectRefusal(s.b, "its disk is old or empty")
	})
}

func TestTwoSeatsThatRebootEmptyWaitForAVouch(t *testing.T) {
	play(t, func(s *scene) {
		s.p.isolateFor(forever)
		s.expectLeader(s.a, 10*tick)
		s.write()
		s.a.rebootEmpty(1)
		s.b.rebootEmpty(1)
		s.run(tick)
		s.reconnect()
		require.False(t, s.runUntil(5000, s.whole))
		var names [election.Seats]string
		names[s.p.seat] = "P"
		require.Contains(t, s.a.node.machine.Why(names), "vouch for P")

		s.oracle = oracle{}
		s.p.vouch()
		s.recover()
		require.Len(t, s.oracle.promotions, 1, "only a winner allows for the loss")
	})
}

func TestOneMarkSparesTwoEmptySeatsAVouch(t *testing.T) {
	play(t, func(s *scene) {
		s.a.rebootEmpty(1)
		s.b.restartAfter(s.b.crash, 1)
		s.b.replaceDisk(s.b.backups[0])
		s.recover()
		s.expectElections(0)
	})
}

func TestTheSeatThatCanContinueTheStreamKeepsTheLead(t *testing.T) {
	play(t, func(s *scene) {
		s.b.powerOff()
		s.a.restartAfter(s.a.crash, 1)
		s.a.replaceDisk(s.a.backups[0])
		s.run(3000)
		require.NoError(t, s.a.node.takeVouch())
		s.a.node.step()
		s.run(3000)
		require.True(t, s.leads(s.p))
		s.expectElections(2) // the epoch that the vouch ended with, and the new one
		s.write()
	})
}

func TestAReplicaWithNoSlotStandsLast(t *testing.T) {
	for _, lacksWAL := range []bool{false, true} {
		play(t, func(s *scene) {
			s.pinned, s.a.disk.slot = true, false
			s.run(2 * tick)
			winner := s.b
			if lacksWAL {
				s.pauseMoves()
				s.writeWithout(s.b)
				winner = s.a
			}
			s.p.powerOff()
			s.reconnect()
			s.expectLeader(winner, 12*tick)
		})
	}
}
