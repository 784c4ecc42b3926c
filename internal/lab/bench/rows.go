package bench

import (
	"fmt"

	"zoneproof/internal/lab/onsale"
)

// row is a line of the summary, and its target.
type row struct {
	name   string
	target target
	// worst judges the worst run, not the median.
	worst bool
}

// target bounds zoneproof's figure, or its ratio to the peer's. The zero value is no target.
type target struct {
	relation string
	bound    float64
	ofPeer   bool
}

const atLeast, atMost, under = "≥", "≤", "<"

func (t target) String() string {
	switch {
	case t.relation == "":
		return ""
	case t.ofPeer:
		return fmt.Sprintf("%s%g×", t.relation, t.bound)
	default:
		return fmt.Sprintf("%s%g", t.relation, t.bound)
	}
}

func (t target) met(figure float64) bool {
	return t.relation == atLeast && figure >= t.bound || t.relation == atMost && figure <= t.bound || t.relation == under && figure < t.bound
}

var (
	perCoreHealthy  = &row{name: "requests/s per core", target: target{atLeast, 2, true}}
	busyAtCapacity  = &row{name: "  with cores busy, %"}
	perCoreZoneDown = &row{name: "the same, zone down", target: target{atLeast, 2, true}}
	cpuAtPeak       = &row{name: "µs per request at peak", target: target{atMost, 0.5, true}}
	p99AtPeak       = &row{name: "  with a p99 of, ms"}
	hotRows         = map[onsale.Style]*row{
		onsale.Interactive:  {name: "hot row/s, interactive", target: target{atLeast, 2, true}},
		onsale.ORM:          {name: "hot row/s, as an ORM", target: target{atLeast, 2, true}},
		onsale.Pipelined:    {name: "hot row/s, pipelined", target: target{atLeast, 20, true}},
		onsale.OneStatement: {name: "hot row/s, one statement", target: target{atLeast, 20, true}},
	}
	cpuPerRead    = &row{name: "µs per point read", target: target{under, 70, false}}
	cpuPerCommit  = &row{name: "µs per commit", target: target{under, 400, false}}
	medianCommit  = &row{name: "median commit, ms", target: target{atMost, 1.1, true}}
	medianRead    = &row{name: "median primary read, ms"}
	neighboursP99 = &row{name: "neighbours' p99, ×alone", target: target{atMost, 2, false}}
	idleMemory    = &row{name: "30,000 idle clients, MB", target: target{under, 1000, false}}

	zonePaused       = &row{name: "zone paused, ms", target: target{under, 600, false}, worst: true}
	zoneCut          = &row{name: "zone cut, ms", target: target{under, 600, false}, worst: true}
	zoneKilled       = &row{name: "zone killed, ms", target: target{under, 600, false}, worst: true}
	lostRouter       = &row{name: "on a lost router, ms", worst: true}
	p99ZoneDown      = &row{name: "p99 zone down, ×healthy", target: target{atMost, 2, false}, worst: true}
	p99Rejoining     = &row{name: "p99 rejoining, ×healthy", target: target{atMost, 2, false}, worst: true}
	nodeCrash        = &row{name: "node crash, ms", target: target{under, 200, false}, worst: true}
	postgresCrash    = &row{name: "PostgreSQL crash, ms", target: target{under, 200, false}, worst: true}
	switchoverStall  = &row{name: "switchover, ms", target: target{under, 250, false}, worst: true}
	switchoverErrors = &row{name: "switchover errors", target: target{atMost, 0, false}, worst: true}
	falseAlarms      = &row{name: "elections with no fault", target: target{atMost, 0, false}, worst: true}
)
