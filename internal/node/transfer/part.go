package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/holds"
	"zoneproof/internal/owners"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/stop"
	"zoneproof/internal/wire"
)

// stage is how far a part has got.
type stage int

const (
	unbegun stage = iota
	begun
	copying
	draining
	held
	deleting
	prepared
)

// part is one shard's share of a step, until it is prepared.
type part struct {
	name string
	move *wire.Move
	// life ends with the part, and then has it closed. So a hold is never lifted during a call, such as the one that prepares.
	life context.Context
	end  context.CancelCauseFunc
	// idle ends a part that its router has forgotten.
	idle *time.Timer

	mu    sync.Mutex
	stage stage
	conn  *pgconn.PgConn
	*session
	// xid is that of its transaction.
	xid   string
	slice owners.Range
	giver *giver
	taker *taker
	holds []*holds.Hold
	// late ends a part whose holds have lasted for too long.
	late *time.Timer
}

// answer makes one call. The order of the calls is the router's to keep, but for what rule 30 needs.
func (p *part) answer(d *Desk, node Node, call *wire.MoveCall) (answer wire.Moved, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle.Reset(idlePatience)
	switch op := call.Op; {
	case p.life.Err() != nil:
		err = errNoPart
	case op == wire.BeginPart && p.stage == unbegun:
		answer.Begun, err = p.begin(node, call.Rows)
	case op == wire.HandOver && p.stage == begun:
		err = p.handOver(d, node, call)
	case op == wire.TakeRows && p.giver != nil:
		answer.Data, err = p.giver.take()
		answer.Rows = p.giver.deleted
	case op == wire.PutRows && p.taker != nil:
		answer.Entries, err = p.taker.put(p.life, call.Data)
		answer.Rows = p.taker.kept
	case op == wire.HoldNewcomers && p.stage == copying:
		p.drain(d, call.Patience)
	case op == wire.HoldSlice && p.stage == draining:
		answer.Outlasted, err = p.hold(d, call.Patience)
	case op == wire.LiftHold && (p.stage == copying || p.stage == held):
		p.lift()
	case op == wire.DeleteRows && p.stage == held && p.giver != nil:
		p.stage = deleting
		p.giver.start(p.life, p.giver.deleteRows)
	case op == wire.PreparePart && (p.stage == deleting || p.stage == held && p.taker != nil):
		return p.prepare(node, call)
	default:
		err = fmt.Errorf("call %d came at stage %d of a step", op, p.stage)
	}
	if err != nil && p.life.Err() != nil {
		err = context.Cause(p.life)
	}
	return answer, err
}

func (p *part) begin(node Node, rows int) (_ *wire.Begun, err error) {
	p.stage = begun
	p.conn, err = connect(p.life, node, p.end)
	if err != nil {
		return nil, err
	}
	p.session, err = begin(p.life, p.conn)
	if err != nil {
		return nil, err
	}
	facts, err := p.first(p.life, `LOCK zoneproof.holdings IN EXCLUSIVE MODE; SELECT json_build_object(
		'Sequences', ARRAY(SELECT relid::regclass FROM zoneproof.interleaved),
		'Lost', ARRAY(SELECT id FROM zoneproof.global_indexes WHERE EXISTS (SELECT FROM zoneproof.entries WHERE index = id AND hash = '' OFFSET 0)))`)
	if err != nil {
		return nil, err
	}
	known, err := schema.ReadMap(p.life, p.conn)
	if err != nil {
		return nil, err
	}
	answer := &wire.Begun{Holdings: known.Holdings(), Layout: p.layout}
	if node.Shard() != p.move.From {
		return answer, nil
	}
	if err := json.Unmarshal([]byte(facts[0]), answer); err != nil {
		return nil, err
	}
	return answer, p.chooseSlice(p.life, p.move, known.Ranges(p.move.From), rows, answer)
}

// handOver changes the map before any row, as the target's guards and both change streams need.
func (p *part) handOver(d *Desk, node Node, call *wire.MoveCall) error {
	p.stage, p.slice = copying, call.Slice
	if !p.move.EndWriters && !p.watch(d) {
		return errLongWriter
	}
	known, err := json.Marshal(call.Holdings)
	if err != nil {
		return err
	}
	if err := p.write(p.life, fmt.Sprintf("SELECT zoneproof.hand_over(%s, %d, %d, %d, %d)", pgsql.Literal(string(known)), p.slice.First, p.slice.Last, p.move.From, p.move.To)); err != nil {
		return err
	}
	facts, err := p.first(p.life, "SELECT xid(pg_snapshot_xmin(pg_current_snapshot())), pg_sequence_last_value('zoneproof.entry_floor'), pg_current_xact_id()")
	switch {
	case err != nil:
	case node.Shard() == p.move.From:
		p.xid = facts[2]
		// Each seat then shows that the step may have followed, whatever a vouch loses (rule 35).
		if err := node.AwaitAllSeats(p.life); err != nil {
			return err
		}
		p.giver = &giver{session: p.session, slice: p.slice, horizon: facts[0]}
		p.giver.start(p.life, p.giver.copyRows)
	default:
		p.taker = newTaker(p.session, p.slice)
		p.taker.floor = wire.Date(integer(facts[1]))
	}
	return err
}

