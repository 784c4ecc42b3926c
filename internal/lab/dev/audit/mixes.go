package audit

import "time"

var mixes = []work{{"mix", inBlock(mix)}}

// mix does some of what the other trades do, in one transaction. The costly steps are the rarer.
func mix(a *attempt) error {
	for _, step := range []struct {
		oneIn int
		run   func() error
	}{
		{2, func() error { return a.exec("SELECT pg_advisory_xact_lock($1::bigint)", -a.ID) }},
		{60, a.changeDefault},
		{6, a.changeRate},
		{3, a.workOffJobs},
		{3, a.retryAfterCancel},
		{30, func() error { return a.fillCrate(pick(a.random, a.counters["crates"])) }},
		{3, func() error { return a.pledge(a.upTo(5*ms), false) }},
		{3, a.compareTimes},
		{3, a.drawTickets},
		{3, a.fetchAccounts},
		{2, a.transfer},
		{8, func() error { return errRollBack }},
	} {
		if a.random.IntN(step.oneIn) > 0 {
			continue
		}
		if err := step.run(); err != nil {
			return err
		}
	}
	return nil
}

// compareTimes asks each shard for the transaction's time.
func (a *attempt) compareTimes() error {
	var first, now time.Time
	for shard, keys := range a.placed["accounts"] {
		if err := a.conn.QueryRow(a.ctx, "SELECT now() FROM accounts WHERE k = $1", keys[0]).Scan(&now); err != nil {
			return err
		}
		if shard == 0 {
			first = now
		} else if !now.Equal(first) {
			return wrongAnswer("now() was %v, and then %v", first, now)
		}
	}
	return nil
}
