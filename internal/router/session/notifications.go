package session

import (
	"slices"

	"zoneproof/internal/router/pgmsg"
)

// mayNotify reports whether the client may be sent notifications: between transactions, and not before a round that another router may have run.
func (s *session) mayNotify() bool {
	return s.Channels.Listening() && !s.timeouts.begun && !s.skipping && !s.Tx.Explicit() && (s.carried == nil || s.carried.takeover == nil)
}

// runIdleCloses ends a listener's round that only closes things, which would leave it deaf until a Flush or a Sync that may never come.
func (s *session) runIdleCloses() {
	if len(s.commands) > 0 && s.mayNotify() && !slices.ContainsFunc(s.commands, func(c command) bool { return c.opensTransaction() }) {
		s.add(command{kind: pgmsg.Flush})
		s.run()
	}
}

// notify adds those that have come. If some are lost, that is the session's last word.
func (s *session) notify() {
	if lost := s.Channels.Deliver(&s.Out); lost != nil && s.terminated.CompareAndSwap(nil, lost) {
		s.client.StopReading()
	}
}

// notifyWhileIdle returns once the client has something to say, and reports whether the connection is still open.
func (s *session) notifyWhileIdle() (open bool) {
	for open = true; open && s.mayNotify() && s.client.AwaitInput(); {
		s.takeRound()
		if s.notify(); s.Channels.Unkept() {
			s.carried.rest()
		}
		open = s.Out.Flush()
		s.dropRound()
	}
	return open
}
