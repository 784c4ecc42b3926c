package copying

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/copyrows"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/reference"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

const (
	// A COPY of up to smallCopyBytes is held until its end. It then waits out a
	// failover like any statement, and holds no backend while its client is slow.
	smallCopyBytes = 1 << 20
	// A shard is sent its rows once it has sendBytes, and every sendInterval while data
	// comes, so that it doesn't take the transaction for idle.
	sendBytes    = 64 << 10
	sendInterval = 500 * time.Millisecond
)

// copyIn is a COPY FROM STDIN. Each shard that gets rows runs the client's statement once.
type copyIn struct {
	s     *executor.Env
	plan  *plan.Plan
	place *txn.Place
	bind  wire.Step
	// drawn is set once the router has drawn values for its rows.
	drawn *wire.Drawn

	dealer *copyrows.Dealer
	// dealing says that a row has had its shard chosen, and unsteady is why steps could not be kept out before that.
	dealing  bool
	unsteady error
	// serials is set while rows wait for the values of sequences, and unread is then the rest of a large message.
	serials *copySerials
	unread  []byte
	// computed is for the values of those rows.
	computed executor.Holding
	// held is set if all the data has been read beforehand.
	held *heldCopy
	// shares are those of the shards that have started, in that order.
	shares   []*copyShare
	received int
	sent     time.Time
	// quietLevel is the client's client_min_messages while the shards have another.
	quietLevel string
	// paused says that all shards have stored their rows, and have yet to fire their triggers.
	paused bool
	// malformed says that the data could not be split to its end.
	malformed bool
	// failure is the error for the client, and line the client's line that it is about, or zero.
	failure error
	line    uint64
}

// From runs a COPY FROM STDIN.
func From(s *executor.Env, p *plan.Plan, at *txn.Place, steps []wire.Step) error {
	at.Flags &^= wire.NoSnapshot
	c := &copyIn{s: s, plan: p, place: at, bind: wire.Step{Op: wire.Bind, SQL: steps[0].SQL, Values: pgmsg.BindValues(nil, nil), Flags: at.Flags}}
	// Which shards must run it for real is not known until rows come.
	invitation, err := s.Co.ProbeCopy(at.Catalog, c.bind)
	if err != nil {
		return err
	}
	if c.dealer, err = c.newDealer((&pgmsg.Fields{Rest: invitation.Body()[1:]}).Count()); err != nil {
		return err
	}
	defer c.dealer.Release()
	defer c.computed.Free()
	if err := c.prependTimes(); err != nil {
		return err
	}
	if err := c.generateKeys(); err != nil {
		return err
	}
	if err := c.awaitSerials(); err != nil {
		return err
	}
	if err := c.hearNotices(); err != nil {
		return err
	}
	s.Out.Pass(invitation)
	s.Out.Flush()
	s.Progressed()

	if err := c.transfer(); txn.IsStale(err) { // the data can't be read again
		return txn.TooLate(err)
	} else if err != nil {
		return err
	}
	if err := c.restoreNotices(); err != nil {
		return err
	}
	if err := reference.Update(s, p); err != nil {
		return err
	}
	return c.complete()
}

// newDealer reads the rows of an unsharded table only if the transaction may use another shard's clock.
func (c *copyIn) newDealer(columns int) (*copyrows.Dealer, error) {
	s, spec, owners := c.s, c.plan.Copy(), c.place.Basis.Map
	if owners.Shards() == 1 || spec.Table == nil && (!s.Tx.InBlock() || c.plan.Into == nil) {
		return copyrows.NewPassThrough(), nil
	}
	names, timed, err := Columns(c.s, c.plan.Into, c.plan.Copy().Columns)
	if spec.Format.Binary {
		timed = nil
	}
	var dealer *copyrows.Dealer
	switch {
	case spec.Table != nil:
		key := copyrows.Key{Column: slices.Index(names, spec.Table.Key), Columns: columns, Shard: c.dealKey}
		dealer = copyrows.NewDealer(spec.Format, key, owners.Shards(), s.AnyShard()%owners.Shards())
	case timed == nil:
		return copyrows.NewPassThrough(), err
	default:
		dealer = copyrows.NewDealer(spec.Format, copyrows.Key{Columns: columns, Shard: func([]byte) (int, bool) { return 0, true }}, 1, 0)
	}
	if timed != nil {
		dealer.Watch(spec.Format, timed, plan.HasTimeWord, c.takeClock)
	}
	return dealer, err
}

// transfer runs the COPY on its shards, and leaves no request outstanding.
func (c *copyIn) transfer() error {
	var err error
	if c.drawsBeforehand() {
		err = c.serials.hold()
		defer c.held.close()
	}
	if err == nil {
		err = c.receive()
	}
	if err == nil {
		err = c.pauseTriggers()
	}
	if c.malformed = errors.Is(err, copyrows.ErrMalformed); err != nil && !c.malformed && !errors.Is(err, errShareEnded) {
		c.fail(err, 0)
	}
	switch c.finish(err != nil); {
	case c.failure != nil:
		return c.failure
	case c.malformed:
		return c.atLine(pgmsg.NewError("22P04", "%s", c.dealer.Complaint))
	}
	return err
}

// receive deals the client's data, and sends it to the shards once there is too much to hold.
func (c *copyIn) receive() error {
	for {
		data, err := c.read()
		c.s.Co.NoteInput()
		over := errors.Is(err, io.EOF)
		if over {
			err = c.explain(c.dealer.Close()) // which may deal a last row that only an upload can carry
		} else if err == nil {
			err = c.explain(c.dealer.Deal(data))
		}
		c.received += len(data)
		// After malformed data the shards still get their rows, which must fit the statement that they run.
		if c.serials != nil && (err == nil || errors.Is(err, copyrows.ErrMalformed) && c.serials.settled) {
			if err == nil && !over && !c.serials.due() {
				continue
			}
			if failure := c.serials.give(over); failure != nil {
				return failure
			}
		}
		if err == nil && c.received > smallCopyBytes {
			err = c.sendDue()
		}
		if err != nil || over {
			return err
		}
	}
}

func (c *copyIn) read() ([]byte, error) {
	if c.held != nil {
		return c.held.read()
	}
	return c.readClient()
}

// readClient bounds the rows that may wait for serials, whatever the size of the client's messages.
func (c *copyIn) readClient() (data []byte, err error) {
	if data, c.unread = c.unread, nil; data == nil {
		data, err = c.s.Client.ReadCopyData()
	}
	if c.serials != nil && len(data) > smallCopyBytes {
		data, c.unread = data[:smallCopyBytes], data[smallCopyBytes:]
	}
	return data, err
}

func (c *copyIn) explain(err error) error {
	if errors.Is(err, copyrows.ErrTooLarge) {
		return c.atLine(pgmsg.PastLimit("bytes in a row of COPY", copyrows.MaxRowBytes, "Check the data for a quote that is never closed."))
	}
	if errors.Is(err, copyrows.ErrNoRoom) {
		return pgmsg.NewError("40001", "%s", err)
	}
	return err
}

func (c *copyIn) atLine(e *pgconn.PgError) error {
	e.Where = fmt.Sprintf("COPY %s, line %d", c.plan.Into[len(c.plan.Into)-1], c.dealer.Line())
	return e
}
