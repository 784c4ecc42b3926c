package session

import (
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/txn"
)

// DDL needs every shard at once, and on a large cluster some shard is often failing over. So if DDL is all of its
// transaction, and the client has none of its output, the session does what 40001 would tell the client to do.

const mostRepeats = 8

// loneStatement is the latest statement of a round, from its Bind on.
type loneStatement struct {
	beginning       txn.Beginning
	command, output int
	repeats         int
	// timeout covers all its runs.
	timeout txn.Deadline
}

// noteStatement comes before each command.
func (s *session) noteStatement(c *command) {
	l := &s.lone
	if c.kind != simpleStatement && c.kind != pgmsg.Bind {
		return
	}
	if l.repeats == 0 || l.command != s.Command() {
		l.repeats, l.timeout = 0, txn.After(s.Settings().Timeouts.Statement, pgmsg.ErrStatementTimeout)
	}
	l.beginning, l.command, l.output = s.Beginning(), s.Command(), s.Out.Position()
}

// mayRepeat comes before an error ends the transaction.
func (s *session) mayRepeat(err error) bool {
	l := &s.lone
	return s.LostItsDDL(l.beginning, err) && s.MayRunAgain(l.command) && l.repeats < mostRepeats && s.Settings().Timeouts.Transaction == 0 && s.runsAlone(l.command)
}

// runsAlone reports whether the commands from one on run one statement, and then end its transaction.
func (s *session) runsAlone(first int) bool {
	rest := s.commands[first+1:]
	if s.commands[first].kind == pgmsg.Bind {
		for len(rest) > 0 && rest[0].kind == pgmsg.Describe {
			rest = rest[1:]
		}
		portal := pgmsg.Fields{Rest: s.commands[first].body}
		if len(rest) == 0 || !rest[0].runs(string(portal.Text())) {
			return false
		}
		rest = rest[1:]
	}
	return len(rest) > 0 && rest[0].endsTransaction()
}

func (c *command) runs(portal string) bool {
	does, _ := c.executes(portal)
	return does
}

// repeat follows the end of that transaction. It reports whether the statement runs next.
func (s *session) repeat() bool {
	l := &s.lone
	if !s.Out.Rewind(l.output) {
		return false
	}
	l.repeats++
	s.timeouts.statement, s.timeouts.running = l.timeout, l.timeout.Cause != nil
	s.ResumeAt(l.command)
	return true
}
