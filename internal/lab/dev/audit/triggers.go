package audit

import "time"

// A pledge has a deferred trigger, which stores its receipt during the commit, and may then be slow or fail.

var pledges = []work{
	{"pledges", inBlock(func(a *attempt) error { return a.pledge(a.upTo(20*ms), false) })},
	{"pledges of which one is broken", func(a *attempt) error {
		return a.mustFail(codeRaised, func() error { return a.block("BEGIN", func() error { return a.pledge(a.upTo(20*ms), true) }) })
	}},
}

var slowPledges = []work{
	{"pledges of which one takes seconds", inBlock(func(a *attempt) error { return a.pledge(2500*ms, false) })},
}

// pledge makes one on every shard. One of them takes this long, and may be broken.
func (a *attempt) pledge(takes time.Duration, broken bool) error {
	odd := pick(a.random, a.anchors)
	for _, key := range a.anchors {
		seconds := 0.0
		if key == odd {
			seconds = takes.Seconds()
		}
		a.Writes = append(a.Writes, key)
		if err := a.exec("INSERT INTO pledges VALUES ($1, $2, $3, $4)", key, a.ID, seconds, broken && key == odd); err != nil {
			return err
		}
	}
	return nil
}
