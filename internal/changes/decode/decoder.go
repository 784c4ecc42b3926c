// Package decode makes the lines of the change stream: from a logical slot, and
// from the stored rows for a snapshot. The same WAL gives the same lines on every
// seat, wherever decoding starts (rule 14).
package decode

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/changes"
	"zoneproof/internal/link"
	"zoneproof/internal/postgres"
	"zoneproof/internal/socket"
	"zoneproof/internal/terse"
	"zoneproof/internal/wal"
)

const (
	// progressEvery paces the blocks that only say how far decoding has come.
	progressEvery = 100 * time.Millisecond
	// longestRest bounds the time for which a walsender that has slept through a flush goes unnoticed.
	longestRest = time.Second
)

// Connect opens a session, as postgres.Instance does.
type Connect func(ctx context.Context, role string, params map[string]string) (*pgconn.PgConn, error)

// replicating opens a walsender's session, which also runs SQL.
func (connect Connect) replicating(ctx context.Context) (*pgconn.PgConn, error) {
	params := maps.Clone(Settings)
	// With no timeout at all, a walsender looks for a reply after each message.
	params["replication"], params["wal_sender_timeout"] = "database", "24d"
	return connect(ctx, postgres.Superuser, params)
}

// Config says what to decode, and for whom.
type Config struct {
	Connect Connect
	WAL     WAL
	Shard   int
	// From is the tip to go on from. A standby must have replayed that far.
	From changes.Tip
	// TempDir is for the rows of a large transaction that must wait for its end.
	TempDir string
	// Durable is a position that a primary has confirmed (rule 15), and
	// AwaitDurable waits until it is past a given one.
	Durable      func() wal.LSN
	AwaitDurable func(context.Context, wal.LSN) error
	// Pace is how long lines may be gathered.
	Pace func() time.Duration
	// Emit takes each block, which is valid during the call.
	Emit func(changes.Block) error
	// Listeners may be nil if nothing notifies.
	Listeners Listeners
}

// Decoder reads postgres.Slot.
type Decoder struct {
	config   Config
	life     context.Context
	feed     *feed
	pid      uint32 // the walsender's
	footing  *footing
	mappings mappings
	translator

	durable wal.LSN
	// passed is how far the walsender has read, with no transaction still to send.
	passed    wal.LSN
	emitted   changes.Position
	emittedAt time.Time
}

// Open starts a walsender. Nothing else may move or replace the slot meanwhile. Like Run, it may end with ErrOmitted.
func Open(ctx context.Context, config Config) (*Decoder, error) {
	conn, err := config.Connect.replicating(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Conn().Close() }()
	start := config.From.Through.Resume()
	// A commit is decoded before queries see it, and a replica may have copied lines that it has yet to replay.
	if rows, err := query(ctx, conn, fmt.Sprintf(
		"SELECT FROM zoneproof.definitions HAVING coalesce(max(number), 0) < %d", config.From.Definitions)); err != nil || len(rows) > 0 {
		return nil, errors.Join(fmt.Errorf("definition %d of the tables cannot be read yet", config.From.Definitions), err)
	}
	d := &Decoder{config: config, life: ctx, pid: conn.PID(), emitted: config.From.Through}
	d.translator = translator{
		lines: newLines(config.Shard, config.From, d.emit), defined: config.From.Definitions, tenure: config.From.Tenure,
		relations: map[uint32]*relation{}, tempDir: config.TempDir,
	}
	if d.definitions, err = loadDefinitions(ctx, conn, d.defined); err != nil {
		return nil, err
	}
	if d.footing, err = seekFooting(ctx, conn, start); err != nil {
		return nil, err
	}
	var end wal.LSN
	if err := scanRow(ctx, conn, "SELECT "+walEndSQL, &end); err != nil {
		return nil, err
	}
	if err := conn.SyncConn(ctx); err != nil { // or pgconn may still be reading
		return nil, err
	}
	if h := config.WAL.findHazard(ctx, d.footing, end); h != nil {
		// If an earlier transaction fails, the walsender will stop at that one.
		err := d.passHazard(ctx, h)
		if e, ok := errors.AsType[*pgconn.PgError](err); !ok || !recurs(e) {
			d.closeHeld()
			return nil, err
		}
	}
	command, _ := startAt(start).Encode(nil)
	if _, err := conn.Conn().Write(command); err != nil {
		return nil, err
	}
	d.feed, err = newFeed(conn.Conn().(*socket.Conn).Conn.(syscall.Conn))
	return d, err
}

