package session

import (
	"sync"
	"time"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

const (
	// A longer pipeline runs in several rounds, in the same transaction.
	maxRoundBytes    = 1 << 20
	maxRoundCommands = 4096
	// A round that has grown past these is not used again.
	maxPooledBytes    = 256 << 10
	maxPooledCommands = 1024
)

// The commands that a simple query becomes. Other commands are the client's messages.
const (
	simpleStatement byte = iota + 1
	endOfQuery
)

// command is one thing that the client asked for.
type command struct {
	kind      byte
	body      []byte
	statement plan.Statement
	// err is what the command fails with when its turn comes.
	err error
}

func (c *command) endsTransaction() bool { return c.kind == msgSync || c.kind == endOfQuery }

// round is the memory of a session at work. It keeps the commands until they
// have run, so that they can run again if a stale catalog routed them.
type round struct {
	commands []command
	bodies   []byte
	// at is the command that is running.
	at int
	// stale is when the round first met a stale catalog, and retries how often.
	stale   time.Time
	retries int
	waiting waiting

	batch batch
	out   output

	statements    []plan.Statement
	params        plan.Params
	resultFormats []int16
}

var rounds = sync.Pool{New: func() any { return new(round) }}

func (s *session) takeRound() {
	s.round = rounds.Get().(*round)
	s.waiting = waiting{}
	s.out = output{client: s.client, buffer: s.out.buffer[:0]}
}

func (s *session) dropRound() {
	s.interrupt.unwatch()
	small := cap(s.commands) <= maxPooledCommands && max(cap(s.bodies), cap(s.out.buffer), cap(s.batch.local)) <= maxPooledBytes
	if small && len(s.commands) == 0 {
		s.out.client = nil
		rounds.Put(s.round)
	}
	s.round = nil
}

func (r *round) add(c command) { r.commands = append(r.commands, c) }

// keep makes a message's body last until the round has run. One that fills the
// round needs no copy, since nothing more is read before then.
func (r *round) keep(body []byte) []byte {
	if len(body) >= maxRoundBytes {
		return body
	}
	start := len(r.bodies)
	r.bodies = append(r.bodies, body...)
	return r.bodies[start:len(r.bodies):len(r.bodies)]
}

func (r *round) full() bool {
	return max(len(r.bodies), len(r.commands[len(r.commands)-1].body)) >= maxRoundBytes || len(r.commands) >= maxRoundCommands
}

// next is the kind of the command after the running one, or zero.
func (r *round) next() byte {
	if r.at+1 < len(r.commands) {
		return r.commands[r.at+1].kind
	}
	return 0
}

// run runs the round's commands, and leaves no batch behind.
func (s *session) run() {
	if len(s.commands) == 0 {
		return
	}
	for s.at = 0; s.at < len(s.commands) && !s.out.broken; s.at++ {
		c := &s.commands[s.at]
		if s.skipping && !c.endsTransaction() {
			continue
		}
		kind := c.kind
		err := s.dispatch(c)
		if err == nil && s.tx.dynamic.ran && (kind == msgExecute || kind == simpleStatement) {
			err = s.checkDynamic()
		}
		if err == nil && (s.at == len(s.commands)-1 || len(s.batch.local) > maxRoundBytes) {
			err = s.flush(wire.Stay)
		}
		if err != nil {
			s.recoverFrom(err)
		}
		s.out.spill()
	}
	s.batch.clear()
	clear(s.commands)
	clear(s.statements)
	clear(s.params.Values)
	s.commands, s.bodies, s.retries = s.commands[:0], s.bodies[:0], 0
}

func (s *session) dispatch(c *command) error {
	if c.err != nil {
		return c.err
	}
	if err := s.timeCommand(c); err != nil {
		return err
	}
	switch c.kind {
	case simpleStatement:
		return s.runSimple(&c.statement)
	case msgParse:
		return s.parse(c.body)
	case msgBind:
		return s.bind(c.body)
	case msgDescribe:
		return s.describe(c.body)
	case msgExecute:
		return s.execute(c.body)
	case msgClose:
		return s.close(c.body)
	case msgCopyData, msgCopyDone, msgCopyFail: // no COPY has taken it
		return nil
	case msgFlush:
		err := s.flush(wire.Stay)
		s.out.due = true
		return err
	}
	return s.sync(c.kind == endOfQuery)
}

// sync commits an implicit transaction, and tells the client that it is its turn.
func (s *session) sync(simple bool) error {
	var err error
	if s.tx.explicit {
		err = s.flush(wire.Stay)
	} else {
		err = s.commit()
	}
	if err != nil {
		if simple && s.tx.ending {
			s.out.retractTag() // PostgreSQL commits before it sends a query's last tag
		}
		return err
	}
	s.skipping = false
	s.interrupt.forgetCancel()
	s.ready()
	return nil
}

func (s *session) ready() {
	s.waiting, s.timeouts.ready = waiting{}, true
	s.reportParameters()
	s.out.message(msgReadyForQuery, s.tx.status())
	s.out.due = true
}

// recoverFrom deals with a command's error, and leaves s.at just before the
// command that should run next.
func (s *session) recoverFrom(err error) {
	if !isStale(err) && s.batch.pending() {
		// What the client sent earlier runs first, and its error comes first.
		if earlier := s.flush(wire.Stay); earlier != nil {
			err = earlier
		}
	}
	if stale, ok := asStale(err); ok {
		if err = s.awaitCatalog(stale); err == nil {
			s.at = stale.command - 1
			return
		}
	}
	s.batch.clear()
	e := s.blame(asPgError(err))
	if e == errTransactionTimeout {
		s.terminate(e)
		return
	}
	s.out.report(s.fail(e))
	s.out.due, s.skipping = true, true
	if s.commands[s.at].endsTransaction() {
		s.at--
	}
}
