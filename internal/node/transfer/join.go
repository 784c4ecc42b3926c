package transfer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"zoneproof/internal/catalog"
	"zoneproof/internal/chans"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/holds"
	"zoneproof/internal/owners"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/postgres"
	"zoneproof/internal/sql/tree"
	"zoneproof/internal/wire"
)

// JoinNode is a Node that can also dump and change its schema.
type JoinNode interface {
	Node
	DumpSchema(ctx context.Context, plan postgres.DumpPlan) (postgres.SchemaDump, error)
	// BeginDDL keeps the node from taking its catalog for unchanged, until the transaction is over or prepared.
	BeginDDL() (end func())
}

// Joins answers a node's calls about a shard that joins (rule 36). The zero value is ready.
type Joins struct {
	mu   sync.Mutex
	part *joinPart
}

// Answer makes one call. Rows are a Desk's.
func (j *Joins) Answer(node JoinNode, rows *holds.Holds, call *wire.JoinCall) *wire.Moved {
	p, err := j.partFor(node, call)
	if err != nil {
		return failure(err)
	}
	var answer wire.Joined
	if call.Op == wire.KeepJoin {
		p.idle.Reset(idlePatience)
		return &wire.Moved{Joined: &answer}
	}
	if call.Op != wire.AbandonJoin {
		answer, err = p.answer(node, rows, call)
	}
	if err != nil && p.life.Err() != nil {
		err = context.Cause(p.life)
	}
	if err != nil || call.Op >= wire.PrepareJoin {
		p.end(errNoJoin)
	}
	if err != nil {
		return failure(err)
	}
	return &wire.Moved{Joined: &answer}
}

// Yield gives up a part that is not prepared, as before a planned failover.
func (j *Joins) Yield() {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.part != nil {
		j.part.end(errNoJoin)
	}
}

