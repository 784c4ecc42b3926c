package session

import (
	"sync"

	"zoneproof/internal/router/execute"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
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

func (c *command) endsTransaction() bool { return c.kind == pgmsg.Sync || c.kind == endOfQuery }

func (c *command) opensTransaction() bool {
	switch c.kind {
	case pgmsg.Close, pgmsg.Flush, pgmsg.CopyData, pgmsg.CopyDone, pgmsg.CopyFail:
		return false
	}
	return true
}

// round is the memory of a session at work. It keeps the commands until they
// have run, so that they can run again if a stale catalog routed them.
type round struct {
	commands []command
	bodies   []byte
	// text is a simple query, and statements its parts.
	text       string
	statements []plan.Statement
	// namesStart says that those are several, and that they or the database name statement_timestamp.
	namesStart bool
	lone       loneStatement
	// inSeries is the first command at which an overlap may begin.
	inSeries int

	work    txn.Work
	scratch execute.Scratch
}

var rounds = sync.Pool{New: func() any { return new(round) }}

func (s *session) takeRound() {
	s.round = rounds.Get().(*round)
	s.Use(&s.work, s.client)
	s.exec.Use(&s.scratch)
}

func (s *session) dropRound() {
	s.Interrupt.Unwatch()
	small := cap(s.commands) <= maxPooledCommands && max(cap(s.bodies), s.Bytes()) <= maxPooledBytes
	if small && len(s.commands) == 0 {
		defer rounds.Put(s.round)
	}
	s.Release()
	s.round = nil
	s.exec.Use(nil)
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
func (s *session) next() byte {
	if s.Command()+1 < len(s.commands) {
		return s.commands[s.Command()+1].kind
	}
	return 0
}

// SyncsNext reports whether the next command would end an implicit transaction.
func (s *session) SyncsNext() bool { return s.next() == pgmsg.Sync || s.next() == endOfQuery }

// run runs the round's commands, and leaves no batch behind.
func (s *session) run() {
	if len(s.commands) == 0 {
		return
	}
	s.carried.begin()
	s.lone, s.inSeries = loneStatement{}, 0
	for s.FirstCommand(); s.Command() < len(s.commands) && !s.Out.Broken; s.NextCommand() {
		c := &s.commands[s.Command()]
		if s.skipping && !c.endsTransaction() {
			continue
		}
		kind := c.kind
		s.noteStatement(c)
		err := s.dispatch(c)
		if err == nil && s.Tx.Dynamic.Ran() && (kind == pgmsg.Execute || kind == simpleStatement) {
			err = s.followDynamic()
		}
		startEnds := s.Tx.Clock.SharesStart() && s.co.StartEnds()
		if err == nil && (s.Command() == len(s.commands)-1 || s.PipelineFull() || startEnds) {
			err = s.co.Flush()
		}
		if err = s.FirstError(err); err != nil {
			s.recoverFrom(err)
		} else if startEnds {
			s.Tx.ForgetStart()
		}
		s.Out.Spill()
	}
	s.DropPipeline()
	clear(s.commands)
	clear(s.statements)
	s.scratch.Clear()
	s.Progressed()
	s.commands, s.bodies, s.text = s.commands[:0], s.bodies[:0], ""
}

func (s *session) followDynamic() error {
	if ranDDL, err := s.co.CheckDynamic(); err != nil || !ranDDL {
		return err
	}
	return s.exec.RepeatDDL()
}

func (s *session) dispatch(c *command) error {
	if cause := s.terminated.Load(); cause != nil {
		return cause
	}
	if c.err != nil {
		return c.err
	}
	if err := s.timeCommand(c); err != nil {
		return err
	}
	if ran, err := s.runOverlapped(c); ran || err != nil {
		return err
	}
	switch c.kind {
	case simpleStatement:
		return s.query(&c.statement)
	case pgmsg.Parse:
		return s.parse(c.body)
	case pgmsg.Bind:
		if err := s.co.NextBind(); err != nil {
			return err
		}
		return s.bind(c.body)
	case pgmsg.Describe:
		return s.describe(c.body)
	case pgmsg.Execute:
		return s.execute(c.body)
	case pgmsg.Close:
		return s.close(c.body)
	case pgmsg.CopyData, pgmsg.CopyDone, pgmsg.CopyFail: // no COPY has taken it
		return nil
	case pgmsg.Flush:
		err := s.co.Flush()
		s.Out.Due = true
		if err == nil {
			s.carried.rest()
		}
		return err
	}
	return s.sync(c.kind == endOfQuery)
}

// sync commits an implicit transaction, and tells the client that it is its turn.
func (s *session) sync(simple bool) error {
	var err error
	if s.Tx.Explicit() {
		err = s.co.Flush()
	} else {
		err = s.co.Commit()
	}
	if err != nil {
		if simple && s.co.Ending() {
			s.Out.RetractTag() // PostgreSQL commits before it sends a query's last tag
		}
		return err
	}
	s.skipping = false
	s.co.EndMessage()
	s.Interrupt.ForgetCancel()
	s.ready()
	return nil
}

func (s *session) ready() {
	s.timeouts.ready, s.timeouts.begun = true, false
	s.Rest()
	s.ResetWait()
	s.settings.Report()
	if s.mayNotify() {
		s.notify()
	}
	s.Out.Message(pgmsg.ReadyForQuery, s.Tx.Status())
	s.Out.Due = true
	s.carried.rest()
}

// recoverFrom deals with a command's error, and chooses the command that runs next.
func (s *session) recoverFrom(err error) {
	if !txn.IsStale(err) && s.Pipelining() {
		// What the client sent earlier runs first, and its error comes first.
		if earlier := s.co.Flush(); earlier != nil {
			err = s.FirstError(earlier)
		}
	}
	if stale, ok := txn.AsStale(err); ok {
		if err = s.co.AwaitCatalog(stale); err == nil {
			s.ResumeAt(stale.Command)
			return
		}
	}
	s.DropPipeline()
	if s.Repeating() {
		err = pgmsg.ErrResultLost
	}
	e := s.blame(pgmsg.AsPgError(err))
	if s.terminated.Load() != nil && e.Code != pgmsg.CodeUnknownOutcome {
		s.Out.Flush()
		s.Out.Broken = true // see sayIfTerminated
		return
	}
	if e == errTransactionTimeout {
		s.Out.Terminate(e)
		return
	}
	again := s.mayRepeat(err)
	if e = s.co.Fail(s.ExplainShare(e)); again && e.Code == pgmsg.CodeRetry && s.repeat() {
		return
	}
	s.Out.Report(e)
	s.Out.Due, s.skipping = true, true
	if s.commands[s.Command()].endsTransaction() {
		s.ResumeAt(s.Command())
	}
}
