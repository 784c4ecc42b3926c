package scenario

import (
	"errors"
	"testing"
	"time"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/terse"
)

// The nodes still hear each other, but no router's packets pass between the primary's zone and the others.
func TestAPrimaryYieldsIfOnlyACutOffRouterReachesIt(t *testing.T) {
	s := newStage(t, dev.Options{})
	logged := s.watchLogs(s.p)
	for _, replica := range []dev.Process{s.a, s.b} {
		s.CutLink(routerName(s.p.Zone), "zone:"+replica.Zone)
		s.CutLink(routerName(replica.Zone), "zone:"+s.p.Zone)
	}
	time.Sleep(4 * several)
	stays := logged("no router reaches this seat") == 0
	s.Heal(routerName("a"), routerName("b"), routerName("c"))
	s.insert(1)
	knownbug.Expect(t, "primary-that-no-router-reaches", terse.Choose(stays, errors.New("the primary has not yielded"), nil), "has not yielded")
}
