package activity

import "time"

// lateAfter is rule 13's limit. A request that takes longer is logged when it ends, or its client leaves.
const lateAfter = 10 * time.Second

// Wait is one of a request's waits for the shards.
type Wait struct {
	// For says what was asked, and Shard of which.
	For          string
	Shard        int
	Began, Ended time.Time
}

// delays sum up the waits of a session's running request.
type delays struct {
	// primary is the time without one. It may be part of shards, in which waits that overlap count once.
	primary, shards time.Duration
	count           int
	last            time.Time
	longest         Wait
}

// Waited notes a wait that has ended.
func (s *Session) Waited(w Wait) {
	if s == nil {
		return
	}
	d, took := &s.delays, w.Ended.Sub(w.Began)
	d.shards, d.last, d.count = d.shards+min(took, w.Ended.Sub(d.last)), w.Ended, d.count+1
	if took >= d.longest.Ended.Sub(d.longest.Began) {
		d.longest = w
	}
}

// WaitedForPrimary gives the request's whole wait for one.
func (s *Session) WaitedForPrimary(took time.Duration) {
	if s != nil {
		s.delays.primary = took
	}
}

// endRequest logs one that was late. It leaves out the statement, which may hold secrets.
func (s *Session) endRequest(now time.Time) {
	d, took := s.delays, now.Sub(s.queried)
	if s.delays = (delays{}); s.state != active || took <= lateAfter || s.registry == nil || s.registry.Log == nil {
		return
	}
	if skipped, ok := s.registry.quota.Admit(now); ok {
		ms := func(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
		s.registry.Log.Info("slow request", "took", ms(took), "role", s.Login.Name, "pid", s.PID,
			"for_primary", ms(d.primary), "for_shards", ms(d.shards), "waits", d.count,
			"longest", ms(d.longest.Ended.Sub(d.longest.Began)), "longest_for", d.longest.For, "shard", d.longest.Shard, "skipped", skipped)
	}
}