// Confirm lets the slot advance. Any goroutine may call it.
func (d *Decoder) Confirm(lsn wal.LSN) error {
	message, _ := confirmation(lsn, false).Encode(nil)
	return d.feed.send(message)
}

// Run decodes until an error, and ends the walsender as soon as ctx ends.
func (d *Decoder) Run(ctx context.Context) error {
	defer link.CloseWith(ctx, d.feed)()
	defer d.closeHeld()
	for {
		pace, listened := d.config.Pace(), d.listened()
		arrived, err := d.feed.fill(terse.Choose(listened, min(pace, listenedPause), pace))
		for kind, body, ok := d.feed.next(); ok && err == nil; kind, body, ok = d.feed.next() {
			err = d.take(ctx, kind, body, pace)
		}
		if err == nil && listened {
			err = d.tell(d.notifications.ended)
		}
		if err == nil && !arrived {
			err = d.rest()
		}
		if err != nil {
			return err
		}
	}
}

func (d *Decoder) closeHeld() {
	for _, h := range d.held {
		h.close()
	}
}

func (d *Decoder) take(ctx context.Context, kind byte, body []byte, pace time.Duration) error {
	if kind == 'd' {
		return d.takeData(ctx, body, pace)
	}
	if kind != 'E' && kind != 'N' {
		return nil
	}
	var report pgproto3.ErrorResponse
	if err := report.Decode(body); err != nil {
		return err
	}
	if kind == 'N' {
		return d.footing.hear((*pgproto3.NoticeResponse)(&report))
	}
	return d.fail(ctx, pgconn.ErrorResponseToPgError(&report))
}

func (d *Decoder) takeData(ctx context.Context, body []byte, pace time.Duration) error {
	if err := d.footing.admit(body); err != nil {
		return err
	}
	const payloadAt = 25
	switch passed, keepalive := asKeepalive(body); {
	case keepalive && !d.inTransaction():
		d.passed = passed
		return d.flushIfOlder(pace)
	case len(body) <= payloadAt || body[0] != 'w':
		return nil
	}
	defined := d.defined
	if err := d.takeMessage(ctx, body[payloadAt:], pace); err != nil || d.defined == defined {
		return err
	}
	return d.mappings.require(ctx, d.config, d.xid, (&cursor{rest: body[1:]}).lsn())
}

// takeMessage takes one of pgoutput's.
func (d *Decoder) takeMessage(ctx context.Context, message []byte, pace time.Duration) error {
	if err := d.translate(message); err != nil {
		return err
	}
	if err := d.tellIfMany(); err != nil {
		return err
	}
	if !d.inTransaction() {
		return d.flushIfOlder(pace)
	}
	return d.awaitCommit(ctx)
}

// awaitCommit returns once the transaction at hand is durable.
func (d *Decoder) awaitCommit(ctx context.Context) error {
	if d.at.Commit < d.durable {
		return nil
	}
	if d.durable = d.config.Durable(); d.at.Commit < d.durable {
		return nil
	}
	// The transaction has only just begun, and must wait.
	if err := d.flushIfOlder(0); err != nil {
		return err
	}
	return d.config.AwaitDurable(ctx, d.at.Commit)
}

// rest hands over all that it can, and waits for the walsender.
//
// A walsender misses a flush that comes between its last look and its sleep, and sleeps until the next.
// So one that is silent while it is behind is sent a status, which wakes it and confirms nothing.
func (d *Decoder) rest() error {
	timeout := longestRest
	if !d.inTransaction() {
		if err := d.flushIfOlder(0); err != nil {
			return err
		}
		if d.emitted.Resume() < d.passed {
			timeout = progressEvery
		}
	}
	err := d.feed.wait(timeout)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	if !d.inTransaction() && d.passed < d.config.Durable() {
		_ = d.Confirm(0) // either it has statuses to read already, or the next read fails too
	}
	return nil
}

// flushIfOlder emits a block if the last one is older than the pace. No line of
// an unfinished transaction may be waiting.
func (d *Decoder) flushIfOlder(pace time.Duration) error {
	if d.empty() {
		pace = progressEvery
	}
	if time.Since(d.emittedAt) < pace {
		return nil
	}
	// Past the durable position, another primary may yet commit something else.
	if reached := min(d.passed, d.config.Durable()); reached > d.tip.Through.Resume() {
		d.tip.Through = changes.Reached(reached)
	}
	if d.tip.Through == d.emitted {
		return nil
	}
	return d.flush()
}

func (d *Decoder) emit(block changes.Block) error {
	if err := d.tell(d.notifications.ended); err != nil {
		return err
	}
	d.emitted, d.emittedAt = block.Tip().Through, time.Now()
	return d.config.Emit(block)
}
