package session

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/copyrows"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

const (
	// A COPY of up to smallCopyBytes is held until its end. It then waits out a
	// failover like any statement, and holds no backend while its client is slow.
	smallCopyBytes = 1 << 20
	// A shard is fed once it has feedBytes, and every feedInterval while data
	// comes, so that it doesn't take the transaction for idle.
	feedBytes    = 64 << 10
	feedInterval = 500 * time.Millisecond

	probeSavepoint = "zoneproof_copy"
)

// copyIn is a COPY FROM STDIN. Each shard that gets rows runs the client's statement once.
type copyIn struct {
	s     *session
	plan  *plan.Plan
	place *place
	bind  wire.Step

	dealer *copyrows.Dealer
	// shares are those of the shards that have started, in that order.
	shares   []*copyShare
	received int
	fed      time.Time
	// malformed says that the data could not be split to its end.
	malformed bool
	// failure is the error for the client, and line the client's line that it is about, or zero.
	failure error
	line    uint64
}

func (s *session) copyIn(p *plan.Plan, at *place, sql string) error {
	at.flags &^= wire.NoSnapshot
	c := &copyIn{s: s, plan: p, place: at, bind: wire.Step{Op: wire.Bind, SQL: sql, Values: bindValues(nil, nil), Flags: at.flags}}
	invitation, err := c.probe()
	if err != nil {
		return err
	}
	if c.dealer, err = c.newDealer((&fields{rest: invitation.body()[1:]}).count()); err != nil {
		return err
	}
	if err := c.prependTimes(); err != nil {
		return err
	}
	c.generateKeys()
	s.out.pass(invitation)
	s.out.flush()
	s.retries = 0

	if err := c.transfer(); isStale(err) { // the data can't be read again
		return errSchemaChanged
	} else if err != nil {
		return err
	}
	return c.complete()
}

// probe has a shard check the statement with no data and no effect, and returns its
// CopyInResponse. Which shards must run it for real is not known until rows come.
func (c *copyIn) probe() (message, error) {
	p, err := c.s.informant(c.plan)
	if err != nil {
		return nil, err
	}
	steps, end := []wire.Step{c.bind, {Op: wire.Copy}}, wire.Rollback
	if p.stream != nil {
		steps, end = slices.Insert(steps, 0, quietStep("SAVEPOINT "+probeSavepoint)), wire.Stay
	}
	var output answers
	x := c.s.newExchange(p, steps, end, &output)
	x.request.Catalog = c.place.catalog.Version
	if err = x.run(); end == wire.Stay && x.done > x.owed {
		p.owed = append(p.owed, quietStep("ROLLBACK TO "+probeSavepoint), quietStep("RELEASE "+probeSavepoint))
	}
	i := slices.IndexFunc(output, func(m message) bool { return m.kind() == msgCopyInResponse })
	if e, _ := errors.AsType[*pgconn.PgError](err); i < 0 || err != nil && (e == nil || e.Code == codeCanceled) {
		return nil, err
	}
	return output[i], nil // an error after it is about the lack of data
}

// newDealer reads the rows of an unsharded table only if the transaction may use another shard's clock.
func (c *copyIn) newDealer(columns int) (*copyrows.Dealer, error) {
	s, spec, topology := c.s, c.plan.Copy(), c.s.fleet.Topology()
	if len(topology.Shards) == 1 || spec.Table == nil && (!s.tx.inBlock() || c.plan.Into == nil) {
		return copyrows.NewPassThrough(), nil
	}
	names, timed, err := c.copiedColumns()
	if spec.Format.Binary {
		timed = nil
	}
	var dealer *copyrows.Dealer
	switch {
	case spec.Table != nil:
		key := copyrows.Key{
			Column: slices.Index(names, spec.Table.Key), Columns: columns,
			Shard: func(value []byte) (int, bool) { return spec.ShardOf(topology, value) },
		}
		dealer = copyrows.NewDealer(spec.Format, key, len(topology.Shards), s.anyShard())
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

// lookUp queries the system catalogs as the transaction sees them.
func (s *session) lookUp(about *plan.Plan, sql string) ([][][]byte, error) {
	p, err := s.informant(about)
	if err != nil {
		return nil, err
	}
	output, err := s.query(p, sql)
	return output.rows(), err
}

// transfer runs the COPY on its shards, and leaves no request outstanding.
func (c *copyIn) transfer() error {
	err := c.receive()
	if c.malformed = errors.Is(err, copyrows.ErrMalformed); err != nil && !c.malformed && !errors.Is(err, errShareEnded) {
		c.fail(err, 0)
	}
	switch c.finish(err != nil); {
	case c.failure != nil:
		return c.failure
	case c.malformed:
		return c.atLine(newError("22P04", "%s", c.dealer.Complaint))
	}
	return err
}

// receive deals the client's data, and feeds the shards once there is too much to hold.
func (c *copyIn) receive() error {
	for {
		data, err := c.s.readCopyData()
		if errors.Is(err, errCopyDone) {
			return c.explain(c.dealer.Close())
		}
		if err == nil {
			err = c.explain(c.dealer.Deal(data))
		}
		if c.received += len(data); err == nil && c.received > smallCopyBytes {
			err = c.feed()
		}
		if err != nil {
			return err
		}
	}
}

func (c *copyIn) explain(err error) error {
	if errors.Is(err, copyrows.ErrTooLarge) {
		return c.atLine(pastLimit("bytes in a row of COPY", copyrows.MaxRowBytes, "Check the data for a quote that is never closed."))
	}
	return err
}

func (c *copyIn) atLine(e *pgconn.PgError) error {
	e.Where = fmt.Sprintf("COPY %s, line %d", c.plan.Into[len(c.plan.Into)-1], c.dealer.Line())
	return e
}

var errCopyDone = errors.New("the client has sent all its data")

// readCopyData returns data that is valid until the next call, or errCopyDone.
func (s *session) readCopyData() ([]byte, error) {
	for {
		kind, body, err := s.nextInCopy()
		if _, skipped := errors.AsType[*pgconn.PgError](err); err != nil && !skipped {
			s.out.broken = true
			return nil, errClientGone
		}
		if err == nil {
			err = context.Cause(s.interrupt.ctx)
		}
		switch {
		case err != nil:
			return nil, err
		case kind == msgCopyData:
			return body, nil
		case kind == msgCopyDone:
			return nil, errCopyDone
		case kind == msgCopyFail:
			return nil, newError(codeCanceled, "COPY from stdin failed: %s", (&fields{rest: body}).text())
		case kind != msgSync && kind != msgFlush: // which drivers send before they know that it is a COPY
			s.out.report(&pgconn.PgError{Severity: "FATAL", Code: codeProtocol, Message: fmt.Sprintf("unexpected message type 0x%02X during COPY from stdin", kind)})
			s.out.flush()
			s.out.broken = true
			return nil, errClientGone
		}
	}
}

// nextInCopy starts with the messages that followed an Execute in its round.
func (s *session) nextInCopy() (kind byte, body []byte, err error) {
	if s.commands[s.at].kind == simpleStatement || s.next() == 0 {
		return s.client.Read()
	}
	next := s.commands[s.at+1]
	s.commands = slices.Delete(s.commands, s.at+1, s.at+2)
	return next.kind, next.body, next.err
}