// watch reports whether the slice's present writers end soon. So a long one costs no copy, and no hold.
func (p *part) watch(d *Desk) bool {
	watch := d.Rows.Begin(p.slice, holds.Nobody)
	defer watch.Lift()
	chans.SleepUnless(p.life, watchPatience, watch.Outlasted())
	return chans.Closed(watch.Outlasted())
}

func (p *part) drain(d *Desk, patience time.Duration) {
	p.stage, p.late = draining, time.AfterFunc(p.move.MaxHold, func() { p.end(errLate) })
	p.holds = append(p.holds, d.Rows.Begin(p.slice, holds.Newcomers))
	chans.SleepUnless(p.life, patience, p.holds[0].Outlasted())
}

// hold keeps nothing held unless the slice has lost its writers in time.
func (p *part) hold(d *Desk, patience time.Duration) (outlasted bool, err error) {
	patient, cancel := context.WithTimeout(p.life, patience)
	defer cancel()
	for _, writers := range []*holds.Holds{&d.Rows, &d.Entries} { // in this order, since a writer of rows may need an entry
		hold := writers.Begin(p.slice, holds.Everybody)
		p.holds = append(p.holds, hold)
		if p.move.EndWriters {
			hold.EndOlder()
		}
		chans.Await(patient, hold.Outlasted())
	}
	// Some of those writers may now be prepared, and their names don't tell their hashes.
	older, err := schema.ListPrepared(p.life, p.conn)
	for len(older) > 0 && err == nil && chans.Sleep(patient, time.Millisecond) {
		var left []string
		left, err = schema.ListPrepared(p.life, p.conn)
		older = slices.DeleteFunc(older, func(gid string) bool { return !slices.Contains(left, gid) })
	}
	if err != nil || patient.Err() != nil {
		p.lift()
		return false, err
	}
	p.stage = held
	return true, nil
}

func (p *part) lift() {
	for _, hold := range p.holds {
		p.late.Stop()
		hold.Lift()
	}
	p.stage, p.holds = copying, nil
}

func (p *part) prepare(node Node, call *wire.MoveCall) (answer wire.Moved, _ error) {
	err := p.finish(p.life)
	if err == nil && p.taker != nil {
		err = p.taker.addOwnEntries(p.life, node.Shard(), call.Lost)
	}
	if p.life.Err() != nil {
		err = context.Cause(p.life)
	}
	if err != nil {
		return answer, err
	}
	ctx, cancel := preparing(p.life)
	defer cancel()
	answer.Stamp = node.Prepare(call.GID, func() { _, err = column(ctx, p.conn, "PREPARE TRANSACTION "+pgsql.Literal(call.GID)) })
	if err == nil {
		p.stage = prepared
		_, err = column(ctx, p.conn, "SELECT pg_stat_force_next_flush()")
	}
	if err != nil {
		return answer, err
	}
	written, err := p.first(ctx, "SELECT wal_bytes FROM pg_stat_get_backend_wal(zoneproof.backend_pid())")
	if err == nil {
		answer.WAL = integer(written[0])
	}
	return answer, err
}

// preparing outlasts a part's life, since it is seldom worth giving up so late. One that does answers with an error, so its
// router aborts. If a stalled backend prepares it afterwards, the node announces that as it does any part with no router (rule 16).
func preparing(life context.Context) (context.Context, context.CancelFunc) {
	stop.At(stop.BeforePreparing)
	return context.WithTimeout(context.WithoutCancel(life), preparePatience)
}

// close rolls back what is not prepared. Rows that it has deleted stay locked until PostgreSQL has done that, and SKIP LOCKED would pass them over.
func (p *part) close(d *Desk, node Node) {
	if undoing := p.hangUp(d); undoing != nil {
		awaitEnd(node, p.xid)
		undoing.Lift()
	}
}

// awaitEnd returns once a transaction is over, or its PostgreSQL is.
func awaitEnd(node Node, xid string) {
	const interval = 2 * time.Millisecond
	for ; ; time.Sleep(interval) {
		ended, err := node.Own(func(ctx context.Context, own *pgconn.PgConn) ([]string, error) {
			return column(ctx, own, "SELECT 1 WHERE pg_xact_status($1) IS DISTINCT FROM 'in progress'", []byte(xid))
		})
		if len(ended) > 0 || errors.Is(err, context.Canceled) {
			return
		}
	}
}

// hangUp returns a hold that takes the place of the part's own, if that leaves deletes to undo.
func (p *part) hangUp(d *Desk) (undoing *holds.Hold) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle.Stop()
	if p.stage == deleting {
		undoing = d.Rows.Begin(p.slice, holds.Skippers)
	}
	p.lift()
	if p.giver != nil {
		p.giver.stop()
	}
	if p.conn != nil {
		hangUp(p.conn)
	}
	return undoing
}
