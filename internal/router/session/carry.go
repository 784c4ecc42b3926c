package session

import (
	"cmp"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/door/protocol"
	"zoneproof/internal/router/doorway"
	"zoneproof/internal/router/execute"
	"zoneproof/internal/router/frontend"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/resume"
	"zoneproof/internal/router/txn"
)

// carried is the connection of a session behind a door. It sends all output with a bookmark, from which
// another router could go on. Its hooks do nothing if it is nil.
type carried struct {
	countedClient
	s     *session
	lane  *doorway.Lane
	tx    *txn.Carried
	names *execute.Carried

	// state and consumed are those of the last bookmark.
	state    resume.State
	consumed uint64
	keeps    []protocol.Keep
	// rounds counts those that have begun since the last output.
	rounds int
	// lastKind is that of the last message read, and resting says that all have been answered.
	lastKind byte
	resting  bool
	err      error
	// takeover is set until the first round after one has begun.
	takeover *takeover
}

// carry does nothing for a client that has a connection of its own.
func (s *session) carry(client *frontend.Client, co *txn.Coordinator, exec *execute.Session) {
	if client.Lane != nil {
		s.carried = &carried{countedClient: countedClient{client}, s: s, lane: client.Lane, names: exec.Carry()}
		s.carried.tx, s.client = co.Carry(s.carried), s.carried
	}
}

// Read lets the door forget a long run of input, as that of a COPY.
func (c *carried) Read() (kind byte, body []byte, err error) {
	if c.Consumed()-c.consumed > maxRoundBytes && c.s.round != nil && c.takeover == nil {
		c.flush()
	}
	c.lastKind, body, err = c.Client.Read()
	return c.lastKind, body, err
}

// rest comes when all that was read has been answered.
func (c *carried) rest() {
	if c != nil {
		c.resting = true
		c.flush()
		c.resting = false
		c.s.Out.Broken = c.s.Out.Broken || c.lane.Yield()
	}
}

// ignore follows a message that gets no answer, for which the door would go on waiting.
func (c *carried) ignore() {
	if c != nil && c.takeover == nil { // or else the other router may have committed what follows
		c.rest()
	}
}

func (c *carried) flush() {
	if out := &c.s.Out; len(out.Buffer) == 0 && !out.Broken {
		c.Write(nil)
	}
	c.s.Out.Flush()
}

// Write is that of a [pgmsg.Peer], and sends at once.
func (c *carried) Write(output []byte) {
	var state resume.State
	if c.resting || len(c.s.commands) == 0 {
		state = c.tx.AtRest(c.names.Bound())
	} else {
		state = c.tx.InRound()
		state.Flags |= resume.OwesReady.If(c.owesReady(output))
	}
	state.Flags |= resume.Skipping.If(c.s.skipping)
	c.consumed, c.keeps, c.rounds = c.Consumed(), c.names.Keeps(c.tx.Keeps(c.keeps)), 0
	c.send(output, state)
}

// Flush is that of a [pgmsg.Peer].
func (c *carried) Flush() error { return c.err }

// owesReady reports whether the client will wait for a ReadyForQuery after some output, without sending another Sync.
func (c *carried) owesReady(output []byte) bool {
	switch last := c.s.commands[len(c.s.commands)-1].kind; {
	case last == endOfQuery, c.lastKind == pgmsg.Query, c.lastKind == pgmsg.FunctionCall:
		return true
	case last != pgmsg.Sync:
		return false
	}
	for m := range pgmsg.Messages(output) {
		if m.Kind() == pgmsg.CopyInResponse {
			return false
		}
	}
	return true
}

func (c *carried) send(output []byte, state resume.State) {
	s, bookmark := c.s, protocol.Bookmark{Cost: state.Cost(), Consumed: c.consumed, Awaited: state.Flags.Has(resume.Interrupted), Keeps: c.keeps}
	if c.takeover != nil { // only a FATAL error comes before the first round, whose fate is not known yet
		c.lane.Refuse(output, "it ended before its next statement")
	}
	if s.Locks.Held() || c.names.Pinned() {
		bookmark.Cost = protocol.Session
	}
	if state != c.state {
		c.state = state
		bookmark.State, _ = cbor.Marshal(&c.state) // its types always encode
	}
	c.err = cmp.Or(c.err, c.lane.Send(output, bookmark, c.resting && c.Buffered()))
	clear(c.keeps)
	c.keeps = c.keeps[:0]
}

// Amend is that of a [txn.Carrier].
func (c *carried) Amend(state resume.State) { c.send(nil, state) }

// Announce is that of a [txn.Carrier].
func (c *carried) Announce(state resume.State, tail []byte) {
	c.keeps = c.tx.Keeps(c.keeps)
	state.Flags |= resume.OwesReady.If(c.owesReady(nil))
	if tail != nil {
		c.addAnswer(&state, tail)
	}
	c.consumed = c.Consumed()
	c.send(nil, state)
}

// Await is that of a [txn.Carrier].
func (c *carried) Await() error {
	if cmp.Or(c.err, c.lane.Await()) != nil {
		return txn.ErrRouterLost
	}
	return nil
}

// Bookmarked is that of a [txn.Carrier].
func (c *carried) Bookmarked() (bookmarked, positioned time.Time) { return c.lane.Bookmarked() }

// refuse comes before the error of a session that could not start. It leaves the door's bookmark as it was.
func (c *carried) refuse(e *pgconn.PgError) {
	if c != nil {
		c.Redirect(e)
		c.s.Use(&c.s.work, c.countedClient)
	}
}
