// Package transfer is a primary's side of moving rows between shards: its parts of steps (rule 30), and the
// record of the move of which it is the source. A router's package mover makes the calls. See journal/decisions/steps.md.
package transfer

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/serve/holds"
	"zoneproof/internal/wire"
)

const (
	// idlePatience is how long a part outlasts its router's last call, if their link stays up.
	idlePatience = time.Minute
	// watchPatience is how long a step waits, before its copy, for the transactions that are writing its slice.
	watchPatience = time.Second
	// preparePatience is how long PostgreSQL may take to prepare a part, while writers wait.
	preparePatience = 5 * time.Second
	// yieldInterval is about how long DDL waits for a move.
	yieldInterval = 20 * time.Millisecond
)

// Store is a primary, as the keeper of its shard's move.
type Store interface {
	// Own lends one of the node's own sessions.
	Own(func(context.Context, *pgconn.PgConn) ([]string, error)) ([]string, error)
	// Announce tells routers that Unfinished may have changed.
	Announce()
}

// Node is a primary in one epoch, as one router's link reaches it.
type Node interface {
	Store
	Shard() int
	// Unfit says why the shard should take on no more work now.
	Unfit() error
	// AwaitAllSeats returns once all three have the WAL that was written before the call.
	AwaitAllSeats(ctx context.Context) error
	// AwaitBackups also waits, for a few seconds, until the shard's backups have that, if it makes any.
	AwaitBackups() error
	// Tie returns a context that ends with the epoch or the link. Until then, the router's silence ends the link.
	Tie() (context.Context, context.CancelCauseFunc)
	// Connect opens a superuser's session.
	Connect(ctx context.Context, settings map[string]string) (*pgconn.PgConn, error)
	// Prepare surrounds the statement of that name. The part then has its place in the order of commits, even if that failed.
	Prepare(gid string, prepare func()) wire.Stamp
}

// Desk answers a node's calls about moves. The zero value is ready.
type Desk struct {
	// Whatever writes or locks sharded rows, or writes the entries of global indexes, must enter these.
	Rows, Entries holds.Holds
	Joins         Joins
	register

	mu   sync.Mutex
	part *part
	// endBuild ends the last build of indexes, if there has been one.
	endBuild context.CancelCauseFunc
}

// Answer makes one call. Router is the same for all calls on one link.
func (d *Desk) Answer(node Node, router any, call *wire.MoveCall) *wire.Moved {
	var answer wire.Moved
	var err error
	switch call.Op {
	case wire.CheckMove, wire.IndexHashes, wire.DropIndexes, wire.WeighHashes:
		answer, err = d.doChore(node, call)
	case wire.ListConsignments, wire.ReadPiece, wire.StagePiece, wire.AwaitBackups, wire.ReleaseConsignments:
		answer, err = answerConsignments(node, call)
	case wire.StartMove:
		answer.Move, err = d.start(node, call.Move)
	case wire.ShowMove:
		answer.Move, err = d.load(node)
	case wire.CancelMove:
		answer.Move, err = d.cancel(node)
		d.interrupt()
	case wire.ClaimMove:
		answer.Move, err = d.claim(node, router, call.Move)
	case wire.ReleaseMove:
		d.release(router)
	default:
		answer, err = d.answerPart(node, call)
	}
	if err != nil {
		return failure(err)
	}
	return &answer
}

func (d *Desk) answerPart(node Node, call *wire.MoveCall) (wire.Moved, error) {
	p, err := d.partFor(node, call)
	if err != nil {
		return wire.Moved{}, err
	}
	var answer wire.Moved
	if call.Op != wire.AbandonPart {
		answer, err = p.answer(d, node, call)
	}
	if err == nil && node.Shard() == p.move.From && (call.Op == wire.HandOver || call.Op == wire.TakeRows) {
		if err = p.consign(node, call.Op, answer.Data); err != nil && p.life.Err() != nil {
			err = context.Cause(p.life)
		}
	}
	if err != nil || call.Op >= wire.PreparePart {
		p.end(errNoPart)
	}
	return answer, err
}