func (j *Joins) partFor(node Node, call *wire.JoinCall) (*joinPart, error) {
	if call.Op.Begins() {
		if err := node.Unfit(); err != nil {
			return nil, err
		}
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	switch {
	case j.part != nil && j.part.name == call.Part:
		return j.part, nil
	case !call.Op.Begins():
		return nil, errNoJoin
	case j.part != nil && j.part.life.Err() == nil:
		return nil, errJoining
	}
	p := &joinPart{name: call.Part}
	p.life, p.end = node.Tie()
	p.idle = time.AfterFunc(idlePatience, func() { p.end(errNoJoin) })
	context.AfterFunc(p.life, p.close)
	j.part = p
	return p, nil
}

// joinPart is one shard's share of a join, until it is prepared. Its fields are as a step's part's.
type joinPart struct {
	name string
	life context.Context
	end  context.CancelCauseFunc
	idle *time.Timer

	mu sync.Mutex
	session
	hold   *holds.Hold
	late   *time.Timer
	endDDL func()
	// stopped says that it has locked the sequences.
	stopped bool
}

func (p *joinPart) answer(node JoinNode, rows *holds.Holds, call *wire.JoinCall) (answer wire.Joined, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle.Reset(idlePatience)
	switch ctx, op := p.life, call.Op; {
	case ctx.Err() != nil || (p.conn == nil) != op.Begins():
		err = errNoJoin
	case op.Begins():
		answer.Version, err = p.begin(node, call)
		if err == nil && node.Shard() == 0 && call.Shard == 1 && !call.Again {
			answer.Catalog, err = p.value(ctx, "SELECT zoneproof.layout()")
		}
		if err == nil && node.Shard() == 0 && !call.Again {
			answer.Definitions, err = p.value(ctx, "SELECT zoneproof.stored_queries()")
		}
	case op == wire.DrawBlueprint:
		answer.Blueprint, err = p.drawBlueprint(ctx, node)
	case op == wire.BuildSchema && node.Shard() == call.Shard:
		err = p.build(ctx, call.Blueprint)
	case op == wire.TakeCopies:
		answer.Rows, err = p.takeCopies(ctx, call.Rows)
	case op == wire.PutCopies && node.Shard() == call.Shard:
		err = p.putCopies(ctx, call.Rows)
	case op == wire.DigestContent:
		answer.Digests, err = p.digest(ctx)
	case op == wire.HoldDraws && p.hold == nil:
		p.hold, p.late = rows.Begin(owners.All, holds.Newcomers), time.AfterFunc(call.MaxHold, func() { p.end(errLateJoin) })
		chans.SleepUnless(ctx, call.MaxHold/4, p.hold.Outlasted())
	case op == wire.StopDraws && !p.stopped:
		answer.Reached, err = p.value(ctx, fmt.Sprintf("SAVEPOINT drawing; SELECT zoneproof.stop_draws(%d, %t)", call.Shard, call.Again))
		p.stopped = answer.Reached != ""
	case op == wire.ResumeDraws:
		err = p.conn.Exec(ctx, "ROLLBACK TO drawing").Close()
		p.lift()
	case op == wire.PrepareJoin && p.stopped:
		answer.Stamp, err = p.prepare(node, call)
	default:
		err = fmt.Errorf("call %d of a join came out of turn", op)
	}
	return answer, err
}

// requireNoNumbers is for a lone shard, since only that has let DDL store them.
func (p *joinPart) requireNoNumbers() error {
	document, err := p.value(p.life, catalog.ConversionsSQL(" WHERE object >= 16384"))
	if err != nil {
		return err
	}
	numbered, err := tree.KeepingNumbers(document, tree.NoConversions)
	if numbered != nil {
		return lastingError("these take a number for an OID or the reverse, which would mean another object on a second shard, so give its name: " + strings.Join(numbered, ", "))
	}
	return err
}

// begin has the new shard prove that it has not joined, since it will run a router's scripts.
func (p *joinPart) begin(node JoinNode, call *wire.JoinCall) (version string, err error) {
	p.conn, err = node.Connect(p.life, settings)
	if err != nil {
		return "", err
	}
	p.endDDL = node.BeginDDL()
	switch {
	case node.Shard() == call.Shard:
		return p.value(p.life, "BEGIN; SELECT zoneproof.require_unjoined()")
	case call.Op == wire.BeginLending:
		return p.value(p.life, fmt.Sprintf("BEGIN; SELECT zoneproof.lend_schema(%d)", call.Shard))
	}
	version, err = p.value(p.life, fmt.Sprintf("BEGIN; SELECT zoneproof.admit_shard(%d, %t)", call.Shard, call.Again))
	if err != nil || call.Again {
		return version, err
	}
	if call.Shard == 1 {
		if err := p.requireNoNumbers(); err != nil {
			return "", err
		}
	}
	stopped, err := schema.SequencesStillStopped(p.life, p.conn)
	if stopped != "" { // every shard would go on from its end, and forget where it stood
		return "", lastingError("a vouch or a restore has stopped these sequences, so set them first: " + stopped)
	}
	return version, err
}

func (p *joinPart) prepare(node Node, call *wire.JoinCall) (stamp wire.Stamp, _ error) {
	_, err := column(p.life, p.conn, "SELECT zoneproof.deal_sequences($1, $2)",
		[]byte("["+strings.Join(call.Reached, ",")+"]"), []byte(call.At.Time().Format(time.RFC3339Nano)))
	if err == nil && call.Again { // it has lost its draws and its entries too
		err = errors.Join(schema.StopInterleaved(p.life, p.conn), schema.MarkEntriesLost(p.life, p.conn))
	}
	if err != nil {
		return 0, err
	}
	ctx, cancel := preparing(p.life)
	defer cancel()
	stamp = node.Prepare(call.GID, func() { _, err = column(ctx, p.conn, "PREPARE TRANSACTION "+pgsql.Literal(call.GID)) })
	return stamp, err
}

func (p *joinPart) lift() {
	if p.hold != nil {
		p.late.Stop()
		p.hold.Lift()
	}
	p.hold, p.stopped = nil, false
}

// close rolls back what is not prepared.
func (p *joinPart) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle.Stop()
	if p.lift(); p.conn != nil {
		hangUp(p.conn)
		p.endDDL()
	}
}
