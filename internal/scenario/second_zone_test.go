package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/stop"
)

// secondLoss is a stage on which P has returned with a diverged log, and its successor has been lost as it began to rewind.
// P is held in the middle of another rewind, from the seat that is left.
type secondLoss struct {
	*stage
	lost, left dev.Process
	logged     func(phrase string) int
	release    func()
}

func loseTheNextZone(t *testing.T) secondLoss {
	s := newStage(t, dev.Options{})
	s.strand(s.near(s.a))
	s.failOver()
	l := secondLoss{stage: s, lost: s.a, left: s.b, logged: s.watchLogs(s.p)}
	if s.PrimaryAfter(0, s.p.Epoch).Name == s.b.Name {
		l.lost, l.left = s.b, s.a
	}
	s.insert(100)
	before, midway := s.StopAt(stop.BeforeRewind), s.StopAt(stop.MidRewind)
	s.Heal(s.p.Name)
	release := before()
	s.Pause(l.left.Name) // so that the rewind fails before any election ends it
	s.Kill(l.lost.Name)
	release()
	s.Resume(l.left.Name)
	l.release = midway()
	return l
}

// loseTheLastDisk brings the lost zone back, and takes the other for good. The shard must serve all its rows without that one.
func (l secondLoss) loseTheLastDisk() {
	l.Wipe(l.Kill(l.left.Name)...)
	l.Start(l.lost.Name)
	l.release()
	l.insert(1)
	l.requireRows()
	l.Start(l.left.Name)
	l.requireRecovery()
}

func TestASeatRewindsInPlaceWhenTheNextZoneIsLost(t *testing.T) {
	l := loseTheNextZone(t)
	l.release()
	l.insert(100)
	require.Zero(t, l.logged(copying))
	l.loseTheLastDisk()
}

func TestAHalfRewoundSeatLosesNoWriteWithItsLeadersDisk(t *testing.T) {
	loseTheNextZone(t).loseTheLastDisk()
}

func TestAHalfRewoundSeatCrashesWithAZoneDown(t *testing.T) {
	l := loseTheNextZone(t)
	l.Start(l.Kill(l.p.Name)...)
	l.insert(100)
	l.loseTheLastDisk()
}

func TestAHalfRewoundSeatRebootsWithAZoneDown(t *testing.T) {
	l := loseTheNextZone(t)
	l.Reboot(l.p.Name)
	l.Start(l.lost.Name)
	l.insert(100)
	l.requireRecovery()
}

func TestWritesGoOnDuringARewindWithAZoneDown(t *testing.T) {
	l := loseTheNextZone(t)
	got := l.near(l.left).do(addSQL(1))
	knownbug.Expect(t, "second-zone-waits-for-a-rewind", got.err, notApplied)
}
