package limited

import (
	"strconv"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
)

// PostgreSQL locks each row of a SELECT as it returns it. It passes over one that the transaction itself has changed since
// the Bind, and takes another from the Bind's snapshot. A limited write is picked and locked at its Bind, and has no other to take.

var errChanged = pgmsg.Unsupported("reading rows that a LIMIT has picked from several shards, after their own transaction has changed them, is not supported",
	"Read each row before you change it, or bind the statement after the change.")

// Pace follows a locking SELECT's pick, whose portal may stay open while other statements run.
type Pace struct {
	write *write
	// check is the claim's.
	check string
	// unread are the rows still to come, in their order.
	unread []candidate
	// runs is the session's count for as long as nothing else has run since its Bind.
	runs uint64
	// bytes is what it held at first.
	bytes int
}

func (c *claiming) pace(chosen []candidate) *Pace {
	const overhead = 128
	pace := &Pace{write: c.write, check: c.Check, unread: chosen, bytes: len(c.x.SQL) + len(c.Check)}
	for i, row := range chosen {
		chosen[i] = candidate{version: row.version, key: row.key}
		pace.bytes += overhead + len(row.version) + len(row.key)
	}
	for _, value := range c.x.Params.Values {
		pace.bytes += len(value)
	}
	return pace
}

// Bytes is what it held at first.
func (pace *Pace) Bytes() int { return pace.bytes }

// Runs counts a session's commands that may have changed rows.
type Runs struct{ count uint64 }

// Note comes with each Parse, Bind and Execute, since any of them may run users' code. A Bind gives its portal's Pace, if it has one.
func (r *Runs) Note(p *plan.Plan, bound *Pace) {
	switch p.Kind {
	case plan.Set, plan.Reset, plan.ResetAll, plan.Savepoint, plan.Release, plan.RollbackTo:
	default:
		r.count++
	}
	if bound != nil {
		bound.runs = r.count
	}
}

// Execute is Note for each run of a portal, whose pace may be nil. If the rows
// that it is about to give may have changed since they were locked, it returns their check.
func (r *Runs) Execute(p *plan.Plan, pace *Pace, maxRows uint32) (check func() error) {
	undisturbed := pace != nil && pace.runs == r.count
	if r.Note(p, nil); pace == nil {
		return nil
	}
	if undisturbed {
		pace.runs = r.count
	}
	count := len(pace.unread)
	if maxRows > 0 {
		count = min(count, int(maxRows))
	}
	next := pace.unread[:count]
	pace.unread = pace.unread[count:]
	if count == 0 || undisturbed {
		return nil
	}
	return func() error {
		pace.write.s.Act() // those rows now count as read
		_, changed, err := pace.write.sift(pace.check, next)
		if err == nil && len(changed) > 0 {
			return errChanged
		}
		return err
	}
}

// Ranks returns an array of so many numbers, from zero.
func Ranks(count int) []byte {
	all := make([][]byte, count)
	for i := range all {
		all[i] = strconv.AppendInt(nil, int64(i), 10)
	}
	return executor.ArrayOf(all)
}