func (d *Desk) partFor(node Node, call *wire.MoveCall) (*part, error) {
	if call.Op == wire.BeginPart {
		if err := node.Unfit(); err != nil {
			return nil, err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.part != nil && d.part.name == call.Part:
		return d.part, nil
	case call.Op != wire.BeginPart:
		return nil, errNoPart
	case d.part != nil && d.part.life.Err() == nil:
		return nil, errBusy
	}
	p := &part{name: call.Part, move: call.Move}
	p.life, p.end = node.Tie()
	p.idle = time.AfterFunc(idlePatience, func() { p.end(errNoPart) })
	context.AfterFunc(p.life, func() { p.close(d, node) })
	d.part = p
	return p, nil
}

// Yield gives up whatever is not prepared, so that nothing writes during a planned failover.
func (d *Desk) Yield() {
	d.Joins.Yield()
	d.interrupt()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.part != nil {
		d.part.end(errNoPart)
	}
}

func (d *Desk) interrupt() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.endBuild != nil {
		d.endBuild(errNoPart)
	}
}

// doChore answers the calls that need a connection of their own, and no step.
func (d *Desk) doChore(node Node, call *wire.MoveCall) (answer wire.Moved, _ error) {
	ctx, end := node.Tie()
	defer end(nil)
	if call.Op == wire.IndexHashes {
		if err := node.Unfit(); err != nil {
			return answer, err
		}
		d.interrupt()
		d.mu.Lock()
		d.endBuild = end
		d.mu.Unlock()
	}
	conn, err := connect(ctx, node, end)
	if err != nil {
		return answer, err
	}
	defer hangUp(conn)
	switch call.Op {
	case wire.IndexHashes:
		err = indexHashes(ctx, node, conn, call.Move)
	case wire.DropIndexes:
		err = dropIndexes(ctx, conn, "true")
	default:
		answer, err = survey(ctx, conn, call)
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return answer, err
}

func survey(ctx context.Context, conn *pgconn.PgConn, call *wire.MoveCall) (answer wire.Moved, _ error) {
	s, err := begin(ctx, conn)
	if err != nil {
		return answer, err
	}
	if call.Op == wire.WeighHashes {
		answer.Weights, err = s.weigh(ctx)
		return answer, err
	}
	if move := call.Move; move.Key != nil {
		switch key, tooLarge, err := s.measureKey(ctx, move.Hashes, move); {
		case err != nil:
			return answer, err
		case tooLarge:
			return answer, lastingError(fmt.Sprintf("%s has too many rows for a hold of %v: allow a longer one, or move other keys away from it", key, move.MaxHold))
		}
	}
	answer.Warnings, err = column(ctx, conn, "SELECT message FROM zoneproof.move_risks ORDER BY message LIMIT 100")
	return answer, err
}

// connect opens a session that, until ctx ends, is given up as soon as a client waits for one of its tables.
// The node's own vacuum gives way itself, and neither would finish if both did.
func connect(ctx context.Context, node Node, giveUp context.CancelCauseFunc) (*pgconn.PgConn, error) {
	conn, err := node.Connect(ctx, settings)
	if err != nil {
		return nil, err
	}
	pid := fmt.Append(nil, conn.PID())
	go func() {
		for chans.Sleep(ctx, yieldInterval) {
			waiters, _ := node.Own(func(ctx context.Context, own *pgconn.PgConn) ([]string, error) { // the next round makes up for an error
				return column(ctx, own, `SELECT pid FROM pg_stat_get_activity(NULL)
					WHERE CASE WHEN wait_event = 'relation' AND usesysid <> CURRENT_USER::regrole THEN $1 = ANY (pg_blocking_pids(pid)) END`, pid)
			})
			if len(waiters) > 0 {
				giveUp(errYielded)
			}
		}
	}()
	return conn, nil
}

// hangUp can't block: an idle socket has room for the goodbye.
func hangUp(conn *pgconn.PgConn) { _ = conn.Close(context.Background()) }
